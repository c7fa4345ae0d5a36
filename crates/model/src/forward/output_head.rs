//! This rank's share of the logits. The rows of all micro-batches share one read of the output matrix.

use std::ops::Range;

use caldera_kernels::{Activations, Projection};

use crate::ModelShard;
use crate::layers::{LayerContext, StageInput};

#[derive(Default)]
pub struct OutputHead {
    /// Holds the rows of several inputs.
    joined_input: Option<Activations>,
    /// It only grows.
    logits: Vec<f32>,
    pub row_count: usize,
    row_width: usize,
}

impl OutputHead {
    pub fn compute_logits(&mut self, context: &LayerContext, inputs: &[&StageInput]) {
        let ModelShard { config, weights, kernels, share, .. } = context.shard;
        self.row_count = inputs.iter().map(|input| input.rows.len()).sum();
        let vocabulary = share.list_vocabulary(&context.assignment);
        self.row_width = vocabulary.iter().map(Range::len).sum();
        let activations = if let [input] = inputs {
            &input.activations
        } else {
            self.joined_input.take_if(|joined| joined.get_row_capacity() < self.row_count);
            let create_input = || {
                Activations::new(
                    self.row_count.next_power_of_two(),
                    config.hidden_size,
                    context.shard.get_activation_forms(),
                )
            };
            let (joined, mut first_row) = (self.joined_input.get_or_insert_with(create_input), 0);
            for StageInput { rows, activations, .. } in inputs {
                kernels.copy_rows(context.pool, activations, 0..rows.len(), joined, first_row);
                first_row += rows.len();
            }
            joined
        };
        let (rows, logit_count): (&Vec<_>, _) =
            (&(0..self.row_count as u32).collect(), self.row_count * self.row_width);
        self.logits.resize(self.logits.len().max(logit_count), 0.0);
        let portions = share.list_standby_portions(&context.assignment);
        let standby =
            portions.map(|portion| weights.get_standby().outputs[portion.copy_index][portion.primary].as_ref());
        let mut next_column = 0;
        let jobs =
            [Some(&weights.output)].into_iter().chain(standby).zip(vocabulary).filter_map(|(matrix, token_ids)| {
                next_column += token_ids.len();
                Some(Projection { matrix: matrix?, rows, output_column: next_column - token_ids.len() })
            });
        context.project(activations, &jobs.collect::<Vec<_>>(), &mut self.logits, self.row_width);
        if config.logit_multiplier != 1.0 {
            self.logits[..logit_count].iter_mut().for_each(|logit| *logit *= config.logit_multiplier);
        }
        context.record_part(|times| &mut times.sampling_ns);
    }

    pub fn list_logits(&self) -> impl Iterator<Item = &[f32]> {
        (0..self.row_count).map(|row| &self.logits[row * self.row_width..][..self.row_width])
    }
}
