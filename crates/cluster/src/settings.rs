//! The `[settings]` table of the cluster file, which each node can override in `[node.settings]`.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

pub use bytesize::ByteSize;
use caldera_requests::RequestOptions;
use caldera_system::WaitPolicy;
use caldera_text::{SamplingDefaults, TemplateClock};
use serde::{Deserialize, Serialize};

const MAX_WORK_SHARE: usize = 1000;
const MAX_THREAD_STALL_PERCENT: f64 = 90.0;

/// Settings of earlier versions that no longer have an effect. A file that has one still opens, with a warning.
pub(crate) const REMOVED_SETTINGS: &[&str] = &["lanes"];

/// Writes a byte count if the text form, which has one decimal, would change the size.
fn serialize_exact_size<S: serde::Serializer>(size: &Option<ByteSize>, serializer: S) -> Result<S::Ok, S::Error> {
    match size {
        Some(size) if size.to_string().parse() != Ok(*size) => serializer.serialize_some(&size.0),
        _ => size.serialize(serializer),
    }
}

/// Whether a step may run as two subgroups.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "toml::Value", into = "toml::Value")]
pub enum SubgroupCount {
    /// Where the group can form them and they measure faster.
    Auto,
    One,
    /// In every step that can be divided.
    Two,
}

impl std::str::FromStr for SubgroupCount {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match &*text.trim().to_ascii_lowercase() {
            "auto" => Ok(Self::Auto),
            "1" => Ok(Self::One),
            "2" => Ok(Self::Two),
            _ => Err(format!("subgroups is {text}; set it to \"auto\", 1 or 2")),
        }
    }
}

impl TryFrom<toml::Value> for SubgroupCount {
    type Error = String;

    fn try_from(value: toml::Value) -> Result<Self, String> {
        value.as_str().map_or_else(|| value.to_string(), str::to_owned).parse()
    }
}

impl From<SubgroupCount> for toml::Value {
    fn from(count: SubgroupCount) -> Self {
        match count {
            SubgroupCount::Auto => "auto".into(),
            SubgroupCount::One => 1.into(),
            SubgroupCount::Two => 2.into(),
        }
    }
}

macro_rules! define_settings {
    ($($(#[$documentation:meta])* $name:ident: $type:ty,)*) => {
        /// Relative paths are relative to the directory of the cluster file. `None` selects the default.
        #[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
        #[serde(deny_unknown_fields)]
        pub struct Settings {
            $($(#[$documentation])* pub $name: Option<$type>,)*
        }

        impl Settings {
            /// Returns these settings, with each absent one taken from `defaults`.
            pub fn merge_defaults(&self, defaults: &Settings) -> Settings {
                let (own, defaults) = (self.clone(), defaults.clone());
                Settings { $($name: own.$name.or(defaults.$name),)* }
            }
        }
    };
}

define_settings! {
    /// A GGUF file or a safetensors directory. Required.
    model: PathBuf,
    /// The expected SHA-256 of each of the model's files, by file name. Default: no check.
    model_sha256: BTreeMap<String, String>,
    /// The hash of the model's files that a refusal of changed files names. Default: that with which `model` first served.
    model_version: String,
    /// The weight type to which a safetensors model is quantized at load.
    quantize: String,
    /// A file that replaces the model's chat template.
    chat_template: PathBuf,
    /// The IANA time zone of the date that a chat template prints. Equal on all nodes. Default: UTC.
    time_zone: String,
    /// A fixed date for chat templates, such as `2027-01-31`. Equal on all nodes. Default: the current one.
    template_date: String,
    /// Values for the sampling parameters that a request omits. Each replaces the model's. Equal on all nodes.
    sampling: SamplingDefaults,
    /// Holds the request store and the lock. Default: the node's name.
    data_directory: PathBuf,
    /// Holds the model hash and the packed weights, in a subdirectory for each node. Default: `cache` in `data_directory`.
    cache_directory: PathBuf,
    /// Default: `certificates`.
    certificate_directory: PathBuf,
    /// Compute threads. Default: the available cores, less those reserved for the API.
    threads: usize,
    /// Compute thread `i` is pinned to `cores[i]`. Default: by the machine's topology, if no other node is likely to share it.
    cores: Vec<usize>,
    /// Once the model is loaded, all threads that are not pinned run only on these cores. Default: on any core.
    service_cores: Vec<usize>,
    /// The relative speed of the node, which sets its part of the MLP slices and of the attention. Default: 1.
    work_share: usize,
    /// Default: `spin` if there are more cores than `threads`.
    wait: WaitPolicy,
    /// `portable`, `avx2`, `avx512` or `neon`. Default: the fastest that the CPU supports.
    kernels: String,
    /// `standard` or `high`, equal on all nodes. Default: `high` if most weights have at least 8 bits.
    precision: String,
    /// Must be equal on all nodes. Default: `k12v8` with standard precision, `k16v16` with high precision.
    kv_type: String,
    /// Default: a share of what the weights leave of `memory_limit`.
    #[serde(default, serialize_with = "serialize_exact_size")]
    kv_memory: ByteSize,
    /// The most disk space for KV pages, in `data_directory`. 0 disables them. Default: a quarter of that file system.
    #[serde(default, serialize_with = "serialize_exact_size")]
    kv_disk: ByteSize,
    /// The memory that this node may use. Default: the memory that is available at start.
    #[serde(default, serialize_with = "serialize_exact_size")]
    memory_limit: ByteSize,
    /// Emulated one-way latency of each cable.
    link_latency_us: f64,
    /// The mean of a further, heavy-tailed delay of each frame.
    link_jitter_us: f64,
    /// Emulated bandwidth of each cable.
    link_gbps: f64,
    /// The share of the time for which each compute thread is stalled on purpose, for benchmarks.
    thread_stall_percent: f64,
    /// Sessions of one owner that start without regard to `min_tokens_per_s`.
    peak_sessions: usize,
    /// The rate of each session that admission and prefill protect.
    min_tokens_per_s: f64,
    /// Requests that may wait for admission.
    queue_limit: usize,
    /// The largest prefill chunk, in tokens.
    max_prefill_tokens: usize,
    /// Speculative decoding, by prompt lookup and with a draft model or the model's MTP layer.
    speculation: bool,
    /// A small model with the same tokenizer, which proposes tokens. Default: the model's MTP layer, if it has one.
    draft_model: PathBuf,
    /// 1 lets the other nodes serve while one is down. Must be equal on all nodes. Default: 0, so that no request is
    /// acknowledged unless every node has saved it. See journal/reduced-groups.md.
    max_missing_nodes: usize,
    /// Copies of other nodes' weights, with which the group balances its load and can do without one node. Default: true
    /// with `max_missing_nodes = 1`, and otherwise if they leave enough KV memory. See journal/standby-copies.md.
    standby_copies: bool,
    /// Whether each half of the nodes may compute half of a step's requests. It needs standby copies, and a third copy of the
    /// weights. Must be equal on all nodes. Default: `auto`. See journal/subgroups.md.
    subgroups: SubgroupCount,
    /// Fixes how the leader runs steps, for benchmarks. Default: `auto`, which compares the ways on real steps.
    step_choices: String,
    /// Whether a step that waits for a paused node is planned again without it. It needs standby copies. Default: true.
    step_retry: bool,
    /// Time from the end of a request to its erasure. The group uses the longest value of its nodes, absent ones included.
    request_retention_s: u64,
    /// Time for which a stream stays open without a group.
    outage_grace_s: u64,
}

impl Settings {
    pub fn get_template_clock(&self) -> Result<TemplateClock, String> {
        TemplateClock::new(self.time_zone.as_deref(), self.template_date.as_deref())
    }

    pub fn get_request_retention(&self) -> Duration {
        self.request_retention_s.map_or(RequestOptions::default().retention, Duration::from_secs)
    }

    pub fn get_text_options(&self) -> Result<caldera_text::TextOptions, String> {
        Ok(caldera_text::TextOptions {
            chat_template_override: self.chat_template.clone(),
            sampling_overrides: self.sampling.unwrap_or_default(),
            clock: self.get_template_clock()?,
        })
    }

    /// Returns a message that names the first value that is out of range.
    pub(crate) fn validate_ranges(&self) -> Result<(), String> {
        self.sampling.unwrap_or_default().validate_ranges().map_err(|message| format!("sampling.{message}"))?;
        self.get_template_clock()?;
        let max_thread_count = caldera_system::MAX_THREAD_COUNT;
        if let Some(threads) = self.threads.filter(|threads| !(1..=max_thread_count).contains(threads)) {
            return Err(format!("threads is {threads}; set it to a value from 1 to {max_thread_count}"));
        }
        if let Some(work_share) = self.work_share.filter(|work_share| !(1..=MAX_WORK_SHARE).contains(work_share)) {
            return Err(format!("work_share is {work_share}; set it to a value from 1 to {MAX_WORK_SHARE}"));
        }
        if let Some(count) = self.max_missing_nodes.filter(|&count| count > 2) {
            return Err(format!("max_missing_nodes is {count}; set it to 0, 1 or 2"));
        }
        let bounded_values = [
            ("link_latency_us", self.link_latency_us, 100_000.0),
            ("link_jitter_us", self.link_jitter_us, 100_000.0),
            ("thread_stall_percent", self.thread_stall_percent, MAX_THREAD_STALL_PERCENT),
        ];
        for (name, value, max_value) in bounded_values {
            if let Some(value) = value.filter(|value| !(0.0..=max_value).contains(value)) {
                return Err(format!("{name} is {value}; set it to a value from 0 to {max_value}"));
            }
        }
        if let Some(rate) = self.min_tokens_per_s.filter(|rate| !(0.0..f64::INFINITY).contains(rate)) {
            return Err(format!("min_tokens_per_s is {rate}; set it to 0 or a positive value"));
        }
        let positive_values = [
            ("link_gbps", self.link_gbps),
            ("peak_sessions", self.peak_sessions.map(|count| count as f64)),
            ("queue_limit", self.queue_limit.map(|count| count as f64)),
            ("max_prefill_tokens", self.max_prefill_tokens.map(|count| count as f64)),
        ];
        for (name, value) in positive_values {
            if let Some(value) = value.filter(|value| !(value.is_finite() && *value > 0.0)) {
                return Err(format!("{name} is {value}; set it to a positive value"));
            }
        }
        Ok(())
    }
}
