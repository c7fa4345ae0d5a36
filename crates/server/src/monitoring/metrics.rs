//! Prometheus metrics. Each node reports its own HTTP traffic and its view of the nodes and cables. Only the leader
//! reports the scheduler, so that a sum over all nodes is right.

use std::sync::atomic::AtomicU64;

use caldera_cluster::{
    ClusterStatus, GroupState, GroupStatus, LinkState, LinkStatus, NodeState, NodeStatus, StoreStatus,
};
use caldera_engine::{RankStatistics, SchedulerStatistics};
pub use prometheus_client::encoding::prometheus_text::CONTENT_TYPE;
use prometheus_client::encoding::prometheus_text::encode;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::http::routes::ServerState;

const DURATION_BUCKETS_S: [f64; 15] =
    [0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0, 30.0, 60.0, 120.0, 300.0, 900.0, 1800.0, 3600.0];

/// No value comes from a client. The library does not escape values; node names need no escaping.
type Labels = Vec<(&'static str, String)>;

pub struct HttpMetrics {
    responses: Family<Labels, Counter>,
    stream_errors: Family<Labels, Counter>,
    pub open_streams: Gauge,
    pub first_token_seconds: Histogram,
    pub token_gap_seconds: Histogram,
    ended_requests: Family<Labels, Counter>,
    pub request_seconds: Histogram,
    pub queue_seconds: Histogram,
    pub prompt_tokens: Histogram,
    pub output_tokens: Histogram,
}

impl Default for HttpMetrics {
    fn default() -> Self {
        Self {
            responses: Family::default(),
            stream_errors: Family::default(),
            open_streams: Gauge::default(),
            first_token_seconds: Histogram::new(DURATION_BUCKETS_S),
            ended_requests: Family::default(),
            request_seconds: Histogram::new(DURATION_BUCKETS_S),
            queue_seconds: Histogram::new(DURATION_BUCKETS_S),
            prompt_tokens: Histogram::new(exponential_buckets(16.0, 2.0, 14)),
            output_tokens: Histogram::new(exponential_buckets(4.0, 2.0, 14)),
            // 0.04 s is 25 tokens/s.
            token_gap_seconds: Histogram::new([
                0.005, 0.01, 0.02, 0.03, 0.04, 0.05, 0.1, 0.25, 0.5, 1.0, 2.0, 5.0, 30.0,
            ]),
        }
    }
}

impl HttpMetrics {
    pub fn count_response(&self, route: &str, status: u16) {
        self.responses.get_or_create(&vec![("route", route.into()), ("status", status.to_string())]).inc();
    }

    pub fn count_stream_error(&self, code: &'static str) {
        self.stream_errors.get_or_create(&vec![("code", code.into())]).inc();
    }

    /// `outcome` is a finish reason, an error code or `client_closed`.
    pub fn count_ended_request(&self, outcome: &'static str) {
        self.ended_requests.get_or_create(&vec![("outcome", outcome.into())]).inc();
    }

    fn create_registry(&self) -> Registry {
        let mut registry = Registry::with_prefix("caldera");
        for (name, help, counters) in [
            ("http_responses", "HTTP responses of this node", &self.responses),
            ("stream_errors", "Acknowledged requests whose response ended with an error", &self.stream_errors),
            (
                "ended_requests",
                "Requests that this node accepted, by the end of their first call",
                &self.ended_requests,
            ),
        ] {
            registry.register(name, help, counters.clone());
        }
        for (name, help, histogram) in [
            ("first_token_seconds", "Time from acknowledgement to token 0", &self.first_token_seconds),
            ("token_gap_seconds", "Time between two tokens of one response", &self.token_gap_seconds),
            ("request_seconds", "Time from the arrival of a request to its end", &self.request_seconds),
            ("queue_seconds", "Time from acknowledgement to the start of prefill", &self.queue_seconds),
            ("request_prompt_tokens", "Prompt tokens of a request", &self.prompt_tokens),
            ("request_output_tokens", "Output tokens of a request", &self.output_tokens),
        ] {
            registry.register(name, help, histogram.clone());
        }
        registry.register("open_streams", "Requests in progress that this node delivers", self.open_streams.clone());
        registry
    }
}

pub fn encode_metrics(state: &ServerState) -> String {
    let (status, mut registry) = (state.group.get_status(), SnapshotRegistry(state.metrics.create_registry()));
    registry.add_gauge("start_time_seconds", "The Unix time at which this process started", state.start_unix_s as f64);
    registry.add_group(&status);
    registry.add_nodes(&status);
    registry.add_links(&status.links);
    status.store.iter().for_each(|store| registry.add_store(store, &status.groups));
    if let (Ok(services), Ok(model_name)) = (state.get_services(), state.get_model_name()) {
        let labels = vec![
            ("model", model_name.replace(['"', '\\', '\n'], "_")),
            ("weight_type", services.weight_type.clone()),
            ("system_fingerprint", services.system_fingerprint.clone()),
            ("version", env!("CARGO_PKG_VERSION").into()),
        ];
        registry.add_gauges("model_info", "Always 1", [(labels, Some(1.0))].into_iter());
    }
    let is_leader = status
        .leader_rank
        .and_then(|rank| status.nodes.get(rank))
        .is_some_and(|node| node.name == status.reporting_node);
    match &status.scheduler {
        // No scheduler runs during an outage, and every open request waits.
        _ if status.state == GroupState::Forming => registry.add_queue_length(state.metrics.open_streams.get() as f64),
        Some(scheduler) if is_leader => registry.add_scheduler(scheduler),
        _ => {}
    }
    let mut text = String::new();
    encode(&mut text, &registry.0).expect("writing to a string cannot fail");
    text
}

/// Holds the values of one `ClusterStatus`.
struct SnapshotRegistry(Registry);

impl SnapshotRegistry {
    fn add_gauge(&mut self, name: &str, help: &str, value: f64) {
        let gauge = Gauge::<f64, AtomicU64>::default();
        gauge.set(value);
        self.0.register(name, help, gauge);
    }

    fn add_counter(&mut self, name: &str, help: &str, value: u64) {
        let counter: Counter = Counter::default();
        counter.inc_by(value);
        self.0.register(name, help, counter);
    }

    fn add_gauges(&mut self, name: &str, help: &str, samples: impl Iterator<Item = (Labels, Option<f64>)>) {
        let family = Family::<Labels, Gauge<f64, AtomicU64>>::default();
        for (labels, value) in samples.filter_map(|(labels, value)| Some((labels, value?))) {
            family.get_or_create(&labels).set(value);
        }
        self.0.register(name, help, family);
    }

    fn add_group(&mut self, status: &ClusterStatus) {
        let is_serving = matches!(status.state, GroupState::Serving | GroupState::Reduced);
        self.add_gauge("group_serving", "1 while this node accepts new requests", is_serving.into());
        let samples = ["serving", "reduced", "forming", "draining", "disk_full"]
            .map(|name| (vec![("state", name.to_owned())], Some((name == status.state.get_name()).into())));
        self.add_gauges("group_state", "1 for the state of the group, as this node sees it", samples.into_iter());
        self.add_gauge("max_missing_nodes", "The setting of that name", status.max_missing_nodes as f64);
        self.add_counter("ended_epochs", "Epochs that ended in the life of this process", status.ended_epoch_count);
        self.add_counter(
            "failed_epochs",
            "Those that no handover, readmission or apply ended",
            status.failed_epoch_count,
        );
    }

    fn add_store(&mut self, store: &StoreStatus, groups: &[GroupStatus]) {
        let mut add = |name, help, get_value: fn(&GroupStatus) -> bool| {
            let samples =
                groups.iter().map(|group| (vec![("group", group.name.clone())], Some(get_value(group).into())));
            self.add_gauges(name, help, samples);
        };
        add("group_computing", "1 if the group has a session with the store's leader", |group| group.is_computing);
        add("group_draining", "1 if the group computes only what no other can", |group| group.is_draining);
        let is_member = |name| Some((!store.absent_nodes.contains(name)).into());
        let samples = store.nodes.iter().map(|name| (vec![("node", name.clone())], is_member(name)));
        self.add_gauges("store_member", "1 if the node is in the store's epoch", samples);
        self.add_gauge("store_serving", "1 while this node reaches the store's leader", store.leader.is_some().into());
        self.add_gauge("store_draining", "1 while `caldera drain` refuses new requests", store.is_draining.into());
    }

    fn add_nodes(&mut self, status: &ClusterStatus) {
        let get_labels = |node: &NodeStatus| vec![("node", node.name.clone()), ("rank", node.rank.to_string())];
        let state_samples = status.nodes.iter().flat_map(|node| {
            NodeState::ALL.map(|state| {
                let labels = [get_labels(node), vec![("state", state.get_name().to_owned())]].concat();
                (labels, Some((state == node.state).into()))
            })
        });
        self.add_gauges("node_state", "1 for the state of the node, as this node sees it", state_samples);
        let mut add = |name, help, get_value: &dyn Fn(&NodeStatus) -> Option<f64>| {
            self.add_gauges(name, help, status.nodes.iter().map(|node| (get_labels(node), get_value(node))));
        };
        let get_size =
            |node: &NodeStatus, get: fn(&RankStatistics) -> usize| Some(get(node.statistics.as_ref()?) as f64);
        add("node_connected", "0 if the node is missing or refused", &|node| {
            Some((!matches!(node.state, NodeState::Missing | NodeState::Refused)).into())
        });
        add("node_duplicate", "1 if the node serves, and another process with its name is refused", &|node| {
            Some((node.state == NodeState::Serving && node.problem.is_some()).into())
        });
        add("node_disk_full", "1 if the node's data volume is too full for new requests", &|node| {
            Some(node.is_disk_nearly_full.into())
        });
        add("node_serving", "1 if the node is in a serving group", &|node| {
            Some((node.state == NodeState::Serving).into())
        });
        add("node_excluded", "1 if the group serves without the node", &|node| {
            Some(status.excluded_ranks.contains(&node.rank).into())
        });
        add("node_excluded_from_steps", "1 if the node is a member, but stalls or is silent", &|node| {
            Some((status.scheduler.as_ref()?.excluded_node == Some(node.rank)).into())
        });
        add("node_leader", "1 if the node leads the group", &|node| {
            Some((status.leader_rank == Some(node.rank)).into())
        });
        add("node_covered", "1 if the other nodes could serve without this one now", &|node| {
            Some(status.covered_ranks.contains(&node.rank).into())
        });
        add("node_straggler", "1 if the node computes much longer than the median", &|node| {
            Some((status.straggler_rank == Some(node.rank)).into())
        });
        add("node_round_trip_seconds", "Of heartbeats on the control network, from this node", &|node| {
            Some(node.control_round_trip_us? / 1e6)
        });
        add("step_compute_seconds", "Recent compute time per step", &|node| Some(node.compute_ms_per_step? / 1e3));
        add("step_wait_seconds", "Recent time in collectives per step", &|node| Some(node.wait_ms_per_step? / 1e3));
        add("standby_bytes", "Memory of the standby copies that are loaded", &|node| {
            get_size(node, |rank| rank.standby.loaded_byte_count)
        });
        add("slice_required_bytes", "Slices of the model that the node must have on disk", &|node| {
            Some(node.slices.as_ref()?.required_byte_count as f64)
        });
        add("slice_stored_bytes", "Those of them that it has", &|node| {
            Some(node.slices.as_ref()?.stored_byte_count as f64)
        });
        add("slices_damaged", "Slices that the node's process has found damaged on disk", &|node| {
            Some(node.slices.as_ref()?.damaged_slice_count as f64)
        });
        add("weight_bytes", "Weight memory", &|node| get_size(node, |rank| rank.weight_byte_count));
        add("kv_capacity_bytes", "KV memory", &|node| {
            get_size(node, |rank| rank.kv_page_count * rank.kv_page_byte_count)
        });
        add("kv_used_bytes", "KV memory that holds data, including evictable pages", &|node| {
            get_size(node, |rank| rank.used_page_count * rank.kv_page_byte_count)
        });
        add("kv_disk_bytes", "KV pages on disk", &|node| get_size(node, |rank| rank.disk.byte_count as usize));
        add("kv_disk_read_files", "KV files read since the node started", &|node| {
            get_size(node, |rank| rank.disk.read_page_total as usize)
        });
        add("kv_disk_damaged_files", "KV files found damaged or missing since the node started", &|node| {
            get_size(node, |rank| rank.disk.damaged_page_total as usize)
        });
        add("memory_errors", "Memory errors found since the node started", &|node| {
            get_size(node, |rank| rank.memory.error_total as usize)
        });
        add(
            "sum_mismatches",
            "Steps whose sums or messages failed their checksum since the node started, through any node",
            &|node| get_size(node, |rank| rank.memory.sum_mismatch_total as usize),
        );
        add("memory_faulty", "1 if the node has stopped computing because of memory errors", &|node| {
            get_size(node, |rank| rank.memory.fault.is_some().into())
        });
    }

    fn add_links(&mut self, links: &[LinkStatus]) {
        let get_labels = |link: &LinkStatus| vec![("a", link.nodes[0].clone()), ("b", link.nodes[1].clone())];
        let mut add = |name, help, get_value: fn(&LinkStatus) -> Option<f64>| {
            self.add_gauges(name, help, links.iter().map(|link| (get_labels(link), get_value(link))));
        };
        add(
            "link_slow",
            "1 if the cable is much slower than the others, or has over 10 ms of delay or under 10 Mbit/s",
            |link| Some(link.is_slow().into()),
        );
        add("link_up", "1 if the cable is connected", |link| Some((link.state == LinkState::Up).into()));
        add("link_disabled", "1 if the group routes around the cable", |link| Some(link.is_disabled.into()));
        add("link_latency_seconds", "One-way latency at formation", |link| Some(link.latency_us? / 1e6));
        add("link_round_trip_seconds", "Round-trip time of heartbeats", |link| Some(link.round_trip_us? / 1e6));
    }

    fn add_queue_length(&mut self, request_count: f64) {
        self.add_gauge(
            "queued_requests",
            "Requests that wait for admission, or for the end of an outage",
            request_count,
        );
    }

    fn add_scheduler(&mut self, scheduler: &SchedulerStatistics) {
        self.add_gauge("running_sessions", "Requests in prefill or decode", scheduler.sessions.len() as f64);
        self.add_queue_length(scheduler.queued_count as f64);
        let usage_ratio = scheduler.reserved_page_count as f64 / scheduler.kv_page_count.max(1) as f64;
        self.add_gauge("kv_usage_ratio", "Fraction of the KV pages that running requests have reserved", usage_ratio);
        self.add_gauge("kv_pages", "KV pages, as the minimum over all ranks", scheduler.kv_page_count as f64);
        self.add_gauge("kv_reserved_pages", "KV pages of running requests", scheduler.reserved_page_count as f64);
        self.add_counter(
            "step_exclusions",
            "Times that the steps began to do without a stalling member",
            scheduler.exclusion_total,
        );
        self.add_counter(
            "abandoned_steps",
            "Steps that were planned again without a silent member",
            scheduler.abandoned_step_total,
        );
        self.add_counter("subgroup_steps", "Steps that ran as two subgroups", scheduler.subgroup_step_total);
        self.add_gauge(
            "kv_incomplete_pages",
            "Pages that a member lacks, until they are copied to it",
            scheduler.incomplete_page_count as f64,
        );
        self.add_gauge(
            "kv_cached_pages",
            "KV pages that only the prefix cache holds",
            scheduler.cached_page_count as f64,
        );
        let rates = scheduler.sessions.iter().map(|session| session.tokens_per_s).filter(|&rate| rate > 0.0);
        if let Some(rate) = rates.min_by(f64::total_cmp) {
            self.add_gauge("slowest_session_tokens_per_second", "Rate of the slowest session in decode", rate);
        }
        self.add_counter("generated_tokens", "Tokens generated by the group", scheduler.generated_token_total);
        self.add_counter("prefill_tokens", "Tokens computed in prefill", scheduler.prefill_token_total);
        self.add_counter("encoded_image_tiles", "Image tiles that passed the encoder", scheduler.encoded_tile_total);
        self.add_counter("cached_tokens", "Prompt tokens taken from the prefix cache", scheduler.cached_token_total);
        self.add_counter("drafted_tokens", "Tokens proposed by speculation", scheduler.drafted_token_total);
        self.add_counter(
            "accepted_draft_tokens",
            "Proposed tokens that were right",
            scheduler.accepted_draft_token_total,
        );
        self.add_counter(
            "session_steps",
            "Steps that gave a request tokens, for each such request",
            scheduler.session_step_total,
        );
        let draft_seconds = Counter::<f64, AtomicU64>::default();
        draft_seconds.inc_by(scheduler.draft_ns_total as f64 / 1e9);
        self.0.register("draft_seconds", "Time by which draft models lengthened steps", draft_seconds);
        for (name, help, totals) in [
            (
                "drafted_tokens_by_depth",
                "Proposed tokens, by their position in a step's chain",
                scheduler.drafted_totals_by_depth,
            ),
            (
                "accepted_draft_tokens_by_depth",
                "Proposed tokens that were right, by that position",
                scheduler.accepted_totals_by_depth,
            ),
        ] {
            let family = Family::<Labels, Counter>::default();
            for (depth, total) in (1..).zip(totals) {
                family.get_or_create(&vec![("depth", format!("{depth}"))]).inc_by(total);
            }
            self.0.register(name, help, family);
        }
        self.add_counter("copied_kv_pages", "KV pages copied from a replica", scheduler.copied_page_total);
        self.add_counter("preemptions", "Requests that were paused for lack of KV memory", scheduler.preemption_total);
    }
}
