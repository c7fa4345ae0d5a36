//! Commits the memory of KV pages ahead of their use. Otherwise one step takes a huge-page fault in every layer.

use caldera_kernels::KvCache;
use caldera_system::ThreadPool;

const MAX_HEADROOM_PAGE_COUNT: usize = 512;
/// The most KV memory that is committed beyond the used pages.
pub const MAX_HEADROOM_BYTE_COUNT: usize = 256 << 20;

/// The scheduler allocates the lowest free page, so the cache is committed from its start.
pub struct KvPrefaulter {
    headroom_page_count: usize,
    committed_page_count: usize,
    /// While an extension is in progress, the arenas before `next_arena` are committed up to `target_page_count`.
    target_page_count: usize,
    next_arena: usize,
    was_decoding: bool,
}

impl KvPrefaulter {
    pub fn new(cache: &KvCache, pool: &ThreadPool) -> Self {
        let page_count = MAX_HEADROOM_BYTE_COUNT / cache.get_shape().get_page_byte_count().max(1);
        let headroom_page_count = page_count.clamp(1, MAX_HEADROOM_PAGE_COUNT);
        let mut prefaulter = Self {
            headroom_page_count,
            committed_page_count: 0,
            target_page_count: 0,
            next_arena: 0,
            was_decoding: false,
        };
        prefaulter.extend_headroom(cache, pool, 0, false);
        prefaulter
    }

    /// Returns whether streams wait for this step. They wait for a prefill chunk if it follows a step that decoded.
    pub fn record_step(&mut self, is_decoding: bool, is_chunk: bool) -> bool {
        std::mem::replace(&mut self.was_decoding, is_decoding) && is_chunk || is_decoding
    }

    /// Commits `page_count` pages and half a headroom. Returns false if it has stopped at `deadline_ns`, after some progress.
    pub fn commit_pages(&mut self, cache: &KvCache, pool: &ThreadPool, page_count: usize, deadline_ns: u64) -> bool {
        loop {
            self.extend_headroom(cache, pool, page_count, true);
            let is_complete = self.has_headroom(cache, page_count, true);
            if is_complete || caldera_system::get_monotonic_ns() >= deadline_ns {
                return is_complete;
            }
        }
    }

    fn has_headroom(&self, cache: &KvCache, used_page_count: usize, is_decoding: bool) -> bool {
        let min_headroom = if is_decoding { self.headroom_page_count / 2 } else { self.headroom_page_count };
        self.committed_page_count >= (used_page_count + min_headroom).min(cache.get_page_count())
    }

    /// Keeps pages beyond `used_page_count` committed, and commits at most one headroom per call. While requests decode,
    /// it starts only when half of the headroom is used, and each thread commits one arena per call.
    pub fn extend_headroom(&mut self, cache: &KvCache, pool: &ThreadPool, used_page_count: usize, is_decoding: bool) {
        if self.next_arena == 0 {
            if self.has_headroom(cache, used_page_count, is_decoding) {
                return;
            }
            // A restarted node lacks all used pages. Committing them at once would take seconds, and count as a hang.
            self.target_page_count = self.committed_page_count.min(used_page_count) + self.headroom_page_count;
        }
        let (committer, thread_count) = (cache.get_committer(), pool.get_thread_count());
        let arena_count = committer.get_arena_count();
        let end_arena = if is_decoding { arena_count.min(self.next_arena + thread_count) } else { arena_count };
        pool.run(|thread_index| {
            for arena in (self.next_arena + thread_index..end_arena).step_by(thread_count) {
                // After an error, the pages are committed on first access.
                let _ = committer.commit_pages(arena, self.committed_page_count..self.target_page_count);
                caldera_system::record_work_unit();
            }
        });
        self.next_arena = end_arena;
        if end_arena == arena_count {
            (self.committed_page_count, self.next_arena) = (self.target_page_count, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use caldera_kernels::{KvLayer, KvShape, KvType};
    use caldera_system::PoolOptions;

    use super::*;

    #[test]
    fn a_restarted_node_commits_the_used_pages_gradually() {
        let layers = vec![KvLayer::Grouped { head_size: 32 }];
        let cache = KvCache::new(KvShape { kv_type: KvType::K12V8, kv_head_count: 1, layers }, 4000).unwrap();
        let pool = ThreadPool::new(&PoolOptions::with_parked_threads(1));
        let mut prefaulter = KvPrefaulter::new(&cache, &pool);
        let page_counts = [(1500, true), (1500, true), (1500, true), (1500, true), (3000, false)].map(
            |(used_page_count, is_decoding)| {
                prefaulter.extend_headroom(&cache, &pool, used_page_count, is_decoding);
                prefaulter.committed_page_count
            },
        );
        assert_eq!(page_counts, [1024, 1536, 2012, 2012, 2524]);
        assert!(!prefaulter.commit_pages(&cache, &pool, 3900, 0) && prefaulter.committed_page_count == 3036);
        assert!(prefaulter.commit_pages(&cache, &pool, 3900, u64::MAX) && prefaulter.committed_page_count >= 4000);
    }
}
