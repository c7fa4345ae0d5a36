//! Chooses a node's draft model, and checks that it fits the model.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use caldera_checkpoint::{Checkpoint, OpenOptions};
use caldera_cluster::Settings;
use caldera_engine::{DraftModelOptions, SchedulerOptions};
use caldera_kernels::WeightType;
use caldera_text::{TextModel, TextOptions};

use crate::models::NodeModels;

/// Related models differ in control tokens and in padding. A token that differs only costs rejected drafts.
const MAX_DIFFERENT_TOKEN_PERCENT: usize = 1;
/// For a reduced group, and for sessions beyond the peak.
const SPARE_CONTEXT_COUNT: usize = 2;
/// Drafts lose next to nothing from 8 bits, and a float model would take twice as long.
pub(super) const DRAFT_OPEN_OPTIONS: OpenOptions = OpenOptions { quantize: Some(WeightType::Q8_0) };

/// Releases the tokenizer's memory, because the memory plan has room for building only one at a time.
fn list_token_bytes(checkpoint: &Checkpoint) -> Result<Vec<Vec<u8>>> {
    let text = TextModel::load(checkpoint, TextOptions::default())?;
    let tokens = (0..text.get_token_count() as u32).map(|token_id| text.get_token_bytes(token_id).to_vec()).collect();
    drop(text);
    caldera_system::release_free_memory();
    Ok(tokens)
}

/// Opens the draft model at `path`. Returns an error unless its token IDs mean what those of `model` mean.
pub fn open_draft_model(path: &Path, model: &Checkpoint) -> Result<Checkpoint> {
    let draft = Checkpoint::open(path, DRAFT_OPEN_OPTIONS).with_context(|| describe_draft_failure(path))?;
    validate_draft_tokens(path, &draft, model).map(|()| draft)
}

pub(super) fn describe_draft_failure(path: &Path) -> String {
    format!("cannot use the draft model {}", path.display())
}

fn validate_draft_tokens(path: &Path, draft: &Checkpoint, model: &Checkpoint) -> Result<()> {
    ensure!(
        draft.get_config().get_delta().is_none(),
        "{}: architecture {} has recurrent state",
        describe_draft_failure(path),
        draft.get_config().architecture
    );
    let draft_tokens = list_token_bytes(draft).with_context(|| describe_draft_failure(path))?;
    let tokens = list_token_bytes(model)?;
    let token_count = tokens.len();
    let is_different = |&index: &usize| tokens[index] != draft_tokens.get(index).map_or(&[][..], Vec::as_slice);
    let different_count = (0..token_count).filter(is_different).count();
    ensure!(
        100 * different_count <= MAX_DIFFERENT_TOKEN_PERCENT * token_count,
        "{}: {different_count} of the model's {token_count} tokens are missing from its vocabulary or have other IDs; \
         choose a draft model with the same tokenizer",
        describe_draft_failure(path)
    );
    Ok(())
}

/// Returns the configured draft model, or else the model's MTP layer if it takes at most half of `spare_byte_count`.
pub(super) fn plan_draft_model(
    settings: &Settings,
    NodeModels { model, draft }: &NodeModels,
    scheduler: &SchedulerOptions,
    rank_count: usize,
    spare_byte_count: usize,
) -> Result<Option<DraftModelOptions>> {
    if !scheduler.is_speculation_enabled {
        return Ok(None);
    }
    let context_count = scheduler.peak_session_count.div_ceil(rank_count) + SPARE_CONTEXT_COUNT;
    let create_options = |checkpoint| DraftModelOptions { checkpoint, context_count };
    if let Some((path, draft)) = settings.draft_model.as_ref().zip(draft.as_ref()) {
        validate_draft_tokens(path, draft, model)?;
        return Ok(Some(create_options(Arc::clone(draft))));
    }
    let Some(options) = model.get_prediction_model().map(Arc::new).map(create_options) else { return Ok(None) };
    let byte_count = options.predict_byte_count()?;
    if 2 * byte_count > spare_byte_count {
        tracing::warn!(
            "the MTP layer is not used: it needs {byte_count} bytes, over half of the {spare_byte_count} that are left"
        );
        return Ok(None);
    }
    Ok(Some(options))
}
