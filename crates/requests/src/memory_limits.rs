//! Divides the memory that a node has planned for requests between its HTTP calls and the leader's unfinished requests.

const MIB: usize = 1 << 20;
/// The calls get no part of this much memory. Their lower bounds apply instead, which the plan does not cover.
const UNDIVIDED_BYTE_COUNT: usize = 24 * MIB;
/// A connection with a stalled small upload takes 105 KiB.
const CONNECTION_BYTE_COUNT: usize = 128 << 10;
/// Twice the 256 requests that a leader admits with `UNDIVIDED_BYTE_COUNT`, which leaves connections for other calls.
const MIN_CONNECTION_COUNT: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CallMemoryLimits {
    /// For request bodies, open streams and unread results.
    pub buffer_byte_count: usize,
    /// For tokenizing, saving, listing and rendering.
    pub work_byte_count: usize,
    /// For the heap of each of the two processes that compile grammars.
    pub compiler_byte_count: usize,
    /// What remains for the unfinished requests.
    pub request_byte_count: usize,
    /// These have no part of their own, and may take all planned memory.
    pub connection_count: usize,
}

impl CallMemoryLimits {
    /// `planned_byte_count` is as in `GroupResources::request_byte_count`. The calls get at most half of it.
    pub fn new(planned_byte_count: usize) -> Self {
        let part_byte_count = planned_byte_count.saturating_sub(UNDIVIDED_BYTE_COUNT) / 8;
        let [buffer_count, work_count, compiler_count] =
            [1024 * MIB, 2048 * MIB, 320 * MIB].map(|max_count| part_byte_count.min(max_count));
        Self {
            buffer_byte_count: buffer_count.max(16 * MIB),
            work_byte_count: work_count.max(8 * MIB),
            compiler_byte_count: compiler_count.max(32 * MIB),
            request_byte_count: planned_byte_count - buffer_count - work_count - 2 * compiler_count,
            connection_count: (planned_byte_count / CONNECTION_BYTE_COUNT).max(MIN_CONNECTION_COUNT),
        }
    }
}
