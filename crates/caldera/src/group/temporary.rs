//! A group that exists for one job.

use anyhow::{Context, Result, anyhow};
use caldera_checkpoint::Checkpoint;

use super::{GroupArguments, LocalGroup, SupervisorOptions};
use crate::runtime::{block_on, exit_on_termination, watch_termination};

impl LocalGroup {
    /// Starts a group on free ports in a temporary directory, runs `job` with the group, its model and its description,
    /// and removes the group. The returned model stays readable, because its files are open.
    pub fn run_temporary<T>(
        arguments: &GroupArguments,
        job: impl AsyncFnOnce(&LocalGroup, &Checkpoint, &str) -> Result<T>,
    ) -> Result<(Checkpoint, T)> {
        let directory = tempfile::Builder::new().prefix("caldera-").tempdir().context("cannot create a directory")?;
        let prepared = arguments.prepare_group(directory.path(), None)?;
        let output = block_on(async {
            let termination = watch_termination()?;
            let group = Self::start(
                prepared.cluster,
                SupervisorOptions { restarts_nodes: true, logging: None, migrated_cores: prepared.migrated_cores },
            )?;
            let run_job = async {
                group.wait_until_serving().await?;
                job(&group, &prepared.checkpoint, &prepared.description).await
            };
            let outcome = termination.run_until_cancelled(run_job).await;
            group.stop().await;
            outcome.unwrap_or_else(|| Err(anyhow!("interrupted by a signal")))
        })?;
        exit_on_termination();
        Ok((prepared.checkpoint, output))
    }
}
