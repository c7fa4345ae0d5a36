//! The medians of a case's rounds, and their table.

use caldera_engine::StepShape;
use serde::Serialize;
use serde_json::{Map, Value};

use super::case::Case;
use super::worker::Measurement;
use crate::table::format_rows;

#[derive(Serialize)]
pub struct CaseReport {
    case: String,
    variant: usize,
    /// Of one decode step, or of the whole prefill.
    median_ms: f64,
    min_ms: f64,
    max_ms: f64,
    /// Rows per second of one session.
    tokens_per_s: f64,
    /// The median over the rounds of the duration divided by that of variant 0.
    ratio: f64,
    /// Whether every round sampled the same tokens as variant 0.
    has_equal_tokens: bool,
    /// Medians, in milliseconds (`_ms`) and megabytes (`_mb`).
    #[serde(flatten)]
    parts: Map<String, Value>,
}

fn get_median(values: impl Iterator<Item = f64>) -> f64 {
    let mut sorted: Vec<f64> = values.collect();
    sorted.sort_by(f64::total_cmp);
    sorted[(sorted.len() - 1) / 2].midpoint(sorted[sorted.len() / 2])
}

impl CaseReport {
    /// `rounds` and `baseline_rounds`, those of variant 0, have the same length, which is at least 1.
    pub fn new(case: &Case, variant: usize, rounds: &[Measurement], baseline_rounds: &[Measurement]) -> Self {
        let list_durations_ms = || rounds.iter().map(|round| round.duration_ns / 1e6);
        let list_pairs = || rounds.iter().zip(baseline_rounds);
        let describe_part = |(index, (name, _)): (usize, &(String, f64))| {
            let median = get_median(rounds.iter().map(|round| round.counters[index].1));
            (name.replace("_ns", "_ms").replace("_byte_count", "_mb"), Value::from(median / 1e6))
        };
        let (StepShape::Decode { row_count, .. } | StepShape::Prefill { token_count: row_count, .. }) = case.shape;
        Self {
            case: case.name.clone(),
            variant,
            median_ms: get_median(list_durations_ms()),
            min_ms: list_durations_ms().fold(f64::INFINITY, f64::min),
            max_ms: list_durations_ms().fold(0.0, f64::max),
            tokens_per_s: 1e3 * row_count as f64 / get_median(list_durations_ms()),
            ratio: get_median(list_pairs().map(|(round, baseline)| round.duration_ns / baseline.duration_ns)),
            has_equal_tokens: list_pairs()
                .all(|(round, baseline)| round.sampled_token_ids == baseline.sampled_token_ids),
            parts: rounds[0].counters.iter().enumerate().map(describe_part).collect(),
        }
    }
}

/// Gives at least three significant digits from 1 on.
fn format_figure(value: f64) -> String {
    let decimal_count = usize::from(value < 99.95) + usize::from(value < 9.995);
    format!("{value:.decimal_count$}")
}

pub fn format_reports(reports: &[CaseReport]) -> String {
    let mut part_names = Vec::new();
    for name in reports.iter().flat_map(|report| report.parts.keys()) {
        if !part_names.contains(&name) {
            part_names.push(name);
        }
    }
    let part_titles = part_names.iter().map(|name| name.trim_end_matches("_ms"));
    let header = ["case", "ms", "range", "tokens/s", "ratio"].into_iter().chain(part_titles).map(str::to_owned);
    let format_report = |report: &CaseReport| {
        let (name, ratio) = match (report.variant, report.has_equal_tokens) {
            (0, _) => (report.case.clone(), String::new()),
            (variant, true) => (format!(" variant {variant}"), format!("{:.3}", report.ratio)),
            (variant, false) => (format!(" variant {variant}, OTHER TOKENS"), format!("{:.3}", report.ratio)),
        };
        let range = format!("{}-{}", format_figure(report.min_ms), format_figure(report.max_ms));
        let parts = part_names.iter().map(|&name| report.parts.get(name).and_then(Value::as_f64).map(format_figure));
        let cells = [name, format_figure(report.median_ms), range, format_figure(report.tokens_per_s), ratio];
        cells.into_iter().chain(parts.map(Option::unwrap_or_default)).collect()
    };
    format_rows(&std::iter::once(header.collect()).chain(reports.iter().map(format_report)).collect::<Vec<_>>())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ratio_pairs_the_rounds_so_that_drift_cancels() {
        let create_rounds = |durations_ms: [f64; 3], token_id| {
            durations_ms.map(|duration_ms| Measurement {
                duration_ns: 1e6 * duration_ms,
                counters: vec![("wait_ns".to_owned(), 1e5 * duration_ms)],
                sampled_token_ids: vec![token_id],
            })
        };
        let (case, baseline) = ("short-1x2".parse().unwrap(), create_rounds([10.0, 20.0, 40.0], 7));
        let report = CaseReport::new(&case, 1, &create_rounds([9.0, 50.0, 36.0], 8), &baseline);
        assert_eq!((report.ratio, report.median_ms, report.has_equal_tokens), (0.9, 36.0, false));
        assert_eq!(report.parts["wait_ms"], 3.6);
        assert!(format_reports(&[report]).contains("variant 1, OTHER TOKENS  36.0  9.00-50.0  55.6      0.900  3.60"));
    }
}
