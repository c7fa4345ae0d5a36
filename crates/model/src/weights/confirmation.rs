//! Covers the time between the verification of a file's bytes and the checksum of the weights that derive from them.

use caldera_checkpoint::CheckpointError;

const MAX_READ_COUNT: usize = 4;

/// Calls `read_weights` until two consecutive calls return the same checksums, and returns the weights of the last.
/// A bit that flips before a checksum is computed changes only one call's.
pub(super) fn read_until_confirmed<T, C: PartialEq>(
    mut read_weights: impl FnMut() -> Result<(T, C), CheckpointError>,
) -> Result<T, CheckpointError> {
    let (_, mut previous_checksums) = read_weights()?;
    for _ in 1..MAX_READ_COUNT {
        let (weights, checksums) = read_weights()?;
        if checksums == previous_checksums {
            return Ok(weights);
        }
        tracing::warn!("two reads of the same weights differ, which is a memory error, so they are read again");
        previous_checksums = checksums;
    }
    Err(CheckpointError::Refused(format!(
        "{MAX_READ_COUNT} consecutive reads of the same weights differ, so this machine's memory is faulty"
    )))
}
