//! Confirms that a cable loses packets, by the timeouts that its echoes suffer. See journal/false-faults.md.
//!
//! Each echo has a twin on the control channel to the same peer. A busy machine delays both, and a loss delays only one.

use std::time::Duration;

use caldera_system::NodeId;
use tokio::time::sleep;

use super::membership::Membership;
use crate::formation::ChannelId;

/// One segment on any link.
const ECHO_BYTE_COUNT: usize = 1_000;
/// Below the shortest retransmission timeout, which `shorten_retransmission_timeout` sets.
const MIN_TIMEOUT_DURATION: Duration = Duration::from_millis(40);
/// The timeouts that confirm a loss. With equal paths, they precede the control channel's second in 1 of 7,000 checks.
const CONFIRMING_TIMEOUT_COUNT: usize = 16;
/// The timeouts that uphold that verdict, so that a loss rate near the limit does not alternate it.
const UPHOLDING_TIMEOUT_COUNT: usize = 2;
/// An echo has two packets, so a check confirms a loss of about 0.4% of them.
const MAX_ECHO_COUNT: usize = 2_000;
const RECHECK_INTERVAL: Duration = Duration::from_secs(2);

/// The echoes of one check, and those that were late on one path alone.
#[derive(Default)]
struct EchoCounts {
    total: usize,
    cable_timeouts: usize,
    control_timeouts: usize,
}

impl EchoCounts {
    /// Returns whether the cable is lossy, or `None` if that needs another echo.
    fn record_echo(&mut self, cable: Duration, control: Duration, was_lossy: bool) -> Option<bool> {
        self.total += 1;
        self.cable_timeouts += usize::from(cable > control + MIN_TIMEOUT_DURATION);
        self.control_timeouts += usize::from(control > cable + MIN_TIMEOUT_DURATION);
        let required_count = if was_lossy { UPHOLDING_TIMEOUT_COUNT } else { CONFIRMING_TIMEOUT_COUNT };
        let is_lossy = self.cable_timeouts >= required_count;
        (is_lossy || self.control_timeouts > 1 || self.total == MAX_ECHO_COUNT).then_some(is_lossy)
    }
}

impl Membership {
    /// Returns whether the cable to `peer` has timeouts that its control channel lacks, or `None` if either closes.
    pub(super) async fn confirm_loss(&self, peer: NodeId, was_lossy: bool) -> Option<bool> {
        if was_lossy {
            sleep(RECHECK_INTERVAL).await;
        }
        let mut counts = EchoCounts::default();
        loop {
            let measure_echo = |id| self.measure_echo(id, ECHO_BYTE_COUNT);
            let (cable, control) =
                (measure_echo(ChannelId::for_cable(peer)), measure_echo(ChannelId::for_control(peer)));
            // A stall between the two requests delays the later one, so the order alternates.
            let (cable, control) = match counts.total % 2 {
                0 => tokio::join!(biased; cable, control),
                _ => {
                    let (control, cable) = tokio::join!(biased; control, cable);
                    (cable, control)
                }
            };
            if let Some(is_lossy) = counts.record_echo(cable?, control?, was_lossy) {
                let EchoCounts { total, cable_timeouts, control_timeouts } = counts;
                tracing::debug!(peer, is_lossy, total, cable_timeouts, control_timeouts, "checked a cable for loss");
                return Some(is_lossy);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// The probabilities are those of a timeout of an echo on the cable, on the control channel and on both.
    fn count_lossy_verdicts(probabilities: [f64; 3], was_lossy: bool) -> usize {
        let mut random = ChaCha8Rng::seed_from_u64(0);
        let mut check_cable = || {
            let mut counts = EchoCounts::default();
            loop {
                let [cable, control, both] =
                    probabilities.map(|probability| Duration::from_millis(50) * random.random_bool(probability).into());
                if let Some(is_lossy) = counts.record_echo(cable + both, control + both, was_lossy) {
                    return is_lossy;
                }
            }
        };
        (0..1_000).filter(|_| check_cable()).count()
    }

    #[test]
    fn busy_machines_and_a_noisy_network_make_no_cable_lossy() {
        for probabilities in [[0.0, 0.0, 0.0], [0.0, 0.0, 0.3], [0.002, 0.002, 0.1], [0.02, 0.02, 0.0], [0.2, 0.2, 0.1]]
        {
            assert!(count_lossy_verdicts(probabilities, false) <= 1, "{probabilities:?}");
        }
    }

    #[test]
    fn cable_that_loses_packets_is_lossy_until_it_is_repaired() {
        assert_eq!(count_lossy_verdicts([0.02, 0.0, 0.1], false), 1_000);
        assert_eq!(count_lossy_verdicts([0.008, 0.0, 0.1], true), 1_000);
        assert_eq!(count_lossy_verdicts([0.0, 0.0, 0.1], true), 0);
    }
}
