//! `caldera bench layer`.

use std::process::{Command, Output};

use serde_json::Value;

const PROGRAM: &str = env!("CARGO_BIN_EXE_caldera");

fn run_benchmark(options: &[&str]) -> Output {
    let common_options = "bench layer --model generated:tiny-moe,layers=3 --threads 2 --wait park --rounds 2 --steps 2";
    Command::new(PROGRAM).args(common_options.split(' ')).args(options).output().unwrap()
}

#[test]
fn report_has_the_parts_the_link_latency_and_the_rate_of_each_variant() {
    let variants =
        [PROGRAM, "--topology cliques", "--ranks 1 --micro-batches 2 --scattered-rows true", "--precision high"]
            .map(|variant| ["--variant", variant]);
    let options = ["700,90x3", "prefill-150@300", "--json", "--link-latency-us", "5000", "--complete-layers", "50"];
    let output = run_benchmark(&[&options, variants.as_flattened()].concat());
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let reports: Vec<Value> =
        serde_json::Deserializer::from_slice(&output.stdout).into_iter().map(Result::unwrap).collect();
    assert_eq!(reports.len(), 10);
    for (reports, (case, row_count)) in reports.chunks(5).zip([("700,90x3", 3.0), ("prefill-150@300", 150.0)]) {
        assert!(reports[3]["micro_batches"] == 2.0 && reports[3]["scattered_rows"] == 1.0, "{}", reports[3]);
        // A layer has two reductions, each of which crosses the diameter of the topology.
        for (report, (has_equal_logits, hop_count)) in
            reports.iter().zip([(true, 2.0), (true, 2.0), (true, 4.0), (true, 0.0), (false, 2.0)])
        {
            let get_figure = |name: &str| report[name].as_f64().unwrap();
            assert!(report["case"] == case && report["has_equal_logits"] == has_equal_logits, "{report}");
            assert!(get_figure("layer_us") > hop_count * 5000.0, "{report}");
            let expected_rate = row_count * 1e6 / (50.0 * get_figure("layer_us"));
            assert!((get_figure("tokens_per_s") / expected_rate - 1.0).abs() < 1e-9, "{report}");
            for part in ["experts", "attention", "projections", "collectives", "router", "norms", "planning"] {
                assert!(get_figure(&format!("{part}_us")) > 0.0, "{part}: {report}");
            }
            assert_eq!(report["steal_percent"].is_number(), cfg!(target_os = "linux"));
        }
    }
}

#[test]
fn invalid_options_are_refused_with_their_cause() {
    for (options, expected_message) in [
        ("70000", "70001 context tokens, but the limit is 65536"),
        ("--rank 8", "--rank is 8; use 0 to 7"),
        ("--ranks 0", "--ranks is 0"),
        ("--threads 1000", "--threads is 1000"),
        ("--max-prefill-tokens 0", "--max-prefill-tokens is 0"),
        ("--draft-model generated:tiny", "unexpected argument '--draft-model'"),
        ("--kv-memory 1GiB", "unexpected argument '--kv-memory'"),
        ("--variant --no-speculation", "unexpected argument '--no-speculation'"),
        ("--link-gbps 0", "a positive bandwidth"),
    ] {
        let output = run_benchmark(&Vec::from_iter(options.split(' ')));
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && message.contains(expected_message), "{options}: {message}");
    }
}
