//! Seeded histories of interrupted changes of the nodes and of f, with partitions, restarts and emptied disks.
//!
//! Each configuration has its own `World`. A machine's process runs in that of its record, and is isolated in the others.

use caldera_cluster::ClusterConfig;
use caldera_cluster::configuration::{check_stores, list_kept_nodes};
use caldera_system::NodeSet;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::histories::{History, Step};
use crate::world::{CaughtUpRule, Event, IDENTITY};

const MACHINE_COUNT: usize = 5;
const MISSING_WRITE: &str = "a group serves without a confirmed write";
const TWO_SUCCESSORS: &str = "two changes of one configuration were adopted";

/// Each but `None` shows that the checks can fail.
#[derive(Clone, Copy, PartialEq)]
enum OmittedRule {
    None,
    FirstWrite,
    /// An epoch with a pending change makes only the second write.
    Rewrite,
    /// The members need satisfy only the old configuration.
    StoreCheck,
}

struct Configuration {
    config: ClusterConfig,
    /// By rank.
    machines: Vec<usize>,
    /// The index of the configuration that it replaces.
    parent_index: Option<usize>,
    is_adopted: bool,
    history: History,
}

#[derive(Clone, Copy, Default)]
struct Disk {
    configuration_index: usize,
    /// (epoch counter, index of the configuration).
    pending_change: Option<(u64, usize)>,
    write_count: u64,
}

struct Cluster {
    random: ChaCha8Rng,
    omitted_rule: OmittedRule,
    configurations: Vec<Configuration>,
    /// By machine. A removed machine never returns, so each addition appends one.
    disks: Vec<Disk>,
    write_count: u64,
    /// It has merged no store since. A full group forms on any disks, so two of them could lose a write.
    emptied_machine: Option<usize>,
}

impl Cluster {
    fn add_configuration(&mut self, machines: Vec<usize>, parent_index: Option<usize>) -> usize {
        let max_missing_count =
            (machines.len() - 1) / 2 - usize::from(machines.len() > 2 && self.random.random_bool(0.2));
        let mut text = "[settings]\nmodel = 'm'\n".to_owned();
        let format_end = |machine: usize| format!("{{ node = 'ws{machine}', address = '127.0.0.1:{}' }}", machine + 1);
        for (rank, &machine) in machines.iter().enumerate() {
            text += &format!(
                "[[node]]\nname = 'ws{machine}'\ncontrol = '127.0.0.1:{}'\napi = '127.0.0.1:0'\n",
                machine + 1
            );
            if rank > 0 {
                text += &format!("[[cable]]\na = {}\nb = {}\n", format_end(machines[0]), format_end(machine));
            }
        }
        let (mut config, index) = (ClusterConfig::parse(&text).unwrap(), self.configurations.len());
        config.settings.max_missing_nodes = Some(max_missing_count);
        let history = History::start(machines.len(), max_missing_count, CaughtUpRule::AtSync);
        self.disks.resize(self.disks.len().max(machines[machines.len() - 1] + 1), Disk::default());
        self.configurations.push(Configuration { config, machines, parent_index, is_adopted: index == 0, history });
        index
    }

    /// Returns the configuration in which `machine` runs, and its rank there.
    fn find_process(&self, machine: usize) -> Option<(usize, usize)> {
        let index = self.disks[machine].configuration_index;
        Some((index, self.configurations[index].machines.iter().position(|&other| other == machine)?))
    }

    fn set_pending_change(&mut self, machine: usize, change: Option<(u64, usize)>) {
        self.disks[machine].pending_change = change;
        if let Some((index, rank)) = self.find_process(machine) {
            let (world, counter) = (&mut self.configurations[index].history.world, change.map(|(counter, _)| counter));
            world.run_handler(rank, |formation, now_ns| formation.handle_pending_change(counter, now_ns));
        }
    }

    fn adopt_configuration(&mut self, machine: usize, index: usize) -> Result<(), &'static str> {
        let previous = self
            .find_process(machine)
            .map(|(index, rank)| self.configurations[index].history.world.processes[rank].clone());
        (self.disks[machine].configuration_index, self.disks[machine].pending_change) = (index, None);
        if let Some((_, rank)) = self.find_process(machine) {
            let world = &mut self.configurations[index].history.world;
            match previous {
                Some(previous) => world.continue_process(rank, &previous, |_| NodeSet::EMPTY),
                None => world.apply_event(Event::Restart { rank, has_empty_disk: true, identity: IDENTITY }),
            }
        }
        self.configurations[index].is_adopted = true;
        let is_sibling =
            |other: &&Configuration| other.is_adopted && other.parent_index == self.configurations[index].parent_index;
        if self.configurations.iter().filter(is_sibling).count() > 1 { Err(TWO_SUCCESSORS) } else { Ok(()) }
    }

    /// An emptied machine follows the first cluster file again.
    fn restart_machine(&mut self, machine: usize, has_empty_disk: bool) {
        if has_empty_disk {
            (self.disks[machine], self.emptied_machine) = (Disk::default(), Some(machine));
        }
        if let Some((index, rank)) = self.find_process(machine) {
            self.configurations[index].history.world.apply_event(Event::Restart {
                rank,
                has_empty_disk,
                identity: IDENTITY,
            });
        }
        self.set_pending_change(machine, self.disks[machine].pending_change);
    }

    /// Returns all of `machines`, or those that an interrupted write reaches.
    fn draw_recipients(&mut self, machines: &[usize]) -> Vec<usize> {
        let probability = if self.random.random() { 1.0 } else { 0.4 };
        machines.iter().copied().filter(|_| self.random.random_bool(probability)).collect()
    }

    /// Keeps at least two machines, so that one emptied disk is not the last.
    fn draw_change(&mut self, index: usize) -> usize {
        let old_machines = self.configurations[index].machines.clone();
        let kept_count = self.random.random_range(2..=old_machines.len());
        let mut machines = old_machines.into_iter().sample(&mut self.random, kept_count);
        machines.sort_unstable();
        machines.extend((self.disks.len()..).take(self.random.random_range(0..=MACHINE_COUNT - kept_count)));
        self.add_configuration(machines, Some(index))
    }

    /// Lets a group of one configuration form, and then confirm a write or change the configuration.
    fn run_group(&mut self, index: usize, cut_machines: &[usize]) -> Result<(), &'static str> {
        let machines = self.configurations[index].machines.clone();
        let is_absent = |&rank: &usize| {
            cut_machines.contains(&machines[rank]) || self.disks[machines[rank]].configuration_index != index
        };
        let absent_ranks = Vec::from_iter((0..machines.len()).filter(is_absent));
        let history = self.configurations[index]
            .history
            .isolate_nodes(&absent_ranks)
            .apply_step(Step::Inject(Event::EndStartDelay));
        let Some(ranks) = history.world.find_serving_members() else { return Ok(()) };
        let leader = ranks.first().unwrap();
        let formation = &history.world.processes[leader].formation;
        let (counter, holder) =
            (formation.get_own_announcement().last_epoch_counter, formation.find_pending_change_holder(ranks));
        let (has_pending_change, members) =
            (formation.has_pending_change(), Vec::from_iter(ranks.iter().map(|rank| machines[rank])));
        let mut write_count = members.iter().map(|&machine| self.disks[machine].write_count).max().unwrap();
        if !has_pending_change {
            (write_count == self.write_count).then_some(()).ok_or(MISSING_WRITE)?;
            (write_count, self.write_count) = (write_count + 1, write_count + 1);
            self.emptied_machine.take_if(|machine| members.contains(machine));
        }
        members.iter().for_each(|&machine| self.disks[machine].write_count = write_count);
        let new_index = match has_pending_change {
            true => self.disks[machines[holder.unwrap()]].pending_change.unwrap().1,
            false if self.random.random() => self.draw_change(index),
            false => return Ok(()),
        };
        let (old, new) = (&self.configurations[index].config, &self.configurations[new_index].config);
        let is_permitted = match self.omitted_rule {
            OmittedRule::StoreCheck => list_kept_nodes(old, new, ranks) != NodeSet::EMPTY,
            _ => check_stores(old, new, ranks).is_ok(),
        };
        if !is_permitted {
            return Ok(());
        }
        let mut recipients = members.clone();
        if self.omitted_rule != if has_pending_change { OmittedRule::Rewrite } else { OmittedRule::FirstWrite } {
            recipients = self.draw_recipients(&members);
            recipients.iter().for_each(|&machine| self.set_pending_change(machine, Some((counter, new_index))));
        }
        self.configurations[index].history.world.apply_event(Event::Fail { rank: leader });
        if recipients == members {
            self.draw_recipients(&members)
                .into_iter()
                .try_for_each(|machine| self.adopt_configuration(machine, new_index))?;
        }
        Ok(())
    }

    fn run_step(&mut self) -> Result<(), &'static str> {
        let [machine, source] = [(); 2].map(|()| self.random.random_range(0..self.disks.len()));
        let source_index = self.disks[source].configuration_index;
        match self.random.random_range(0..6) {
            0 => self.restart_machine(machine, false),
            1 => self.restart_machine(machine, self.emptied_machine.is_none()),
            2 | 3 => {}
            _ => {
                for machine in self.draw_recipients(&self.configurations[source_index].machines.clone()) {
                    if self.disks[machine].configuration_index < source_index {
                        self.adopt_configuration(machine, source_index)?;
                    }
                }
            }
        }
        let cut_machines = Vec::from_iter((0..self.disks.len()).filter(|_| self.random.random_bool(0.25)));
        let indexes =
            Vec::from_iter((0..self.configurations.len()).filter(|&index| self.configurations[index].is_adopted));
        indexes.into_iter().try_for_each(|index| self.run_group(index, &cut_machines))
    }
}

/// Returns the number of adopted changes, or the first violation.
fn run_history(seed: u64, omitted_rule: OmittedRule) -> Result<usize, &'static str> {
    let (configurations, disks, write_count, emptied_machine) = Default::default();
    let mut cluster = Cluster {
        random: ChaCha8Rng::seed_from_u64(seed),
        omitted_rule,
        configurations,
        disks,
        write_count,
        emptied_machine,
    };
    cluster.add_configuration(Vec::from_iter(0..3 + seed as usize % 3), None);
    (0..40).try_for_each(|_| cluster.run_step())?;
    Ok(cluster.configurations.iter().filter(|configuration| configuration.is_adopted).count() - 1)
}

#[test]
fn interrupted_changes_lose_no_write_and_give_one_successor() {
    let run_seed =
        |seed| run_history(seed, OmittedRule::None).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    let change_count: usize = (0..1000).map(run_seed).sum();
    println!("{change_count} changes");
    assert!(change_count > 1000);
}

#[test]
fn each_rule_of_a_change_is_necessary() {
    let cases = [
        (OmittedRule::FirstWrite, TWO_SUCCESSORS),
        (OmittedRule::Rewrite, TWO_SUCCESSORS),
        (OmittedRule::StoreCheck, MISSING_WRITE),
    ];
    for (omitted_rule, violation) in cases {
        let seed = (0..1000).find(|&seed| run_history(seed, omitted_rule) == Err(violation));
        println!("first seed: {}", seed.expect(violation));
    }
}
