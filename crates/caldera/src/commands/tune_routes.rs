//! `caldera tune-routes`: sets `rto_min` on the routes to a node's peers, for kernels without `TCP_RTO_MIN_US`.
//!
//! The systemd unit runs it as root before the node. See journal/bugs/packet-loss-ends-epochs.md.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use caldera_cluster::ClusterConfig;
use clap::Args;

/// From this Linux version on, a node sets the timeout on its own sockets.
const SOCKET_OPTION_VERSION: [u32; 2] = [6, 15];

#[derive(Args)]
pub struct TuneRoutesArguments {
    /// The cluster file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// This node's name in the cluster file
    #[arg(long)]
    name: String,
    /// Change the routes even on Linux 6.15 or later
    #[arg(long)]
    force: bool,
}

pub fn run(arguments: &TuneRoutesArguments) -> Result<()> {
    let release = std::fs::read_to_string("/proc/sys/kernel/osrelease").context("this command needs Linux")?;
    if !arguments.force
        && release.split(['.', '-']).map_while(|number| number.parse::<u32>().ok()).ge(SOCKET_OPTION_VERSION)
    {
        return Ok(());
    }
    let config = ClusterConfig::load(&arguments.config)?;
    let rank = config.get_rank(&arguments.name)?;
    let list_addresses = |peer_rank: usize| {
        let (peer, cable) = (&config.nodes[peer_rank], config.find_cable(rank, peer_rank));
        cable
            .map(|(_, end)| end.dial.unwrap_or(end.address))
            .into_iter()
            .chain([peer.control_dial.unwrap_or(peer.control)])
    };
    let addresses = (0..config.nodes.len()).filter(|&peer_rank| peer_rank != rank).flat_map(list_addresses);
    let ips: BTreeSet<_> = addresses.map(|address| address.ip()).filter(|ip| !ip.is_loopback()).collect();
    let errors = Vec::from_iter(ips.into_iter().filter_map(|ip| Some(format!("{ip}: {:#}", tune_route(ip).err()?))));
    ensure!(errors.is_empty(), "cannot set rto_min on the route to {}", errors.join("; "));
    Ok(())
}

/// Changes only a directly connected route, since one through a gateway also carries traffic with long round trips.
fn tune_route(ip: IpAddr) -> Result<()> {
    let route = run_ip(["-oneline", "route", "get", "fibmatch", &ip.to_string()])?;
    ensure!(!route.contains(" via "), "it has a gateway");
    if route.contains(" rto_min ") {
        return Ok(());
    }
    let attributes = route.split_whitespace().filter(|&word| word != "linkdown");
    run_ip(["route", "change"].into_iter().chain(attributes).chain(["rto_min", "50ms"])).map(drop)
}

fn run_ip<'a>(arguments: impl IntoIterator<Item = &'a str>) -> Result<String> {
    let output = Command::new("ip").args(arguments).output().context("cannot run ip")?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(String::from_utf8(output.stdout)?)
}
