//! One module for each subcommand.

mod apply;
mod bench;
mod demo;
mod doctor;
mod drain;
mod failover;
mod generate_model;
mod init;
mod key_listing;
mod keys;
mod kv_quality;
mod logits;
mod node;
mod plan;
mod reference;
mod requests;
mod status;
mod store;
mod tokenize;
mod tune_routes;
mod up;
mod usage;

use anyhow::Result;
use clap::Subcommand;

use crate::logging::LogArguments;
use crate::runtime::block_on;

const COMPILATION_COMMAND: &str = "compile-grammar";

#[derive(Subcommand)]
pub enum Command {
    /// Stream 16 sessions from 8 ranks, kill a rank, and compare the output with the reference
    Demo(demo::DemoArguments),
    /// Start and supervise a group of nodes on this machine
    Up(Box<up::UpArguments>),
    /// Run one node of a cluster file
    Node(node::NodeArguments),
    /// Recompute recorded requests in one process, and fail on any difference
    Reference(reference::ReferenceArguments),
    /// Measure a workload or the collectives
    #[command(subcommand)]
    Bench(bench::BenchCommand),
    /// Predict memory, step time, first-token time, recovery time and the load that holds a token rate
    Plan(Box<plan::PlanArguments>),
    /// Create, list and revoke API keys
    Keys(keys::KeysArguments),
    /// List, cancel and delete saved requests by ID, owner or label. It shows no client text
    #[command(subcommand)]
    Requests(requests::RequestsCommand),
    /// Import the requests of a data directory that the group refuses
    #[command(subcommand)]
    Store(store::StoreCommand),
    /// Show the requests and tokens of each owner and day
    Usage(usage::UsageArguments),
    /// Write a cluster file and a bundle of certificates for each machine, and print the cabling list
    ///
    /// Without --node, it rebuilds the bundles from the cluster file in --output, which you may have edited.
    Init(init::InitArguments),
    /// Change the settings, nodes, addresses or certificates of a serving group
    ///
    /// It shows the change, and refuses an unsafe one. The nodes load new shares in the background, and streams continue.
    Apply(apply::ApplyArguments),
    /// Show the group, its nodes, its cables and the straggler. Exits with 1 unless a group serves and its disks have room
    Status(status::StatusArguments),
    /// Check every machine and cable: reachability, latency, bandwidth, versions, model hashes, memory and disk
    ///
    /// Other machines are checked through their running nodes, which may still be loading. Each cable is saturated for
    /// about 50 ms. Exits with 1 if a check fails.
    Doctor(doctor::DoctorArguments),
    /// Refuse new requests on every node, and wait until the running ones have ended
    ///
    /// The group drains until every member has restarted, or until `caldera drain --cancel`. With --node, the group
    /// keeps serving.
    Drain(drain::DrainArguments),
    /// Form a group without a node that is down. No process restarts, and the node rejoins by itself
    ///
    /// It refuses if too few of the other nodes' request stores are current.
    /// It holds until one of them restarts or the full group serves again.
    Failover(failover::FailoverArguments),
    /// Write a GGUF model with random weights
    GenerateModel(generate_model::GenerateModelArguments),
    /// Write the logits of token sequences, for comparison with other implementations
    Logits(logits::LogitsArguments),
    /// Measure the loss of each KV type on a model and a text. It loads one layer at a time
    KvQuality(kv_quality::KvQualityArguments),
    /// Print the token IDs of prompts and conversations
    Tokenize(tokenize::TokenizeArguments),
    /// Shorten the retransmission timeout of the routes to the peers, before Linux 6.15. It needs root
    #[command(hide = true)]
    TuneRoutes(tune_routes::TuneRoutesArguments),
    /// Compile one grammar for the parent process
    #[command(name = COMPILATION_COMMAND, hide = true)]
    CompileGrammar,
}

impl Command {
    pub fn run(self, logging: &LogArguments) -> Result<()> {
        caldera_grammar::isolate_compilations(COMPILATION_COMMAND);
        match self {
            Self::Demo(arguments) => demo::run(arguments),
            Self::Up(arguments) => up::run(*arguments, logging),
            Self::Node(arguments) => node::run(arguments),
            Self::Reference(arguments) => reference::run(arguments),
            Self::Bench(command) => command.run(),
            Self::Plan(arguments) => plan::run(&arguments),
            Self::Keys(arguments) => keys::run(arguments),
            Self::Requests(command) => block_on(requests::run(command)),
            Self::Store(command) => store::run(command),
            Self::Usage(arguments) => block_on(usage::run(arguments)),
            Self::Init(arguments) => init::run(arguments),
            Self::Apply(arguments) => block_on(apply::run(arguments)),
            Self::Status(arguments) => block_on(status::run(arguments)),
            Self::Doctor(arguments) => block_on(doctor::run(arguments)),
            Self::Drain(arguments) => block_on(drain::run(arguments)),
            Self::Failover(arguments) => block_on(failover::run(arguments)),
            Self::GenerateModel(arguments) => generate_model::run(arguments),
            Self::Logits(arguments) => logits::run(arguments),
            Self::KvQuality(arguments) => kv_quality::run(arguments),
            Self::Tokenize(arguments) => tokenize::run(arguments),
            Self::TuneRoutes(arguments) => tune_routes::run(&arguments),
            Self::CompileGrammar => Ok(caldera_grammar::serve_compilation()?),
        }
    }
}
