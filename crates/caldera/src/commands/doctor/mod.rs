//! `caldera doctor`: checks every machine and cable, and names the machine and the fix for each fault.

mod host;

use std::fmt::Display;
use std::net::TcpListener;
use std::path::Path;

use anyhow::{Result, ensure};
use caldera_cluster::network::add_other_groups;
use caldera_cluster::network::operator::{
    Diagnosis, OperatorClient, describe_file_mismatch, describe_identity_mismatch,
};
use caldera_cluster::resources::get_available_disk;
use caldera_cluster::{
    ByteSize, ClusterConfig, ClusterStatus, GroupState, NodeState, OwnCertificate, check_data_directory,
};
use caldera_node::{ModelEntries, NodePlan};
use caldera_server::ServerOptions;
use clap::Args;
use futures_util::future::join_all;
use jiff::{SignedDuration, Timestamp};

use super::status::ClusterArguments;

/// Of the warnings with one fix, the further ones are only summarized.
const MAX_PRINTED_WARNING_COUNT: usize = 3;
const MIN_DISK: ByteSize = ByteSize::gib(1);
const MIN_CERTIFICATE_LIFETIME: SignedDuration = SignedDuration::from_hours(14 * 24);
/// The unit's `PrivateTmp` replaces these with empty directories.
const PRIVATE_DIRECTORIES: [&str; 2] = ["/tmp", "/var/tmp"];

#[derive(Args)]
pub struct DoctorArguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// Check only this machine, before its node is started
    #[arg(long)]
    local: bool,
    /// Warn about a cable with a longer round trip
    #[arg(long, value_name = "MICROSECONDS", default_value_t = 300.0)]
    max_round_trip_us: f64,
    /// Warn about a cable on which one TCP connection carries less
    #[arg(long, value_name = "GBPS", default_value_t = 8.0)]
    min_gbps: f64,
}

/// Prints findings as they are made, and counts them.
#[derive(Default)]
struct Findings {
    warning_count: usize,
    failure_count: usize,
    /// The subjects of the warnings with each fix.
    warned_subjects: std::collections::BTreeMap<String, Vec<String>>,
}

impl Findings {
    fn add_success(&self, subject: &str, text: impl Display) {
        println!("ok    {subject}: {text}");
    }

    fn add_warning(&mut self, subject: &str, text: impl Display, fix: &str) {
        self.warning_count += 1;
        let subjects = self.warned_subjects.entry(fix.to_owned()).or_default();
        subjects.push(subject.to_owned());
        if subjects.len() <= MAX_PRINTED_WARNING_COUNT {
            println!("warn  {subject}: {text}\n      fix: {fix}");
        }
    }

    /// Returns two lines for each fix with warnings that were not printed.
    fn summarize_warnings(&self) -> String {
        let summarize = |(fix, subjects): (&String, &Vec<String>)| {
            let omitted = subjects.get(MAX_PRINTED_WARNING_COUNT..).filter(|omitted| !omitted.is_empty())?;
            // The subject of a cable also has its addresses.
            let list_words =
                |subject: &String| Vec::from_iter(subject.split(' ').filter(|word| !word.starts_with('('))).join(" ");
            let names = Vec::from_iter(omitted.iter().map(list_words)).join(", ");
            Some(format!("warn  {} more with the same fix: {names}\n      fix: {fix}\n", omitted.len()))
        };
        self.warned_subjects.iter().filter_map(summarize).collect()
    }

    fn add_failure(&mut self, subject: &str, text: impl Display, fix: &str) {
        self.failure_count += 1;
        println!("FAIL  {subject}: {text:#}\n      fix: {fix}");
    }
}

pub async fn run(arguments: DoctorArguments) -> Result<()> {
    let (client, mut findings) = (OperatorClient::new(arguments.cluster.load_whole_config()?)?, Findings::default());
    if client.get_status(client.get_rank()).await.is_err() {
        check_local_machine(client.get_config(), client.get_rank(), &mut findings);
    } else if arguments.local {
        findings.add_success(
            &client.get_config().nodes[client.get_rank()].name,
            "the node is running; omit --local to check it",
        );
    }
    let (config, rank) = (client.get_config(), client.get_rank());
    host::check_host(&config.nodes[rank].name, &config.get_data_directory(rank), &host::run_command, &mut findings);
    check_store_count(config, &mut findings);
    if !arguments.local {
        for name in config.list_group_names() {
            if config.has_several_groups() {
                println!("\n{name}:");
            }
            check_group(&client.select_group(name)?, &arguments, &mut findings).await;
        }
        if config.has_several_groups()
            && let Ok(status) = client.get_any_status().await
        {
            let mut status = add_other_groups(&client, status).await;
            // A node that is cut off from the store knows nothing about it.
            if status.store.as_ref().is_some_and(|store| store.leader.is_none())
                && let Some(node) = status.nodes.iter().find(|node| node.is_connected_to_store == Some(true))
                && let Ok(connected_status) = client.get_status(node.rank).await
            {
                status = add_other_groups(&client, connected_status).await;
            }
            check_store(&status, &mut findings);
        }
    }
    print!("{}", findings.summarize_warnings());
    println!("\nFailures: {}. Warnings: {}.", findings.failure_count, findings.warning_count);
    ensure!(findings.failure_count == 0, "a check failed");
    Ok(())
}

fn check_store_count(config: &ClusterConfig, findings: &mut Findings) {
    if let [node] = config.select_store().nodes.as_slice() {
        let text = format_args!("only {} saves requests and API keys, so damage to its disk can lose them", node.name);
        let fix = if config.has_several_groups() { "give three nodes a store address" } else { "add a machine" };
        findings.add_warning("store", text, fix);
    }
}

fn check_store(status: &ClusterStatus, findings: &mut Findings) {
    const FIX: &str = "start the nodes, and check their model and the path to each store address";
    let fix = status.store.as_ref().and_then(|store| store.problem.as_deref()).unwrap_or(FIX);
    match status.store.iter().flat_map(|store| store.absent_nodes.clone()).collect::<Vec<_>>().join(", ") {
        names if names.is_empty() => findings.add_success("store", "it serves with all its nodes"),
        names => findings.add_failure("store", format!("it does not serve on {names}"), fix),
    }
    for node in status.nodes.iter().filter(|node| node.is_connected_to_store == Some(false)) {
        findings.add_failure(&node.name, "it cannot reach the store, so it refuses every call", FIX);
    }
    for group in status.groups.iter().filter(|group| !group.is_computing) {
        findings.add_failure(&group.name, "it has no session with the store", FIX);
    }
}

/// Returns whether clients accept the validity period of the API certificate of the node `rank`.
fn check_certificate_expiry(
    config: &ClusterConfig,
    rank: usize,
    expiry_unix_s: Option<i64>,
    findings: &mut Findings,
) -> bool {
    const FIX: &str = "install a new certificate on that machine, and run `caldera apply` or restart its node";
    let uses_tls = ServerOptions::from_config(config, rank).is_ok_and(|options| options.tls.is_some());
    let expiry = expiry_unix_s.filter(|_| uses_tls).and_then(|unix_s| Timestamp::from_second(unix_s).ok());
    let Some(expiry) = expiry else { return true };
    let (name, remaining_time) = (&config.nodes[rank].name, expiry.duration_since(Timestamp::now()));
    if remaining_time.is_negative() {
        findings.add_failure(name, format_args!("its API certificate expired at {expiry}"), FIX);
    } else if remaining_time < MIN_CERTIFICATE_LIFETIME {
        findings.add_warning(name, format_args!("its API certificate expires at {expiry}"), FIX);
    }
    !remaining_time.is_negative()
}

/// Checks what a node needs in order to start.
fn check_local_machine(config: &ClusterConfig, rank: usize, findings: &mut Findings) {
    let name = &config.nodes[rank].name;
    let options = ServerOptions::from_config(config, rank);
    match options.and_then(|options| options.tls.map(|files| files.create_acceptor()).transpose()) {
        Ok(_) => {
            if check_certificate_expiry(config, rank, OwnCertificate::new(config, rank).read_expiry(), findings) {
                findings.add_success(name, "the cluster file and the certificates are valid");
            }
        }
        Err(error) => {
            findings.add_failure(name, error, "copy this machine's bundle again, or correct [api] in the cluster file")
        }
    }
    for address in
        config.list_listen_addresses(rank).into_iter().chain([config.nodes[rank].api]).chain(config.nodes[rank].store)
    {
        match TcpListener::bind(address) {
            Ok(_) => findings.add_success(name, format_args!("can listen on {address}")),
            Err(error) => {
                let fix = match error.kind() {
                    std::io::ErrorKind::AddrInUse => {
                        "stop the program that uses this port, or change the port in the cluster file".to_owned()
                    }
                    _ => format!("give {} to an interface of {name}, and bring that interface up", address.ip()),
                };
                findings.add_failure(name, format_args!("cannot listen on {address}: {error}"), &fix);
            }
        }
    }
    let data_directory = config.get_data_directory(rank);
    let settings = config.get_settings(rank);
    check_directory(name, "data", &data_directory, findings);
    if let Err(error) = check_data_directory(config, rank) {
        findings.add_failure(name, error, "correct the data directory, since the node does not start with it");
    }
    if let Some(cache_directory) = settings.cache_directory.filter(|path| !path.starts_with(&data_directory)) {
        check_directory(name, "cache", &cache_directory, findings);
    }
    for path in [&settings.model, &settings.draft_model, &settings.chat_template, &settings.data_directory]
        .into_iter()
        .flatten()
    {
        if PRIVATE_DIRECTORIES.iter().any(|directory| path.starts_with(directory)) {
            let text = format_args!("the systemd unit hides {}", path.display());
            findings.add_warning(name, text, "move it out of /tmp and /var/tmp, unless another supervisor is used");
        }
    }
    let available_disk = get_available_disk(&data_directory).map_err(|error| format!("{error:#}"));
    check_disk(name, &available_disk, findings);
    if let Err(error) = caldera_requests::check_store_format(&data_directory) {
        findings.add_failure(name, error, "run the version that wrote the request store, as the user who owns it");
    }
    let check_model = || -> anyhow::Result<_> {
        let Some(models) = ModelEntries::new(config, rank)?.describe_models()? else { return Ok(None) };
        let (plan, text_model) = NodePlan::with_measurement(config, rank, models)?;
        // Without the cache, in which another user's files could block the node.
        plan.verify_model_sha256(None)?;
        text_model.map_or_else(|| plan.load_text_model(), Ok).map(|_| Some(plan))
    };
    match check_model() {
        Ok(None) => {
            let paths = [&settings.model, &settings.draft_model].into_iter().flatten().filter(|path| !path.exists());
            let paths = Vec::from_iter(paths.map(|path| path.display().to_string())).join(" and ");
            let text = format_args!("this machine lacks {paths}, so the node will wait for slices from its peers");
            findings.add_warning(name, text, "make sure that one machine has the model");
        }
        Ok(Some(plan)) => {
            findings.add_success(name, plan.describe());
            if let Some(shortage) = plan.describe_memory_shortage() {
                findings.add_warning(name, shortage, "raise memory_limit or lower kv_memory");
            }
        }
        Err(error) => findings.add_failure(
            name,
            error,
            "copy the model to this machine, or correct [settings] in the cluster file",
        ),
    }
}

fn check_directory(name: &str, purpose: &str, directory: &Path, findings: &mut Findings) {
    let existing_directory = directory.ancestors().find(|path| path.exists()).unwrap_or(directory);
    let path = directory.display();
    let fix = format!("run `sudo install -d -o caldera -g caldera -m 700 '{path}'`");
    if let Err(error) = tempfile::tempfile_in(existing_directory) {
        findings.add_failure(name, format_args!("cannot write the {purpose} directory {path}: {}", error.kind()), &fix);
    } else if existing_directory != directory {
        let text = format_args!(
            "the {purpose} directory {path} does not exist, and the systemd unit may not let the node create it"
        );
        findings.add_warning(name, text, &fix);
    }
}

fn check_disk(name: &str, available_byte_count: &Result<u64, String>, findings: &mut Findings) {
    match available_byte_count.clone().map(ByteSize) {
        Ok(available) if available >= MIN_DISK => {
            findings.add_success(name, format_args!("{available} of disk is free"))
        }
        Ok(available) => findings.add_failure(
            name,
            format_args!("only {available} of disk is free"),
            &format!("free {MIN_DISK} or more in the data directory"),
        ),
        Err(error) => findings.add_failure(name, error, "check the data directory and its disk"),
    }
}

async fn check_group(client: &OperatorClient, arguments: &DoctorArguments, findings: &mut Findings) {
    let config = client.get_config();
    let statuses = join_all((0..config.nodes.len()).map(|rank| client.get_status(rank))).await;
    let mut diagnoses = Vec::new();
    // One node at a time, so that no probe disturbs another.
    for (rank, status) in statuses.iter().enumerate() {
        let result = match status {
            Ok(_) => client.diagnose_node(rank).await,
            Err(error) => Err(anyhow::anyhow!("{error:#}")),
        };
        let name = &config.nodes[rank].name;
        match result {
            Ok(diagnosis) => diagnoses.push((rank, diagnosis)),
            Err(error) => {
                let fix = format!(
                    "on {name}, run `caldera doctor --local`, start the node, and check its version, its bundle and its firewall"
                );
                findings.add_failure(name, error, &fix);
            }
        }
    }
    let count_equal = |diagnosis: &Diagnosis| {
        diagnoses.iter().filter(|(_, other)| other.report.identity == diagnosis.report.identity).count()
    };
    let hashed_nodes = diagnoses.iter().rev().filter(|(_, diagnosis)| !diagnosis.report.identity.is_empty());
    let typical_node = hashed_nodes.max_by_key(|(_, diagnosis)| count_equal(diagnosis));
    for node in &diagnoses {
        check_node(config, node, typical_node.unwrap_or(node), findings);
    }
    for (rank, diagnosis) in &diagnoses {
        check_cables(config, *rank, diagnosis, arguments, findings);
    }
    let is_in_no_group = |status: &ClusterStatus| status.state == GroupState::Forming;
    if let Some(status) = statuses.into_iter().flatten().min_by_key(is_in_no_group) {
        check_epoch(&status, findings);
        for (link, fault) in
            status.links.iter().filter_map(|link| Some((link, link.fault.filter(|_| link.is_disabled)?)))
        {
            findings.add_warning(
                &format!("cable {}", link.nodes.join(" to ")),
                format!("it is {}, so the group routes around it", fault.get_name()),
                "reseat or replace the cable; the group enables it again by itself",
            );
        }
        if let Some(difference) = status.describe_retention_difference() {
            findings.add_warning(
                "group",
                difference,
                "set one value in every cluster file, and restart the changed nodes",
            );
        }
    }
}

fn check_epoch(status: &ClusterStatus, findings: &mut Findings) {
    let exclusion = status.excluded_rank.and(status.warning.as_ref());
    let is_starting = status.nodes.iter().any(|node| matches!(node.state, NodeState::Loading | NodeState::Joining));
    match status.problem.as_ref().or(exclusion) {
        None => findings.add_success("group", "all nodes are in one epoch"),
        Some(problem) if is_starting => {
            findings.add_warning("group", problem, "run this check again when all nodes have loaded")
        }
        Some(problem) => findings.add_failure(
            "group",
            problem,
            "correct any failure above, and check the named machines and their firewalls",
        ),
    }
}

/// `typical_node` has the most common identity.
fn check_node(
    config: &ClusterConfig,
    (rank, diagnosis): &(usize, Diagnosis),
    typical_node: &(usize, Diagnosis),
    findings: &mut Findings,
) {
    let (name, typical_name, report) =
        (&config.nodes[*rank].name, &config.nodes[typical_node.0].name, &diagnosis.report);
    let description = format!(
        "version {}, {} kernels, {} threads on {} cores",
        report.version, report.kernels, report.thread_count, diagnosis.core_count
    );
    if report.version != typical_node.1.report.version {
        findings.add_warning(
            name,
            description,
            &format!("install version {}, as on {typical_name}", typical_node.1.report.version),
        );
    } else if report.thread_count > diagnosis.core_count {
        findings.add_warning(name, description, "lower threads in the cluster file");
    } else {
        findings.add_success(name, description);
    }
    check_certificate_expiry(config, *rank, diagnosis.api_certificate_expiry_unix_s, findings);
    if let Some(mismatch) = describe_file_mismatch(
        (name, &diagnosis.membership_entries),
        ("this machine", &config.list_membership_entries()),
    ) {
        findings.add_failure(name, mismatch, "copy the current cluster file to both machines, and restart their nodes");
    }
    match describe_identity_mismatch((name, &report.identity), (typical_name, &typical_node.1.report.identity)) {
        Some(mismatch) => findings.add_failure(
            name,
            mismatch,
            &format!("copy the model, the cluster file and the binary from {typical_name}, and restart {name}"),
        ),
        None if report.identity.is_empty() => {
            findings.add_warning(name, "the model is not yet hashed", "run this check again when the node has loaded")
        }
        None => findings.add_success(
            name,
            report.identity.iter().map(|(key, value)| format!("{key} {value}")).collect::<Vec<_>>().join(", "),
        ),
    }
    if let Some(problem) = &report.standby_problem {
        let fix =
            format!("copy the model to {name} again if it is damaged, or else free memory there, and restart {name}");
        findings.add_failure(name, format_args!("cannot load the standby copies: {problem}"), &fix);
    }
    let unused_kv = report.statistics.as_ref().map_or(0, |statistics| {
        statistics.kv_page_count.saturating_sub(statistics.used_page_count) * statistics.kv_page_byte_count
    });
    let (available, unused_kv) = (ByteSize(diagnosis.available_memory_byte_count), ByteSize(unused_kv as u64));
    let description = format!("{available} of memory is available, and the KV cache may grow by {unused_kv}");
    if available >= unused_kv {
        findings.add_success(name, description);
    } else {
        findings.add_warning(name, description, "stop other programs, or lower kv_memory in the cluster file");
    }
    check_disk(name, &diagnosis.available_disk_byte_count, findings);
}

fn check_cables(
    config: &ClusterConfig,
    rank: usize,
    diagnosis: &Diagnosis,
    arguments: &DoctorArguments,
    findings: &mut Findings,
) {
    // A node with another cluster file has already failed, and its peer ranks have another meaning.
    if diagnosis.membership_entries != config.list_membership_entries() {
        return;
    }
    for (peer_rank, result) in &diagnosis.probes {
        let Some((own_end, peer_end)) = config.find_cable(rank, *peer_rank) else { continue };
        let subject = format!(
            "cable {} ({}) to {} ({})",
            peer_end.node,
            peer_end.address.ip(),
            own_end.node,
            own_end.address.ip()
        );
        match result {
            Ok(measurement) => {
                let description =
                    format!("round trip {:.0} us, {:.1} Gbps", measurement.round_trip_us, measurement.bandwidth_gbps);
                if measurement.round_trip_us <= arguments.max_round_trip_us
                    && measurement.bandwidth_gbps >= arguments.min_gbps
                {
                    findings.add_success(&subject, description);
                } else {
                    let fix = match own_end.address.ip() == config.nodes[rank].control.ip() {
                        true => {
                            "tensors share the office network; a faster switch or direct cables would raise the rate"
                        }
                        false => "check the link speed, the MTU and the interrupt coalescing of both ports",
                    };
                    findings.add_warning(&subject, description, fix);
                }
            }
            Err(failure) if failure.has_stalled => findings.add_failure(
                &subject,
                format!("small packets arrive, but larger ones do not: {}", failure.message),
                "give both ports the same MTU, and any switch between them at least that MTU",
            ),
            Err(failure) => findings.add_failure(
                &subject,
                &failure.message,
                "check that the cable joins these two ports, their addresses, and the firewall",
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn warnings_beyond_the_third_with_one_fix_are_summarized() {
        let mut findings = Findings::default();
        (0..3).for_each(|index| findings.add_warning(&format!("ws{index}"), "old", "upgrade"));
        (0..5).for_each(|index| {
            findings.add_warning(&format!("cable a (10.0.0.1) to b{index} (10.0.0.2)"), "slow", "reseat")
        });
        let expected = "warn  2 more with the same fix: cable a to b3, cable a to b4\n      fix: reseat\n";
        assert_eq!((findings.summarize_warnings().as_str(), findings.warning_count), (expected, 8));
    }
}
