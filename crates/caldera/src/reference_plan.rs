//! Decides how the reference stays within its memory limit.

use std::ops::Range;

use anyhow::{Result, ensure};
use caldera_cluster::ByteSize;
use caldera_cluster::resources::get_available_memory;
use caldera_engine::{Generation, ReferenceMemory};
use caldera_node::ProcessMemory;

/// The measured memory varies between runs, so the size in an error includes this much more of it.
const MEASUREMENT_MARGIN_PERCENT: u64 = 20;

#[derive(Debug, PartialEq)]
pub enum ReferencePlan {
    WholeModel,
    /// The generations of each range pass through the layers together.
    Streaming(Vec<Range<usize>>),
}

/// `memory_limit` includes what the process has allocated so far. Without it, the process may add the available memory.
pub fn plan_reference(
    memory: &ReferenceMemory,
    generations: &[&Generation],
    memory_limit: Option<ByteSize>,
) -> Result<ReferencePlan> {
    let ProcessMemory { peak, resident } = ProcessMemory::measure_process().unwrap_or_default();
    let limit = memory_limit.unwrap_or_else(|| peak.max(resident + ByteSize(get_available_memory())));
    let whole_model_byte_count = memory.predict_whole_model_byte_count(generations);
    let part_byte_count = memory.predict_part_byte_count(generations);
    let record_byte_counts = generations.iter().map(|generation| memory.predict_record_byte_count(generation));
    let streaming_byte_count = part_byte_count + record_byte_counts.clone().max().unwrap_or(0);
    let required_memory = peak.max(resident + ByteSize(streaming_byte_count.min(whole_model_byte_count) as u64));
    ensure!(
        required_memory <= limit,
        "the reference needs {} MiB of memory for this model and the longest record, but {} is {} MiB",
        (required_memory.0 + peak.0 * MEASUREMENT_MARGIN_PERCENT / 100).div_ceil(1 << 20),
        if memory_limit.is_some() { "--memory-limit" } else { "the available memory" },
        limit.0 >> 20,
    );
    let free_byte_count = usize::try_from(limit.0 - resident.0)?;
    if whole_model_byte_count <= free_byte_count {
        return Ok(ReferencePlan::WholeModel);
    }
    let (mut groups, mut used_byte_count) = (Vec::<Range<usize>>::new(), 0);
    for (index, byte_count) in record_byte_counts.enumerate() {
        used_byte_count += byte_count;
        match groups.last_mut() {
            Some(group) if used_byte_count <= free_byte_count => group.end += 1,
            _ => {
                groups.push(index..index + 1);
                used_byte_count = part_byte_count + byte_count;
            }
        }
    }
    Ok(ReferencePlan::Streaming(groups))
}

#[cfg(test)]
mod tests {
    use caldera_checkpoint::{Checkpoint, GeneratedShape};
    use caldera_engine::Numerics;

    use super::*;

    /// A layer takes 5.7 GiB, and the residuals of each record take 1.6 GiB.
    #[test]
    fn records_share_a_pass_as_far_as_their_residuals_fit() {
        let checkpoint = Checkpoint::from_shape(&GeneratedShape::from_name("full-width").unwrap()).unwrap();
        let memory = ReferenceMemory::new(&checkpoint, Numerics::default(), 1, 0).unwrap();
        let generation =
            Generation { prompt: vec![1; 60_000].into(), max_token_count: Some(1), ..Generation::default() };
        let plan_groups = |limit_gib| plan_reference(&memory, &[&generation; 3], Some(ByteSize::gib(limit_gib))).ok();
        assert_eq!(plan_groups(7), None);
        assert_eq!(plan_groups(8), Some(ReferencePlan::Streaming(vec![0..1, 1..2, 2..3])));
        assert_eq!(plan_groups(10), Some(ReferencePlan::Streaming(vec![0..2, 2..3])));
        assert_eq!(plan_groups(32), Some(ReferencePlan::WholeModel));
    }
}
