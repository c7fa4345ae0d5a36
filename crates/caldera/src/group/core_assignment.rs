//! Gives each rank cores that share a cache. A rank's threads exchange cache lines in every all-reduce, and a line takes
//! about four times as long between two L3 caches as within one (journal/core-placement.md).

/// Two cores share a cache if their latency is below this percentage of the upper quartile of all latencies.
const SHARED_CACHE_LATENCY_PERCENT: u64 = 45;

/// Swaps cores while that adds pairs that share both a rank and a cache. `core_ranks` has the rank of each core, or
/// `None` for a spare core, and `latencies` is a symmetric matrix over the same cores.
pub fn improve_assignment(core_ranks: &mut [Option<usize>], latencies: &[Vec<u64>]) {
    let mut all_latencies = latencies.concat();
    let quartile_index = all_latencies.len() * 3 / 4;
    let latency_limit = *all_latencies.select_nth_unstable(quartile_index).1 * SHARED_CACHE_LATENCY_PERCENT / 100;
    let core_count = core_ranks.len();
    let list_neighbors = |core: usize| {
        (0..core_count).filter(|&other| other != core && latencies[core][other] < latency_limit).collect()
    };
    let neighbors: Vec<Vec<usize>> = (0..core_count).map(list_neighbors).collect();
    let count_pairs = |core_ranks: &[Option<usize>], core: usize| {
        neighbors[core]
            .iter()
            .filter(|&&other| core_ranks[core].is_some() && core_ranks[other] == core_ranks[core])
            .count()
    };
    let mut has_improved = true;
    while std::mem::take(&mut has_improved) {
        for (first, second) in (0..core_count).flat_map(|first| (0..first).map(move |second| (first, second))) {
            let previous_count = count_pairs(core_ranks, first) + count_pairs(core_ranks, second);
            core_ranks.swap(first, second);
            if count_pairs(core_ranks, first) + count_pairs(core_ranks, second) > previous_count {
                has_improved = true;
            } else {
                core_ranks.swap(first, second);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `caches` has one letter for each core, and `ranks` one digit, or `-` for a spare core.
    fn improve_ranks(caches: &str, ranks: &str) -> String {
        let get_latency = |first: usize, second: usize| {
            let noise = (first * second % 7) as u64;
            if caches.as_bytes()[first] == caches.as_bytes()[second] { 45 + 3 * noise } else { 170 + 20 * noise }
        };
        let cores = 0..caches.len();
        let latencies: Vec<Vec<_>> =
            cores.clone().map(|first| cores.clone().map(|second| get_latency(first, second)).collect()).collect();
        let mut core_ranks: Vec<_> = ranks.chars().map(|rank| rank.to_digit(10).map(|rank| rank as usize)).collect();
        improve_assignment(&mut core_ranks, &latencies);
        core_ranks.iter().map(|rank| rank.map_or("-".to_owned(), |rank| rank.to_string())).collect()
    }

    #[test]
    fn each_rank_gets_one_cache_and_the_isolated_core_becomes_spare() {
        let ranks = improve_ranks("cababab", "000111-");
        assert!(["-010101", "-101010"].contains(&ranks.as_str()), "{ranks}");
    }

    #[test]
    fn only_the_cores_that_changed_their_cache_are_swapped() {
        assert_eq!(improve_ranks("aabbbaccc", "000111222"), "001110222");
    }

    #[test]
    fn noise_moves_nothing() {
        assert_eq!(improve_ranks("aaaaaaaa", "0000111-"), "0000111-");
        assert_eq!(improve_ranks("aaaabbbb", "0000111-"), "0000111-");
    }
}
