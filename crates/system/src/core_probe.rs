//! Measures the time that a cache line takes from one core to another. A virtual machine does not report which cores
//! share a cache, and its host moves them at any time.
//!
//! Each core's thread writes a chain of lines for every other core, and then follows the chains of the threads that have
//! already written theirs. No thread waits for another, so each takes its core for only tens of microseconds.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::mpsc::{Receiver, Sender, channel};

use crossbeam_utils::CachePadded;

use crate::affinity::pin_current_thread;
use crate::clock::get_monotonic_ns;
use crate::memory::AtomicWords;

const CHAIN_LINE_COUNT: usize = 4;
/// Lines are this far apart and in an irregular order, so that hardware prefetchers do not load them.
const SLOT_WORD_COUNT: usize = 72;

struct Chains {
    words: AtomicWords,
    /// A power of two.
    slot_count: usize,
    /// For each core, the last measurement for which it has written its chains.
    written_generations: Vec<CachePadded<AtomicU64>>,
}

impl Chains {
    fn get_word_index(&self, writer_index: usize, reader_index: usize, line_index: usize) -> usize {
        let index = (writer_index * self.written_generations.len() + reader_index) * CHAIN_LINE_COUNT + line_index;
        // Both steps are permutations modulo a power of two.
        let mix_bits = |index: usize| {
            let product = index.wrapping_mul(0x9e37_79b9) & (self.slot_count - 1);
            product ^ product >> (self.slot_count.ilog2() / 2)
        };
        mix_bits(mix_bits(mix_bits(index))) * SLOT_WORD_COUNT
    }

    /// Returns the nanoseconds per line from each core to `core_index`, or `u64::MAX` if that core has not written yet.
    fn exchange_lines(&self, core_index: usize, generation: u64) -> Vec<u64> {
        let words: &[AtomicUsize] = &self.words;
        for reader_index in 0..self.written_generations.len() {
            let get_index = |line_index| self.get_word_index(core_index, reader_index, line_index % CHAIN_LINE_COUNT);
            (0..CHAIN_LINE_COUNT).for_each(|line| words[get_index(line)].store(get_index(line + 1), Ordering::Relaxed));
        }
        // Sequential consistency: of any two threads, at least one sees the other's generation.
        self.written_generations[core_index].store(generation, Ordering::SeqCst);
        let measure_chain = |(writer_index, written_generation): (usize, &CachePadded<AtomicU64>)| {
            if written_generation.load(Ordering::SeqCst) != generation {
                return u64::MAX;
            }
            let (first_index, start_ns) = (self.get_word_index(writer_index, core_index, 0), get_monotonic_ns());
            let last_index = (0..CHAIN_LINE_COUNT).fold(first_index, |index, _| words[index].load(Ordering::Relaxed));
            assert_eq!(last_index, first_index, "a chain is a cycle");
            (get_monotonic_ns() - start_ns) / CHAIN_LINE_COUNT as u64
        };
        self.written_generations.iter().enumerate().map(measure_chain).collect()
    }
}

/// One sleeping thread on each core. The threads end when this is dropped.
pub struct CoreProbe {
    threads: Vec<(Sender<u64>, Receiver<Vec<u64>>)>,
    generation: u64,
}

impl CoreProbe {
    pub fn new(cores: &[usize]) -> io::Result<Self> {
        let slot_count = (cores.len() * cores.len() * CHAIN_LINE_COUNT).next_power_of_two();
        let chains = Arc::new(Chains {
            words: AtomicWords::new(slot_count * SLOT_WORD_COUNT)?,
            slot_count,
            written_generations: cores.iter().map(|_| CachePadded::default()).collect(),
        });
        let spawn_thread = |(core_index, &core): (usize, &usize)| {
            let ((request_sender, requests), (result_sender, results)) = (channel(), channel());
            let chains = Arc::clone(&chains);
            std::thread::Builder::new().name(format!("probe-{core}")).spawn(move || {
                pin_current_thread(Some(core));
                requests
                    .iter()
                    .try_for_each(|generation| result_sender.send(chains.exchange_lines(core_index, generation)))
            })?;
            Ok((request_sender, results))
        };
        Ok(Self { threads: cores.iter().enumerate().map(spawn_thread).collect::<io::Result<_>>()?, generation: 0 })
    }

    /// Returns a symmetric matrix of nanoseconds, indexed like the `cores` of `new`.
    pub fn measure_latencies(&mut self) -> Vec<Vec<u64>> {
        const RUNNING: &str = "the probe's threads run until it is dropped";
        self.generation += 1;
        self.threads.iter().for_each(|(requests, _)| requests.send(self.generation).expect(RUNNING));
        let rows: Vec<_> = self.threads.iter().map(|(_, results)| results.recv().expect(RUNNING)).collect();
        let merge_row = |row: usize| (0..rows.len()).map(|column| rows[row][column].min(rows[column][row])).collect();
        (0..rows.len()).map(merge_row).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_pair_is_measured_in_every_call() {
        for core_count in [1, 2, 7, 16] {
            let cores: Vec<usize> = (0..core_count).map(|index| index % 2).collect();
            let mut probe = CoreProbe::new(&cores).unwrap();
            for _ in 0..20 {
                let latencies = probe.measure_latencies().concat();
                assert_eq!(latencies.len(), core_count * core_count);
                assert!(!latencies.contains(&u64::MAX), "{latencies:?}");
            }
        }
    }
}
