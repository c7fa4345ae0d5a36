//! The medians of a case's rounds, and their table.

use std::collections::HashMap;

use caldera_engine::StepShape;
use serde_json::{Value, json};

use super::case::Case;
use super::comparison::Measurement;
use crate::table::format_rows;

/// The counters that are averaged over the rounds, because a median would hide the rare events that they show.
const AVERAGED_COUNTERS: [&str; 2] = ["mean_ns", "steal_percent"];

/// The names and the time unit of a command's report.
pub struct ReportFormat {
    pub duration_name: &'static str,
    pub unit: &'static str,
    pub unit_ns: f64,
    /// What `Measurement::output` identifies.
    pub output_name: &'static str,
}

pub struct CaseReport {
    case: String,
    variant: usize,
    /// The median, the minimum and the maximum.
    durations_ns: [f64; 3],
    /// Rows per second of one session.
    tokens_per_s: f64,
    /// The median over the rounds of the duration divided by that of variant 0.
    ratio: f64,
    /// Whether every round had the output of variant 0.
    has_equal_output: bool,
    counters: Vec<(String, f64)>,
}

pub fn get_median(values: impl Iterator<Item = f64>) -> f64 {
    let mut sorted: Vec<f64> = values.collect();
    sorted.sort_by(f64::total_cmp);
    sorted[(sorted.len() - 1) / 2].midpoint(sorted[sorted.len() / 2])
}

impl CaseReport {
    /// `rounds` and `baseline_rounds`, those of variant 0, have the same length, which is at least 1.
    pub fn new(case: &Case, variant: usize, rounds: &[Measurement], baseline_rounds: &[Measurement]) -> Self {
        let list_durations_ns = || rounds.iter().map(|round| round.duration_ns);
        let list_pairs = || rounds.iter().zip(baseline_rounds);
        let summarize_counter = |(index, (name, _)): (usize, &(String, f64))| {
            let values = rounds.iter().map(|round| round.counters[index].1);
            let is_averaged = AVERAGED_COUNTERS.contains(&name.as_str());
            (name.clone(), if is_averaged { values.sum::<f64>() / rounds.len() as f64 } else { get_median(values) })
        };
        let (StepShape::Decode { row_count, .. } | StepShape::Prefill { token_count: row_count, .. }) = case.shape;
        let median_ns = get_median(list_durations_ns());
        Self {
            case: case.name.clone(),
            variant,
            durations_ns: [
                median_ns,
                list_durations_ns().fold(f64::INFINITY, f64::min),
                list_durations_ns().fold(0.0, f64::max),
            ],
            tokens_per_s: 1e9 * row_count as f64 / (median_ns * rounds[0].complete_layer_count.unwrap_or(1) as f64),
            ratio: get_median(list_pairs().map(|(round, baseline)| round.duration_ns / baseline.duration_ns)),
            has_equal_output: list_pairs().all(|(round, baseline)| round.output == baseline.output),
            counters: rounds[0].counters.iter().enumerate().map(summarize_counter).collect(),
        }
    }

    /// Returns the counters in the time unit of `format`, and in megabytes (`_mb`).
    fn list_counters(&self, format: &ReportFormat) -> impl Iterator<Item = (String, f64)> {
        self.counters.iter().map(|(name, value)| match (name.strip_suffix("_ns"), name.strip_suffix("_byte_count")) {
            (Some(prefix), _) => (format!("{prefix}_{}", format.unit), value / format.unit_ns),
            (_, Some(prefix)) => (format!("{prefix}_mb"), value / 1e6),
            _ => (name.clone(), *value),
        })
    }

    pub fn to_json(&self, format @ ReportFormat { duration_name, unit, unit_ns, output_name }: &ReportFormat) -> Value {
        let [median, min, max] = self.durations_ns.map(|duration_ns| duration_ns / unit_ns);
        let mut object = json!({
            "case": self.case,
            "variant": self.variant,
            format!("{duration_name}_{unit}"): median,
            format!("min_{unit}"): min,
            format!("max_{unit}"): max,
            "tokens_per_s": self.tokens_per_s,
            "ratio": self.ratio,
            format!("has_equal_{output_name}"): self.has_equal_output,
        });
        self.list_counters(format).for_each(|(name, value)| object[name] = value.into());
        object
    }
}

/// Gives at least three significant digits from 1 on.
fn format_figure(value: f64) -> String {
    let decimal_count = usize::from(value < 99.95) + usize::from(value < 9.995);
    format!("{value:.decimal_count$}")
}

impl ReportFormat {
    pub fn format_table(&self, reports: &[CaseReport]) -> String {
        let mut counter_names = Vec::new();
        for (name, _) in reports.iter().flat_map(|report| report.list_counters(self)) {
            if !counter_names.contains(&name) {
                counter_names.push(name);
            }
        }
        let titles = counter_names.iter().map(|name| name.trim_end_matches(&format!("_{}", self.unit)));
        let header = ["case", self.unit, "range", "tokens/s", "ratio"].into_iter().chain(titles).map(str::to_owned);
        let format_report = |report: &CaseReport| {
            let (name, ratio) = match (report.variant, report.has_equal_output) {
                (0, _) => (report.case.clone(), String::new()),
                (variant, true) => (format!(" variant {variant}"), format!("{:.3}", report.ratio)),
                (variant, false) => (
                    format!(" variant {variant}, OTHER {}", self.output_name.to_uppercase()),
                    format!("{:.3}", report.ratio),
                ),
            };
            let [median, min, max] = report.durations_ns.map(|duration_ns| format_figure(duration_ns / self.unit_ns));
            let counters: HashMap<_, _> = report.list_counters(self).collect();
            let figures = counter_names.iter().map(|name| counters.get(name).copied().map(format_figure));
            let cells = [name, median, format!("{min}-{max}"), format_figure(report.tokens_per_s), ratio];
            cells.into_iter().chain(figures.map(Option::unwrap_or_default)).collect()
        };
        format_rows(&std::iter::once(header.collect()).chain(reports.iter().map(format_report)).collect::<Vec<_>>())
    }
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
                complete_layer_count: None,
                output: vec![token_id],
            })
        };
        let (case, baseline) = ("short-1x2".parse().unwrap(), create_rounds([10.0, 20.0, 40.0], 7));
        let report = CaseReport::new(&case, 1, &create_rounds([9.0, 50.0, 36.0], 8), &baseline);
        let format = ReportFormat { duration_name: "median", unit: "ms", unit_ns: 1e6, output_name: "tokens" };
        let expected = json!({
            "case": "short-1x2", "variant": 1, "median_ms": 36.0, "min_ms": 9.0, "max_ms": 50.0,
            "tokens_per_s": 2e3 / 36.0, "ratio": 0.9, "has_equal_tokens": false, "wait_ms": 3.6,
        });
        assert_eq!(report.to_json(&format), expected);
        assert!(
            format.format_table(&[report]).contains("variant 1, OTHER TOKENS  36.0  9.00-50.0  55.6      0.900  3.60")
        );
    }
}
