//! Loads one rank and prints its load time and peak memory, and then the load time of its standby copies.
//!
//! Usage: `measure_load MODEL RANK RANK_COUNT THREAD_COUNT [CACHE_DIRECTORY]`

use std::error::Error;
use std::path::PathBuf;
use std::time::Instant;

use caldera_checkpoint::{Checkpoint, OpenOptions};
use caldera_model::{LoadOptions, Partition, RankWeights, StandbyWeights};
use caldera_system::NodeSet;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [model, rank, rank_count, thread_count, cache_directory @ ..] = arguments.as_slice() else {
        return Err("usage: measure_load MODEL RANK RANK_COUNT THREAD_COUNT [CACHE_DIRECTORY]".into());
    };
    let cache_directory = cache_directory.first().map(PathBuf::from);
    let start = Instant::now();
    let checkpoint = Checkpoint::open(model, OpenOptions::default())?;
    let open_time = start.elapsed();
    if let Some(directory) = &cache_directory {
        checkpoint.get_content_hash(Some(directory))?;
    }
    let hash_time = start.elapsed() - open_time;
    let partition = Partition::new(checkpoint.get_config(), rank_count.parse()?)?;
    let options = LoadOptions {
        cache_directory: cache_directory.clone(),
        thread_count: thread_count.parse()?,
        progress: &|_, _| {},
    };
    let mut weights = RankWeights::load(&checkpoint, partition.get_share(rank.parse()?), options)?;
    let load_time = start.elapsed() - open_time - hash_time;
    weights.wait_for_cache_write();
    let write_time = start.elapsed() - open_time - hash_time - load_time;
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let peak_rss = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or("unknown").trim();
    println!(
        "open {open_time:.1?}, hash {hash_time:.1?}, load {load_time:.1?} (from cache: {}), cache write {write_time:.1?}, \
         weights {} kB, peak RSS {peak_rss}",
        weights.is_from_cache(),
        weights.get_byte_count() / 1024,
    );
    let (rank, work_shares) = (rank.parse()?, vec![1; rank_count.parse()?]);
    let partition = Partition::with_work_shares(checkpoint.get_config(), &work_shares, NodeSet::from_node(rank))?;
    let (share, directory, start) = (partition.get_share(rank), cache_directory.as_deref(), Instant::now());
    if share.has_standby_copies {
        let standby = StandbyWeights::load_with_cache(&checkpoint, share, directory, thread_count.parse()?, &|_| {})?;
        println!("standby copies {:.1?} (cache written: {})", start.elapsed(), standby.wait_for_cache_write());
    }
    Ok(())
}
