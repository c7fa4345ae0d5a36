//! `caldera up`: a supervised group on this machine.

use std::io::Write;
use std::num::NonZeroU8;
use std::path::PathBuf;

use anyhow::Result;
use caldera_server::ServerOptions;
use clap::Args;

use crate::group::{GroupArguments, LocalGroup, SupervisorOptions};
use crate::logging::LogArguments;
use crate::runtime::{block_on, watch_termination};

#[derive(Args)]
pub struct UpArguments {
    /// Node i serves HTTP on 127.0.0.1 at this port + i. With 0, the system chooses free ports, which DIR/cluster.toml lists
    #[arg(long, default_value_t = 8080)]
    port: u16,
    /// Node i keeps its data in DIR/node-i
    #[arg(long, value_name = "DIR", default_value = "caldera-data")]
    data_dir: PathBuf,
    /// Do not restart a node that exits
    #[arg(long)]
    no_restart: bool,
    /// The host name of a reverse proxy, which makes API keys mandatory. Repeat it for each name
    #[arg(long = "allowed-host", value_name = "HOST")]
    allowed_hosts: Vec<String>,
    /// The model's name in the API [default: the repository of an hf: model, or else the model's own name]
    #[arg(long, value_name = "NAME")]
    served_model_name: Option<String>,
    /// Groups of --ranks nodes behind one API. A request continues in another group if its own stops
    #[arg(long, value_name = "N", default_value = "1")]
    groups: NonZeroU8,
    #[command(flatten)]
    group: GroupArguments,
}

pub fn run(mut arguments: UpArguments, logging: &LogArguments) -> Result<()> {
    arguments.group.group_count = Some(arguments.groups);
    let mut prepared =
        arguments.group.prepare_group(&arguments.data_dir, Some(arguments.port).filter(|&port| port != 0))?;
    let repository =
        arguments.group.compute.model.as_deref().and_then(|model| model.strip_prefix("hf:")?.split([':', '@']).next());
    let model_name =
        arguments.served_model_name.as_deref().or(repository).map(|name| ("model_name".into(), name.into()));
    let hosts = Some(arguments.allowed_hosts)
        .filter(|hosts| !hosts.is_empty())
        .map(|hosts| ("allowed_hosts".into(), hosts.into()));
    if model_name.is_some() || hosts.is_some() {
        let config = &mut prepared.cluster.config;
        config.api.extend(model_name.into_iter().chain(hosts));
        ServerOptions::from_config(config, 0)?;
        config.save(&config.directory)?;
    }
    let options = SupervisorOptions {
        restarts_nodes: !arguments.no_restart,
        logging: Some(logging.clone()),
        migrated_cores: prepared.migrated_cores,
    };
    block_on(async {
        let termination = watch_termination()?;
        let group = LocalGroup::start(prepared.cluster, options)?;
        let serve = async {
            group.wait_until_serving().await?;
            let (name, url) = (prepared.checkpoint.get_name(), group.get_url(0));
            let line = format!("{name} is serving at {url} on {}", prepared.description);
            // A full pipe must not keep this task from handling a signal.
            tokio::task::spawn_blocking(move || writeln!(std::io::stdout(), "{line}"));
            Err(group.wait_for_failure().await)
        };
        let outcome = termination.run_until_cancelled(serve).await;
        group.stop().await;
        // Ctrl-C also reaches the nodes, and their exit is then not a failure.
        outcome.filter(|_| !termination.is_cancelled()).unwrap_or(Ok(()))
    })
}
