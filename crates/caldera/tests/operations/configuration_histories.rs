//! Seeded histories of `caldera apply`, edits, restored files, and absent, emptied and retired machines, on real nodes.

use std::fs;
use std::process::Stdio;
use std::time::Instant;

use caldera_cluster::ClusterConfig;
use caldera_cluster::configuration::load_applied_config;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::process::Signal;

use crate::apply::*;
use crate::saved_configuration::confirm_cluster_file;
use crate::site::*;

const DEFAULT_RETENTION_S: u64 = 86_400;

#[derive(Clone, Copy, Debug)]
enum Operation {
    Apply,
    ApplyWithAbsentMachine,
    ApplyWithKill,
    EditFiles,
    RestoreOlderFiles,
    EmptyMachine,
    RetireMachine,
}

struct History {
    site: Site,
    random: ChaCha8Rng,
    /// The indexes of the current machines. All lower ones are retired.
    members: std::ops::Range<usize>,
    /// What the operator last said.
    expected_retention_s: Option<u64>,
    /// The administrator's earlier files with the current machines.
    older_configs: Vec<ClusterConfig>,
    /// (ID, expected HTTP status).
    requests: Vec<(String, u16)>,
}

impl History {
    fn draw_member(&mut self) -> usize {
        self.random.random_range(self.members.clone())
    }

    /// Writes a new retention, or none, to the administrator's file, and returns it.
    fn edit_retention(&mut self) -> Option<u64> {
        let is_removal = self.expected_retention_s.is_some() && self.random.random_bool(0.3);
        let retention_s = (!is_removal).then(|| self.random.random_range(1000..1_000_000));
        self.older_configs.push(ClusterConfig::load(&self.site.get_path("site")).unwrap());
        edit_site_config(&self.site, |config| config.settings.request_retention_s = retention_s);
        retention_s
    }

    fn restart_members(&mut self) {
        self.members.clone().for_each(|index| _ = self.site.stop_node(index, Signal::KILL));
        self.members.clone().for_each(|index| self.site.start_node(index));
    }

    fn install_files(&mut self, config: &ClusterConfig) {
        let directories = self.members.clone().map(|index| format!("machines/ws{index}")).chain(["site".to_owned()]);
        directories.for_each(|directory| _ = config.save(&self.site.get_path(&directory)).unwrap());
        for index in self.members.clone() {
            let version =
                load_applied_config(&self.site.get_path(&format!("machines/ws{index}"))).unwrap().applied_version;
            confirm_cluster_file(&self.site, index, version);
        }
        self.expected_retention_s = config.settings.request_retention_s;
        self.restart_members();
    }

    fn list_retentions(&self) -> Vec<u64> {
        let nodes = self.site.get_status(self.members.start).nodes;
        nodes.iter().filter_map(|node| node.request_retention_s).collect()
    }

    fn wait_until_ready(&self) {
        for index in self.members.clone() {
            wait_until_full(&self.site, index, self.members.len());
            wait_until(TIMEOUT, "any node can be lost", || {
                self.site.get_status(index).covered_ranks.len() == self.members.len()
            });
        }
    }

    /// Kills one node as soon as another, or itself, has the first write.
    fn apply_with_kill(&mut self) {
        let (victim, observed) = (self.draw_member(), self.draw_member());
        let (retention_s, path) =
            (self.edit_retention(), self.site.get_path(&format!("data/ws{observed}/configuration")));
        let (content, start) = (fs::read(&path).ok(), Instant::now());
        let mut command = self.site.create_command(APPLY_COMMAND);
        let mut process = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        while fs::read(&path).ok() == content && process.try_wait().unwrap().is_none() {
            assert!(start.elapsed() < TIMEOUT, "ws{observed} has saved no change");
            std::thread::yield_now();
        }
        self.site.stop_node(victim, Signal::KILL);
        self.site.start_node(victim);
        let output = process.wait_with_output().unwrap();
        self.restart_members();
        if output.status.success() {
            self.expected_retention_s = retention_s;
        } else if !String::from_utf8_lossy(&output.stderr).contains("nothing has changed") {
            // Without a verdict, the operator repeats the command.
            self.wait_until_ready();
            self.apply_file(retention_s);
        }
        edit_site_config(&self.site, |config| config.settings.request_retention_s = self.expected_retention_s);
    }

    fn apply_file(&mut self, retention_s: Option<u64>) {
        assert_apply(&self.site, true, "configuration");
        self.expected_retention_s = retention_s;
    }

    fn retire_machine(&mut self) {
        let (retired, added) = (self.members.start, self.members.end);
        add_machine(&self.site, added);
        run_init(&self.site, &format!("--remove ws{retired}"));
        install_machine(&mut self.site, added);
        wait_until(TIMEOUT, "the new node runs", || self.site.send_get(added, "/health").is_ok());
        self.apply_file(self.expected_retention_s);
        wait_until_fenced(&mut self.site, retired);
        (self.members, self.older_configs) = (retired + 1..added + 1, Vec::new());
    }

    fn run_operation(&mut self, operation: Operation) {
        match operation {
            Operation::Apply => {
                let retention_s = self.edit_retention();
                self.apply_file(retention_s);
            }
            Operation::ApplyWithAbsentMachine => {
                let (absent, retention_s) = (self.draw_member(), self.edit_retention());
                self.site.stop_node(absent, Signal::KILL);
                for index in self.members.clone().filter(|&index| index != absent) {
                    wait_until(TIMEOUT, "the others serve", || {
                        self.site.is_healthy(index) && !self.site.get_status(index).excluded_ranks.is_empty()
                    });
                }
                self.apply_file(retention_s);
                self.site.start_node(absent);
            }
            Operation::ApplyWithKill => self.apply_with_kill(),
            Operation::EditFiles => {
                self.edit_retention();
                self.install_files(&ClusterConfig::load(&self.site.get_path("site")).unwrap());
            }
            Operation::RestoreOlderFiles => {
                if let Some(config) = self.older_configs.choose(&mut self.random).cloned() {
                    self.install_files(&config);
                }
            }
            Operation::EmptyMachine => {
                let index = self.draw_member();
                self.site.stop_node(index, Signal::KILL);
                fs::remove_dir_all(self.site.get_path(&format!("data/ws{index}"))).unwrap();
                self.site.start_node(index);
            }
            Operation::RetireMachine => self.retire_machine(),
        }
    }

    /// Saves one request and sometimes deletes one, after checking all earlier ones on every member.
    fn check_group(&mut self) {
        self.wait_until_ready();
        let expected = vec![self.expected_retention_s.unwrap_or(DEFAULT_RETENTION_S); self.members.len()];
        assert_eq!(self.list_retentions(), expected);
        for (index, (id, expected_status)) in
            self.members.clone().flat_map(|index| self.requests.iter().map(move |request| (index, request)))
        {
            let status = self.site.send_get(index, &format!("/v1/requests/{id}")).unwrap().status();
            assert_eq!(status, *expected_status, "{id} on ws{index}");
        }
        let index = self.draw_member();
        self.requests.push((self.site.open_stream(index, 5, 1).id, 200));
        let request_index = self.random.random_range(0..2 * self.requests.len());
        if let Some((id, status @ 200)) = self.requests.get_mut(request_index) {
            let url = self.site.get_url(index, &format!("/v1/requests/{id}"));
            assert_eq!(self.site.http.delete(url).send().unwrap().status(), 200);
            *status = 404;
        }
    }

    /// The first three machines are a whole group of the first cluster file, and know no address of a current machine.
    fn check_retired_machines(&mut self) {
        for index in 0..self.members.start {
            fs::remove_dir_all(self.site.get_path(&format!("data/ws{index}"))).unwrap();
            self.site.start_node(index);
        }
        (0..self.members.start).for_each(|index| wait_until_fenced(&mut self.site, index));
    }
}

#[test]
fn group_runs_the_last_settings_and_is_the_only_one_in_seeded_histories() {
    use Operation::*;
    for seed in 0..2 {
        let mut history = History {
            site: start_site(3, 1),
            random: ChaCha8Rng::seed_from_u64(seed),
            members: 0..3,
            expected_retention_s: None,
            older_configs: Vec::new(),
            requests: Vec::new(),
        };
        let mut operations = [Apply, ApplyWithKill, EditFiles, RestoreOlderFiles, EmptyMachine].repeat(2);
        operations.extend([ApplyWithAbsentMachine, RetireMachine, RetireMachine, RetireMachine]);
        operations.shuffle(&mut history.random);
        for operation in operations {
            println!("seed {seed}: {operation:?}");
            history.run_operation(operation);
            history.check_group();
        }
        history.check_retired_machines();
        history.check_group();
    }
}
