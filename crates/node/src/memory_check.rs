//! Decides by measurement whether a node starts whose predicted peak exceeds its memory.

use anyhow::{Result, bail};
use bytesize::{ByteSize, MIB};

use crate::peak_memory::{MIN_REQUEST_BYTE_COUNT, REQUEST_BYTE_COUNT};

/// Covers the variation of the measured peak between two starts, in the limit that a refusal names.
const PEAK_MARGIN_PERCENT: u64 = 5;

/// The memory of this process after the tokenizer is built, and before any weight loads.
#[derive(Clone, Copy, Debug, Default)]
pub struct ProcessMemory {
    pub peak: ByteSize,
    pub resident: ByteSize,
}

impl ProcessMemory {
    /// Returns `None` on a system without `/proc`.
    pub fn measure_process() -> Option<Self> {
        caldera_system::release_free_memory();
        let status = std::fs::read_to_string("/proc/self/status").ok()?;
        let parse_size = |name: &str| {
            let kib = status.lines().find_map(|line| line.strip_prefix(name)?.trim().strip_suffix(" kB")?.parse().ok());
            kib.map(ByteSize::kib)
        };
        Some(Self { peak: parse_size("VmHWM:")?, resident: parse_size("VmRSS:")? })
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct MemoryCheck {
    pub available_memory: ByteSize,
    /// Includes the standby copies and the draft model.
    pub weight_memory: ByteSize,
    pub kv_memory: ByteSize,
    /// Of the whole process while it serves.
    pub predicted_peak: ByteSize,
}

impl MemoryCheck {
    pub fn check_measurement(&self, ProcessMemory { peak, resident }: ProcessMemory) -> Result<()> {
        let Self { available_memory, weight_memory, kv_memory, predicted_peak } = *self;
        let lower_bound = peak.max(ByteSize(predicted_peak.0 + MIN_REQUEST_BYTE_COUNT - REQUEST_BYTE_COUNT));
        if lower_bound <= available_memory {
            return Ok(());
        }
        let add_margin = |size: ByteSize| size.0 + size.0 / 100 * PEAK_MARGIN_PERCENT;
        let serving_peak = predicted_peak.0 + add_margin(resident) - resident.0;
        let max_kv_mib = (available_memory + kv_memory).0.saturating_sub(serving_peak) / MIB;
        let alternative = match max_kv_mib > 0 && peak <= available_memory {
            true => format!(", or set kv_memory to at most {max_kv_mib}MiB"),
            false => String::new(),
        };
        bail!(
            "this rank needs over {lower_bound}, and {available_memory} are available: building the tokenizer took {peak} \
             and left {resident}, beside {weight_memory} of weights, {kv_memory} of KV memory and the smallest steps; set \
             memory_limit to at least {}MiB with a kv_memory of {}{alternative}",
            serving_peak.max(add_margin(peak)).div_ceil(MIB),
            kv_memory.0
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The tokenizer peaks at 300 MiB and keeps 100, and the weights take 50.
    fn check_settings(available_memory: ByteSize, kv_memory: ByteSize) -> Result<()> {
        let predicted_peak = ByteSize::mib(250) + kv_memory;
        MemoryCheck { available_memory, weight_memory: ByteSize::mib(50), kv_memory, predicted_peak }
            .check_measurement(ProcessMemory { peak: ByteSize::mib(300), resident: ByteSize::mib(100) })
    }

    #[test]
    fn start_needs_the_peak_of_the_tokenizer_and_that_of_the_smallest_steps() {
        let results = [(299, 1), (300, 1), (729, 500), (730, 500)]
            .map(|(limit_mib, kv_mib)| check_settings(ByteSize::mib(limit_mib), ByteSize::mib(kv_mib)).is_ok());
        assert_eq!(results, [false, true, false, true]);
    }

    #[test]
    fn refusal_names_settings_that_fit_the_predicted_peak() {
        let message = check_settings(ByteSize::mib(600), ByteSize::mib(500)).unwrap_err().to_string();
        assert!(message.contains("at least 755MiB") && message.contains("at most 345MiB"), "{message}");
        let message = check_settings(ByteSize::mib(290), ByteSize::mib(10)).unwrap_err().to_string();
        assert!(message.contains("at least 315MiB") && !message.contains("at most"), "{message}");
    }
}
