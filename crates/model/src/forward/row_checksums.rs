//! Checksums of the residual and the input of a stage, which wait in memory while the stage runs or its batch is paused.
//! See journal/bugs/unchecked-transient-data.md.

use std::ops::Range;

use caldera_collective::CollectiveError;
use caldera_kernels::{ActivationForms, Activations};

use super::Stage;
use super::residual::Residual;
use crate::layers::LayerContext;

/// The rows of a smaller micro-batch get checksums only before a pause. Its stages are short, so each row is exposed for
/// little time, and two more fork-joins would lengthen them measurably.
pub const MIN_CHECKED_ROW_COUNT: usize = 64;

pub struct RowChecksums {
    /// The forms of the input that the stage reads.
    forms: ActivationForms,
    /// The rows of the residual that are current on this rank.
    residual_rows: Range<usize>,
    input_checksums: Vec<u32>,
    residual_checksums: Vec<u32>,
}

fn compute_checksums(context: &LayerContext, rows: Range<usize>, compute: impl Fn(usize) -> u32 + Sync) -> Vec<u32> {
    let (mut checksums, part_length) =
        (vec![0; rows.len()], rows.len().div_ceil(context.pool.get_thread_count()).max(1));
    context.pool.run_with(checksums.chunks_mut(part_length).enumerate(), |_, (part_index, checksums)| {
        for (row, checksum) in (rows.start + part_index * part_length..).zip(checksums) {
            *checksum = compute(row);
        }
    });
    context.record_part(|times| &mut times.norm_ns);
    checksums
}

fn compute_input_checksums(
    context: &LayerContext,
    input: &Activations,
    rows: Range<usize>,
    forms: ActivationForms,
) -> Vec<u32> {
    let kernels = context.shard.kernels;
    compute_checksums(context, rows, |row| kernels.compute_row_checksum(input, row, forms))
}

fn compute_residual_checksums(context: &LayerContext, residual: &Residual, rows: Range<usize>) -> Vec<u32> {
    let kernels = context.shard.kernels;
    let compute_checksum = |values: &[f32]| kernels.compute_checksum(bytemuck::cast_slice(values));
    compute_checksums(context, rows, |row| {
        let stream_checksum =
            residual.streams.as_ref().map(|_| compute_checksum(residual.get_layer_state(row..row + 1)));
        compute_checksum(residual.get_row(row)).wrapping_add(stream_checksum.unwrap_or(0))
    })
}

impl RowChecksums {
    /// Returns `None` for the output head, which follows at once and has only the output rows.
    pub fn for_stage(
        context: &LayerContext,
        stage: Stage,
        input: &Activations,
        residual: &Residual,
        residual_rows: Range<usize>,
    ) -> Option<Self> {
        let forms = context.shard.numerics.precision.extend_forms(match stage {
            Stage::Attention(_) => context.shard.weights.input_forms.attention,
            Stage::Mlp(_) => context.shard.weights.input_forms.mlp,
            Stage::OutputHead => return None,
        });
        Some(Self {
            forms,
            input_checksums: compute_input_checksums(context, input, 0..residual.get_row_count(), forms),
            residual_checksums: compute_residual_checksums(context, residual, residual_rows.clone()),
            residual_rows,
        })
    }

    /// `inputs` has the input and each copy that the stage has read, with the index of its first row.
    pub fn verify_rows<'a>(
        &self,
        context: &LayerContext,
        mut inputs: impl Iterator<Item = (&'a Activations, usize)>,
        residual: &Residual,
    ) -> Result<(), CollectiveError> {
        let is_input_intact = |(input, first_row): (&Activations, usize)| {
            let rows = first_row..first_row + self.input_checksums.len();
            compute_input_checksums(context, input, rows, self.forms) == self.input_checksums
        };
        let is_intact = inputs.all(is_input_intact)
            && compute_residual_checksums(context, residual, self.residual_rows.clone()) == self.residual_checksums;
        context.shard.sum_mismatch_flag.iter().for_each(|flag| flag.record_check(is_intact));
        if is_intact { Ok(()) } else { Err(CollectiveError::ChecksumMismatch) }
    }
}
