//! `caldera kv-quality`.

use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use caldera_checkpoint::{Checkpoint, ModelPart};
use caldera_cluster::resources::get_core_count;
use caldera_engine::{Divergence, DivergenceMeasurement};
use caldera_kernels::KvType;
use caldera_model::{Numerics, Precision};
use caldera_text::{TextModel, TextOptions};
use clap::Args;
use serde::Serialize;

use crate::model_source::{KernelArguments, ModelArguments, open_checkpoint, resolve_model};
use crate::table::format_table;
use crate::text_file::read_text_file;

/// Adjacent positions are correlated, so the standard error is that of the means of this many runs of positions.
const BLOCK_COUNT: usize = 32;
const MIN_TOKEN_COUNT: usize = 8 * BLOCK_COUNT;

#[derive(Args)]
#[command(mut_arg("kv_type", |argument| argument.help("Measure only this type and k16v16 [default: all types of the model]")))]
pub struct KvQualityArguments {
    #[command(flatten)]
    model: ModelArguments,
    /// UTF-8 files, which are joined into one sequence. The output contains none of their text
    #[arg(long, value_name = "FILE", required = true, num_args = 1..)]
    text: Vec<PathBuf>,
    /// The unquantized model, so that the divergence includes the error of the weights [default: --model without --quantize]
    #[arg(long, value_name = "PATH|hf:REPO")]
    baseline_model: Option<String>,
    /// The most tokens to read. The model's context length also limits them
    #[arg(long, value_name = "N", default_value_t = 16_000)]
    max_tokens: usize,
    /// [default: the available cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Print one JSON object for each KV type
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    kernels: KernelArguments,
}

#[derive(Serialize)]
struct TypeQuality {
    kv_type: KvType,
    token_count: usize,
    kl_divergence: f64,
    /// Over that of `KvType::K16V16`, position by position.
    added_kl_divergence: f64,
    added_standard_error: f64,
    top_token_agreement: f64,
}

fn compute_mean(values: impl ExactSizeIterator<Item = f64>) -> f64 {
    let count = values.len();
    values.sum::<f64>() / count as f64
}

impl TypeQuality {
    fn new(kv_type: KvType, rows: &[Divergence], widest_rows: &[Divergence]) -> Self {
        let get_difference = |index: usize| rows[index].kl_divergence - widest_rows[index].kl_divergence;
        let mean = compute_mean((0..rows.len()).map(get_difference));
        let blocks = (0..BLOCK_COUNT).map(|index| caldera_system::split_evenly(rows.len(), BLOCK_COUNT, index));
        let deviations = blocks.map(|positions| compute_mean(positions.map(get_difference)) - mean);
        Self {
            kv_type,
            token_count: rows.len(),
            kl_divergence: compute_mean(rows.iter().map(|row| row.kl_divergence)),
            added_kl_divergence: mean,
            added_standard_error: (compute_mean(deviations.map(|value| value * value)) / (BLOCK_COUNT - 1) as f64)
                .sqrt(),
            top_token_agreement: compute_mean(rows.iter().map(|row| row.has_equal_top_token.into())),
        }
    }

    fn format_row(&self, widest_divergence: f64) -> [String; 5] {
        let [added, error] = [self.added_kl_divergence, self.added_standard_error];
        [
            self.kv_type.to_string(),
            format!("{:.3e}", self.kl_divergence),
            format!("{added:+.1e} ± {error:.1e}"),
            match widest_divergence > 0.0 {
                true => {
                    format!("{:+.1}% ± {:.1}", 100.0 * added / widest_divergence, 100.0 * error / widest_divergence)
                }
                false => "-".to_owned(),
            },
            format!("{:.1}%", 100.0 * self.top_token_agreement),
        ]
    }
}

fn encode_text(checkpoint: &Checkpoint, text: &str, max_token_count: usize) -> Result<Vec<u32>> {
    let mut token_ids = TextModel::load(checkpoint, TextOptions::default())?.encode_prompt(text, true)?;
    token_ids.truncate(max_token_count);
    Ok(token_ids)
}

fn report_progress(checkpoint: &Checkpoint, part: ModelPart) {
    if let ModelPart::Layer(index) = part {
        tracing::info!("{}: layer {} of {}", checkpoint.get_name(), index + 1, checkpoint.get_config().layer_count);
    }
}

pub fn run(arguments: KvQualityArguments) -> Result<()> {
    let texts = arguments.text.iter().map(|path| read_text_file(path)).collect::<Result<Vec<_>>>()?;
    let (text, model) = (texts.join("\n\n").replace("\r\n", "\n"), arguments.model.open()?);
    let baseline_name = arguments.baseline_model.as_ref().unwrap_or(&arguments.model.model);
    let baseline = open_checkpoint(&resolve_model(baseline_name)?, None)?;
    let [config, baseline_config] = [model.get_config(), baseline.get_config()];
    let max_token_count = arguments.max_tokens.min(config.context_length).min(baseline_config.context_length);
    let token_ids = encode_text(&model, &text, max_token_count)?;
    let token_count = token_ids.len();
    ensure!(
        token_count >= MIN_TOKEN_COUNT,
        "--text and --max-tokens give {token_count} tokens; at least {MIN_TOKEN_COUNT} are needed"
    );
    ensure!(
        config.vocabulary_size == baseline_config.vocabulary_size
            && token_ids == encode_text(&baseline, &text, max_token_count)?,
        "--baseline-model and --model have different tokenizers"
    );

    let numerics = arguments.kernels.resolve_numerics(&model)?;
    let is_selected = |&kv_type: &KvType| {
        kv_type != KvType::K16V16 && arguments.kernels.kv_type.is_none_or(|selected| selected == kv_type)
    };
    let kv_types = std::iter::once(KvType::K16V16).chain(KvType::ALL.into_iter().filter(is_selected));
    let variants = kv_types.map(|kv_type| Numerics { kv_type, ..numerics });
    let variants: Vec<_> = variants.filter(|variant| variant.check_model(config).is_ok()).collect();
    let measurement = DivergenceMeasurement {
        token_ids: &token_ids,
        kernels: arguments.kernels.select_kernels()?,
        thread_count: arguments.threads.map_or_else(get_core_count, usize::from),
        report_progress: &report_progress,
    };
    let baseline_numerics = Numerics { precision: Precision::High, kv_type: KvType::K16V16 };
    let results = measurement.measure_divergences((&baseline, baseline_numerics), &model, &variants)?;
    let qualities: Vec<_> = variants
        .iter()
        .zip(&results)
        .map(|(variant, rows)| TypeQuality::new(variant.kv_type, rows, &results[0]))
        .collect();
    for TypeQuality { kv_type, kl_divergence, .. } in &qualities {
        ensure!(
            kl_divergence.is_finite(),
            "the baseline, or the model with KV type {kv_type}, computed a non-finite value"
        );
    }

    if arguments.json {
        qualities.iter().for_each(|quality| println!("{}", serde_json::json!(quality)));
        return Ok(());
    }
    println!(
        "{token_count} tokens with {} precision, against {baseline_name} with high precision and k16v16.\n",
        numerics.precision
    );
    let rows = qualities.iter().map(|quality| quality.format_row(qualities[0].kl_divergence));
    print!("{}", format_table(["KV TYPE", "KL DIVERGENCE", "ADDED TO k16v16", "RELATIVE", "SAME TOP TOKEN"], rows));
    if arguments.baseline_model.is_none() && arguments.model.quantize.is_none() {
        println!("\nThe divergence excludes the error of quantized weights. --baseline-model includes it.");
    }
    Ok(())
}
