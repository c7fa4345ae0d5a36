//! The compute threads of a node, and their cores.

use anyhow::{Result, ensure};
use caldera_cluster::Settings;
use caldera_cluster::resources::get_default_thread_count;
use caldera_system::{CpuTopology, Placement, PoolOptions, WaitPolicy};

/// Returns the options of the pool. A node that has its machine to itself pins its threads, unless `settings` has `cores`,
/// and then also fills in `settings.service_cores`.
pub fn plan_threads(settings: &mut Settings, topology: &CpuTopology, is_on_loopback: bool) -> Result<PoolOptions> {
    let (core_count, mut cores) = (topology.get_core_count(), settings.cores.clone().unwrap_or_default());
    let default_thread_count = match cores.len() {
        0 => get_default_thread_count(core_count, 1).min(topology.count_physical_cores()),
        pinned_count => pinned_count,
    };
    let thread_count = settings.threads.unwrap_or(default_thread_count);
    ensure!(
        settings.service_cores.is_none() || cores.len() >= thread_count,
        "service_cores needs a core for each of the {thread_count} threads, but cores has {}",
        cores.len()
    );
    let wait_policy = match settings.wait {
        Some(wait_policy) => wait_policy,
        None if thread_count < core_count => WaitPolicy::Spin,
        None => WaitPolicy::Park,
    };
    // Nodes that share a machine would all choose the same cores.
    let may_share_machine = is_on_loopback || 2 * thread_count <= topology.count_physical_cores();
    if settings.cores.is_none() && wait_policy == WaitPolicy::Spin && !may_share_machine {
        let Placement { rank_cores, service_cores, .. } = Placement::new(topology, 1, Some(thread_count));
        cores = rank_cores.concat();
        settings.service_cores = Some(service_cores).filter(|cores| !cores.is_empty());
    }
    Ok(PoolOptions { thread_count, wait_policy, cores })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn node_pins_its_threads_only_if_it_has_the_machine_to_itself() {
        let topology = CpuTopology::read_directory("/nonexistent".as_ref(), &Vec::from_iter(0..16));
        let plan_cores = |mut settings: Settings, is_on_loopback| {
            (plan_threads(&mut settings, &topology, is_on_loopback).unwrap().cores, settings.service_cores)
        };
        assert_eq!(plan_cores(Settings::default(), false), (Vec::from_iter(0..14), Some(vec![14, 15])));
        assert_eq!(plan_cores(Settings { cores: Some(vec![5, 3]), ..Settings::default() }, false), (vec![5, 3], None));
        for (settings, is_on_loopback) in [
            (Settings::default(), true),
            (Settings { threads: Some(8), ..Settings::default() }, false),
            (Settings { cores: Some(Vec::new()), ..Settings::default() }, false),
            (Settings { wait: Some(WaitPolicy::Park), ..Settings::default() }, false),
        ] {
            assert_eq!(plan_cores(settings, is_on_loopback), (Vec::new(), None));
        }
    }
}
