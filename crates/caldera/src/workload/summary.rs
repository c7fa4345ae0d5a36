//! The figures of one run.

use caldera_cluster::ClusterStatus;
use caldera_engine::{SchedulerStatistics, StepTimes};
use serde::Serialize;

use super::record::RequestRecord;

#[derive(Serialize)]
pub struct WorkloadSummary {
    pub workload: String,
    pub seed: u32,
    pub request_count: usize,
    pub error_count: usize,
    pub first_error: Option<String>,
    pub refusal_count: usize,
    /// The time that the documents took before the clock started.
    pub warmup_s: f64,
    pub warmup_tokens_per_s: Option<f64>,
    pub wall_s: f64,
    pub total_tokens_per_s: f64,
    pub ttft_p50_s: Option<f64>,
    pub ttft_p99_s: Option<f64>,
    pub ttft_max_s: Option<f64>,
    /// From the first batch request to the last batch token.
    pub batch_s: Option<f64>,
    pub gap_p50_ms: Option<f64>,
    pub gap_p99_ms: Option<f64>,
    pub gap_max_ms: Option<f64>,
    /// Only for a single request: its prompt tokens over its first-token time.
    pub prefill_tokens_per_s: Option<f64>,
    pub median_tokens_per_s: Option<f64>,
    /// A request's rate is measured from its first token to its last.
    pub slowest_tokens_per_s: Option<f64>,
    pub drafts: Option<DraftSummary>,
    pub ranks: Vec<RankStepTime>,
}

#[derive(Serialize)]
pub struct DraftSummary {
    /// Of one request in one step.
    tokens_per_step: f64,
    rows_per_step: f64,
    /// The time by which draft models lengthened all steps.
    drafter_s: f64,
}

impl DraftSummary {
    /// Returns `None` if no step ran between the two states, or if the leader changed.
    pub fn new(before: &ClusterStatus, after: &ClusterStatus) -> Option<Self> {
        let (before, after) = (before.scheduler.as_ref()?, after.scheduler.as_ref()?);
        let get_increase =
            |select: fn(&SchedulerStatistics) -> u64| Some(select(after).checked_sub(select(before))? as f64);
        let step_count = get_increase(|totals| totals.session_step_total).filter(|&count| count > 0.0)?;
        Some(Self {
            tokens_per_step: round_figure(1.0 + get_increase(|totals| totals.accepted_draft_token_total)? / step_count),
            rows_per_step: round_figure(1.0 + get_increase(|totals| totals.drafted_token_total)? / step_count),
            drafter_s: round_figure(get_increase(|totals| totals.draft_ns_total)? / 1e9),
        })
    }
}

/// Mean milliseconds per step on one rank.
#[derive(Serialize)]
pub struct RankStepTime {
    rank: usize,
    step_count: u64,
    norm_ms: f64,
    projection_ms: f64,
    attention_ms: f64,
    mlp_ms: f64,
    sampling_ms: f64,
    wait_ms: f64,
}

fn round_figure(value: f64) -> f64 {
    (value * 100.0).round() / 100.0
}

fn get_percentile(values: &[f64], fraction: f64) -> Option<f64> {
    let mut sorted = values.to_vec();
    sorted.sort_by(f64::total_cmp);
    let index = sorted.len().checked_sub(1)?.min((fraction * sorted.len() as f64) as usize);
    Some(round_figure(sorted[index]))
}

/// Returns the step times between two states, for each rank that ran throughout.
pub fn compute_step_times(before: &ClusterStatus, after: &ClusterStatus) -> Vec<RankStepTime> {
    let nodes = before.nodes.iter().zip(&after.nodes).filter(|(before, after)| before.pid == after.pid);
    let step_times = nodes.filter_map(|(before, node)| {
        let (before, after) = (before.statistics.clone().unwrap_or_default(), node.statistics.as_ref()?);
        let step_count = after.step_count.checked_sub(before.step_count).filter(|&count| count > 0)?;
        let get_mean_ms = |select: fn(&StepTimes) -> u64| {
            round_figure(select(&after.times).saturating_sub(select(&before.times)) as f64 / 1e6 / step_count as f64)
        };
        Some(RankStepTime {
            rank: node.rank,
            step_count,
            norm_ms: get_mean_ms(|times| times.norm_ns),
            projection_ms: get_mean_ms(|times| times.projection_ns),
            attention_ms: get_mean_ms(|times| times.attention_ns),
            mlp_ms: get_mean_ms(|times| times.mlp_ns),
            sampling_ms: get_mean_ms(|times| times.sampling_ns),
            wait_ms: get_mean_ms(|times| times.wait_ns),
        })
    });
    step_times.collect()
}

impl WorkloadSummary {
    pub fn new(workload: &super::Workload, records: &[RequestRecord], wall_s: f64) -> Self {
        let (batch, interactive): (Vec<_>, Vec<_>) =
            records.iter().partition(|record| record.body["service_tier"] == "flex");
        let batch_start_s = batch.iter().map(|record| record.sent_at).reduce(f64::min);
        let batch_end_s = batch.iter().filter_map(|record| record.token_times.last().copied()).reduce(f64::max);
        let token_count: usize = records.iter().map(|record| record.token_times.len()).sum();
        let series = || interactive.iter().map(|record| record.token_times.as_slice());
        let rates: Vec<f64> = (series().filter(|times| times.len() > 1))
            .map(|times| (times.len() - 1) as f64 / (times[times.len() - 1] - times[0]))
            .collect();
        let gaps_ms: Vec<f64> = series().flat_map(|times| times.windows(2)).map(|t| 1000.0 * (t[1] - t[0])).collect();
        let ttfts_s: Vec<f64> =
            interactive.iter().filter_map(|record| Some(record.token_times.first()? - record.sent_at)).collect();
        let errors: Vec<&String> = records.iter().filter_map(|record| record.error.as_ref()).collect();
        let prefill_tokens_per_s = match (records, ttfts_s.first()) {
            ([record], Some(ttft_s)) => record.body["prompt"].as_array().map(|ids| ids.len() as f64 / ttft_s),
            _ => None,
        };
        Self {
            workload: workload.name.clone(),
            seed: workload.seed,
            request_count: records.len(),
            error_count: errors.len(),
            first_error: errors.first().map(|&error| error.clone()),
            refusal_count: records.iter().map(|record| record.refusal_count).sum(),
            warmup_s: 0.0,
            warmup_tokens_per_s: None,
            wall_s: round_figure(wall_s),
            total_tokens_per_s: round_figure(token_count as f64 / wall_s),
            ttft_p50_s: get_percentile(&ttfts_s, 0.5),
            ttft_p99_s: get_percentile(&ttfts_s, 0.99),
            ttft_max_s: get_percentile(&ttfts_s, 1.0),
            batch_s: batch_end_s.zip(batch_start_s).map(|(end_s, start_s)| round_figure(end_s - start_s)),
            gap_p50_ms: get_percentile(&gaps_ms, 0.5),
            gap_p99_ms: get_percentile(&gaps_ms, 0.99),
            gap_max_ms: get_percentile(&gaps_ms, 1.0),
            prefill_tokens_per_s: prefill_tokens_per_s.map(round_figure),
            median_tokens_per_s: get_percentile(&rates, 0.5),
            slowest_tokens_per_s: get_percentile(&rates, 0.0),
            drafts: None,
            ranks: Vec::new(),
        }
    }

    pub fn record_warmup(&mut self, token_count: u64, warmup_s: f64) {
        self.warmup_s = round_figure(warmup_s);
        self.warmup_tokens_per_s = (token_count > 0).then(|| round_figure(token_count as f64 / warmup_s));
    }

    pub fn print_report(&self) {
        let Self { workload, seed, request_count, error_count, refusal_count, wall_s, .. } = self;
        println!(
            "{workload}, seed {seed}: {request_count} requests in {wall_s} s, {error_count} errors, \
             {refusal_count} refusals"
        );
        let print_row = |title: &str, figures: &[(&str, Option<f64>)]| {
            let cells: Vec<_> =
                figures.iter().filter_map(|(name, value)| Some(format!("{name} {}", (*value)?))).collect();
            if !cells.is_empty() {
                println!("  {title:<16} {}", cells.join(", "));
            }
        };
        let rates = [
            ("slowest request", self.slowest_tokens_per_s),
            ("median", self.median_tokens_per_s),
            ("total", Some(self.total_tokens_per_s)),
            ("prefill", self.prefill_tokens_per_s),
            ("warm-up", self.warmup_tokens_per_s),
        ];
        print_row("tokens/s", &rates);
        print_row("gap, ms", &[("median", self.gap_p50_ms), ("p99", self.gap_p99_ms), ("max", self.gap_max_ms)]);
        print_row("first token, s", &[("median", self.ttft_p50_s), ("p99", self.ttft_p99_s), ("max", self.ttft_max_s)]);
        print_row("batch, s", &[("total", self.batch_s)]);
        if let Some(DraftSummary { tokens_per_step, rows_per_step, drafter_s }) = self.drafts {
            let figures =
                [("tokens per step", tokens_per_step), ("rows per step", rows_per_step), ("drafter, s", drafter_s)];
            print_row("drafts", &figures.map(|(name, value)| (name, Some(value))));
        }
        if !self.ranks.is_empty() {
            println!("  ms per step       steps    norm  projection  attention      MLP  sampling     wait");
        }
        for times in &self.ranks {
            let RankStepTime { rank, step_count, norm_ms, projection_ms, attention_ms, mlp_ms, sampling_ms, wait_ms } =
                times;
            println!(
                "    rank {rank:<7} {step_count:>8} {norm_ms:>7.2} {projection_ms:>11.2} {attention_ms:>10.2} \
                 {mlp_ms:>8.2} {sampling_ms:>9.2} {wait_ms:>8.2}"
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::presets::create_preset;

    #[test]
    fn rates_exclude_the_wait_for_the_first_token_and_batch_requests() {
        let create_record =
            |token_times: &[f64]| RequestRecord { token_times: token_times.into(), ..Default::default() };
        let batch = RequestRecord { body: serde_json::json!({"service_tier": "flex"}), ..create_record(&[4.0, 9.0]) };
        let records = [create_record(&[1.0, 1.1, 1.5]), create_record(&[3.0, 3.05]), create_record(&[]), batch];
        let summary = WorkloadSummary::new(&create_preset("single", 0).unwrap(), &records, 7.0);
        assert_eq!((summary.slowest_tokens_per_s, summary.total_tokens_per_s), (Some(4.0), 1.0));
        assert_eq!((summary.gap_p50_ms, summary.gap_max_ms), (Some(100.0), Some(400.0)));
        assert_eq!((summary.ttft_max_s, summary.batch_s), (Some(3.0), Some(9.0)));
    }
}
