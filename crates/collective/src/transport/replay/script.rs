//! Derives from the IDs of recorded frames when each peer sends them: at the time at which the rank reaches their round.
//! No time of the recording, and no order between its links or channels, has any influence.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use super::LinkRecording;
use crate::transport::frame::{ALL_CHANNEL_COUNT, FrameId};

/// The progress of the rank at which a peer sends a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Trigger {
    /// The rank sends in the same round on the same link. This is the count of its frames on that link and channel.
    LinkFrameCount(usize),
    /// Otherwise, the rank has sent this many frames of the channel on all links, and waits for the link.
    RankFrameCount(usize),
}

pub(super) struct ScriptedFrame {
    pub id: FrameId,
    pub payload: Vec<u8>,
    pub trigger: Trigger,
    /// The rounds before this frame's in which the rank receives nothing. It skips them, but the peer waits in them.
    pub skipped_round_count: u16,
    /// The frames that preceded this one on its link in the last replay. It only predicts the nonce.
    pub last_position: AtomicU64,
}

/// The frames of each channel.
pub(super) type LinkScript = [Vec<ScriptedFrame>; ALL_CHANNEL_COUNT];

/// What the peers send in one step.
pub struct ReplayScript {
    pub(super) links: Vec<Arc<LinkScript>>,
}

/// Returns the numbers of `ids` in the channel of `id` that belong to an earlier round, and to the round of `id`.
fn count_frames(ids: &[FrameId], id: FrameId) -> (usize, usize) {
    let get_order = |id: &FrameId| (id.sequence, id.get_round_index());
    let list_orders = || ids.iter().filter(|other| other.channel == id.channel).map(get_order);
    let count_orders = |ordering| list_orders().filter(|order| order.cmp(&get_order(&id)) == ordering).count();
    (count_orders(std::cmp::Ordering::Less), count_orders(std::cmp::Ordering::Equal))
}

/// Returns the trigger of `received_ids[index]`. `sent_ids` are those of the same link.
fn find_trigger(received_ids: &[FrameId], index: usize, sent_ids: &[FrameId], all_sent_ids: &[FrameId]) -> Trigger {
    let id = received_ids[index];
    match (count_frames(sent_ids, id), count_frames(all_sent_ids, id)) {
        ((_, 0), (earlier_count, round_count)) => Trigger::RankFrameCount(earlier_count + round_count.min(1)),
        ((earlier_count, round_count), _) => {
            // The peer has sent the same fraction of the round's frames as the rank.
            let (numerator, denominator) =
                (count_frames(&received_ids[..=index], id).1, count_frames(received_ids, id).1);
            Trigger::LinkFrameCount(earlier_count + (round_count * numerator).div_ceil(denominator))
        }
    }
}

fn count_skipped_rounds(all_received_ids: &[FrameId], id: FrameId) -> u16 {
    let ids = all_received_ids.iter().filter(|other| (other.channel, other.sequence) == (id.channel, id.sequence));
    let next_rounds = ids.map(|other| other.get_round_index() + 1).filter(|&round| round <= id.get_round_index());
    id.get_round_index() - next_rounds.max().unwrap_or(0)
}

impl ReplayScript {
    /// `recordings` are those of `LinkRecorder::take_recordings`, for a step without a broadcast.
    pub fn new(recordings: Vec<LinkRecording>) -> Self {
        let list_received_ids = |link: &LinkRecording| Vec::from_iter(link.received_frames.iter().map(|(id, _)| *id));
        let all_sent_ids: Vec<_> = recordings.iter().flat_map(|link| link.sent_ids.clone()).collect();
        let all_received_ids: Vec<_> = recordings.iter().flat_map(list_received_ids).collect();
        let create_script = |link: LinkRecording| {
            let (mut script, received_ids) = (LinkScript::default(), list_received_ids(&link));
            for (index, (id, payload)) in link.received_frames.into_iter().enumerate() {
                script[usize::from(id.channel)].push(ScriptedFrame {
                    id,
                    payload,
                    trigger: find_trigger(&received_ids, index, &link.sent_ids, &all_sent_ids),
                    skipped_round_count: count_skipped_rounds(&all_received_ids, id),
                    last_position: AtomicU64::new(index as u64),
                });
            }
            Arc::new(script)
        };
        Self { links: recordings.into_iter().map(create_script).collect() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_of_one_round_are_released_in_proportion_to_the_sent_ones() {
        let create_ids = |counts: [usize; 2]| -> Vec<_> {
            let rounds = (0..2).flat_map(|round| (0..counts[round]).map(move |index| (round, index)));
            rounds.map(|(round, index)| FrameId::default().with_round(round).with_message_index(index)).collect()
        };
        let (received_ids, sent_ids) = (create_ids([2, 4]), create_ids([6, 2]));
        let triggers = std::array::from_fn(|index| find_trigger(&received_ids, index, &sent_ids, &sent_ids));
        assert_eq!(triggers, [3, 6, 7, 7, 8, 8].map(Trigger::LinkFrameCount));
    }
}
