//! Decides which prompts are expedited, and so get their first token within about 1.5 times their idle prefill time.
//! See journal/expedited-prompts.md.
//!
//! An account borrows that time from the streams, and repays it with its ordinary share of prefill time. So an account
//! that sends prompts continuously gets only that share in the long run.

use std::collections::BTreeMap;

use super::sequence::{Priority, Sequence};
use super::time_share::DecodeLoad;
use super::workload::Workload;
use crate::api::Account;
use crate::cost_model::{CostModel, StepLoad};

/// A prompt with more uncached tokens is a document, which gets the ordinary share.
const MAX_EXPEDITED_TOKEN_COUNT: usize = 4096;
/// An account may owe the time of this many such prompts.
const CREDIT_PROMPT_COUNT: f64 = 4.0;
/// Prompts beyond the credit count too, since they use the share that would repay it, up to this multiple of the credit.
const MAX_DEBT_RATIO: f64 = 1.5;
/// A short prompt usually gets its token sooner from the burst credit of `TimeShare`, which costs the streams less.
const SHORT_PROMPT_DEADLINE_NS: u64 = 1_000_000_000;

#[derive(Default)]
pub struct PrefillDebts {
    /// Predicted prefill time. All values are positive.
    debts_ns: BTreeMap<Account, f64>,
    last_update_ns: u64,
}

impl PrefillDebts {
    /// `decode` describes the last batch, and `costs` predicts chunks.
    pub fn expedite_prompts(&mut self, workload: &mut Workload, decode: Option<DecodeLoad>, costs: &CostModel) {
        let decode = decode.filter(|_| workload.has_batch());
        self.repay_debts(workload, decode);
        if decode.is_none() {
            return;
        }
        for sequence in &mut workload.sequences {
            let is_late =
                sequence.arrival_ns.is_some_and(|time_ns| workload.now_ns >= time_ns + SHORT_PROMPT_DEADLINE_NS);
            if sequence.is_expedited.is_none()
                && sequence.is_running()
                && sequence.needs_prefill_time()
                && (sequence.is_long_prompt() || is_late)
                && !workload.blocks.is_loading(sequence.generation.id)
            {
                sequence.is_expedited = Some(self.borrow_time(sequence, costs));
            }
        }
    }

    /// Returns whether the prompt is expedited.
    fn borrow_time(&mut self, prompt: &Sequence, costs: &CostModel) -> bool {
        if prompt.get_priority() == Priority::Interrupted {
            return true;
        }
        if prompt.get_pending_count() > MAX_EXPEDITED_TOKEN_COUNT {
            return false;
        }
        let predict_ns =
            |row_count| costs.predict_ns(&StepLoad::default().add_prefill(prompt.computed_count, row_count));
        let credit_ns = CREDIT_PROMPT_COUNT * predict_ns(MAX_EXPEDITED_TOKEN_COUNT);
        let debt_ns = self.debts_ns.entry(prompt.generation.get_account()).or_default();
        *debt_ns = (*debt_ns + predict_ns(prompt.get_pending_count())).min(MAX_DEBT_RATIO * credit_ns).max(*debt_ns);
        *debt_ns <= credit_ns
    }

    /// The indebted accounts divide the share of time that they would get if each had a prompt.
    fn repay_debts(&mut self, workload: &Workload, decode: Option<DecodeLoad>) {
        let elapsed_ns = workload.now_ns - std::mem::replace(&mut self.last_update_ns, workload.now_ns);
        let account_count = self.debts_ns.len().max(1) as f64;
        let share = decode.map_or(1.0, |decode| {
            let prefill_ns = workload.options.get_prefill_time_ns(&decode, account_count);
            prefill_ns / (prefill_ns + decode.step_ns)
        });
        self.debts_ns.retain(|_, debt_ns| {
            *debt_ns -= share * elapsed_ns as f64 / account_count;
            *debt_ns > 0.0
        });
    }
}
