//! Plans a node. A node without the model's files first gets the manifest from its peers, and afterwards its slices.

use std::sync::Arc;

use anyhow::Result;
use caldera_cluster::ClusterConfig;
use caldera_cluster::network::Membership;
use caldera_slices::SliceService;
use caldera_text::TextModel;
use tokio_util::sync::CancellationToken;

use crate::models::{ModelEntries, NodeModels, create_share};
use crate::observer::Observer;
use crate::plan::NodePlan;

/// The failure of a node that runs on slices, when its peers have another version of the model. Also that of a node that
/// has missed `caldera apply`, and cannot make the change while it runs.
#[derive(Debug, thiserror::Error)]
#[error("the model or the configuration has changed, so this node must restart")]
pub struct ModelReplaced;

/// The tokenizer is present if planning has built it.
type PlannedNode = (Arc<NodePlan>, Option<TextModel>);

pub struct NodePlanner {
    config: ClusterConfig,
    rank: usize,
    observer: Arc<Observer>,
    entries: ModelEntries,
    planned_node: Option<PlannedNode>,
}

impl NodePlanner {
    /// Plans at once if the node has the files of its models, so that it refuses bad settings before it listens.
    pub fn new(config: ClusterConfig, rank: usize, observer: Arc<Observer>) -> Result<Self> {
        let mut planner =
            Self { entries: ModelEntries::new(&config, rank)?, config, rank, observer, planned_node: None };
        planner.entries.complete_cached_models()?;
        // Hashing can take minutes, so it waits until the status can show its progress.
        let models = planner.entries.open_unverified_files();
        planner.planned_node =
            match models.and_then(|models| models.map(|models| planner.plan_node(models)).transpose()) {
                // The node uses its slices instead of those files.
                Err(_) if planner.entries.open_files()?.is_none() => None,
                result => result?,
            };
        Ok(planner)
    }

    /// The service cancels `replacement` when the node must fail with `ModelReplaced`.
    pub fn start_slice_service(
        &self,
        membership: &Arc<Membership>,
        replacement: CancellationToken,
    ) -> Arc<SliceService> {
        let (share, peers) = (create_share(&self.config, self.rank, None), membership.get_slice_peers());
        let service = Arc::new(SliceService::new(
            self.entries.list_options(),
            &share,
            peers,
            Arc::new(move || replacement.cancel()),
        ));
        service.spawn_callbacks();
        service.spawn_pinning();
        self.observer.set_slice_service(Arc::clone(&service));
        service
    }

    /// Blocks until the rank can load.
    pub fn wait_for_plan(mut self, service: &SliceService) -> Result<PlannedNode> {
        if let Some(planned_node) = self.planned_node.take()
            && self.entries.have_expected_versions(&planned_node.0.models)
        {
            return Ok(planned_node);
        }
        let planned_node = self.plan_node(self.entries.wait_for_models(service)?)?;
        service
            .store_share(&create_share(&self.config, self.rank, Some(&planned_node.0)), &|| false)
            .map(|()| planned_node)
    }

    fn plan_node(&self, models: NodeModels) -> Result<PlannedNode> {
        let (plan, text_model) = NodePlan::with_measurement(&self.config, self.rank, models)?;
        let plan = Arc::new(plan);
        tracing::info!("{}", plan.describe());
        if let Some(shortage) = plan.describe_memory_shortage() {
            tracing::warn!("{shortage}; raise memory_limit or lower kv_memory");
        }
        self.observer.set_plan(&plan);
        Ok((plan, text_model))
    }
}
