//! Compares recorded requests with the reference. Each is computed alone and from scratch.

use std::cell::{Cell, OnceCell};
use std::sync::{Arc, Condvar, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use caldera_checkpoint::{Checkpoint, ModelPart};
use caldera_cluster::resources::get_core_count;
use caldera_cluster::{ByteSize, ClusterConfig};
use caldera_engine::{
    Generation, RecordedGeneration, Reference, ReferenceMemory, Refusal, StreamingProgress, StreamingReference,
};
use caldera_grammar::GrammarCompiler;
use caldera_server::{DEFAULT_MAX_OUTPUT_TOKEN_COUNT, EncodedPrompt, Endpoint, ServerOptions, parse_model_request};
use caldera_system::MAX_THREAD_COUNT;
use caldera_text::{OutputDecoder, OutputOptions, TextModel};
use indicatif::ProgressBar;

use crate::model_source::KernelArguments;
use crate::reference_plan::{ReferencePlan, plan_reference};
use crate::workload::record::RequestRecord;

/// A decoded token reads every weight for itself, so it costs about as much as this many prompt tokens.
const DECODE_COST: f64 = 24.0;
/// The context length at which a token's attention costs about as much as its matrices.
const ATTENTION_PARITY_LENGTH: f64 = 2048.0;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

struct Job<'a> {
    record_index: usize,
    record: &'a RequestRecord,
    generation: Generation,
    output_options: OutputOptions,
    /// An estimate, which only divides the cores among the jobs.
    cost: f64,
    constraint_byte_count: usize,
}

/// Prints each difference and a summary. Returns an error unless every record equals the reference.
pub fn verify_records(
    checkpoint: &Checkpoint,
    kernels: &KernelArguments,
    config: Option<&ClusterConfig>,
    records: &[RequestRecord],
    thread_count: Option<usize>,
    memory_limit: Option<ByteSize>,
) -> Result<()> {
    let started_at = Instant::now();
    let token_count: usize = records.iter().map(|record| record.token_ids.len()).sum();
    ensure!(token_count > 0, "the records have no token_ids to compare");
    let settings = config.map(|config| config.get_settings(0)).unwrap_or_default();
    let server_options = config.map(|config| ServerOptions::from_config(config, 0)).transpose()?;
    let output_limit = server_options.map_or(DEFAULT_MAX_OUTPUT_TOKEN_COUNT, |options| options.max_output_token_count);
    let text_options = settings.get_text_options().map_err(anyhow::Error::msg)?;
    let text_model = Arc::new(TextModel::load(checkpoint, text_options)?);
    let grammars = GrammarCompiler::new(Arc::clone(&text_model));
    let mut jobs = (records.iter().enumerate())
        .map(|(index, record)| {
            create_job(&text_model, &grammars, output_limit, index, record).with_context(|| format!("record {index}"))
        })
        .collect::<Result<Vec<_>>>()?;
    jobs.retain(|job| !job.record.token_ids.is_empty() || job.record.error.is_none());
    jobs.sort_by(|left, right| right.cost.total_cmp(&left.cost));
    let core_count = thread_count.unwrap_or_else(get_core_count);
    let (numerics, kernels) = (kernels.resolve_numerics(checkpoint)?, kernels.select_kernels()?);
    let generations: Vec<_> = jobs.iter().map(|job| &job.generation).collect();
    let constraint_byte_count = jobs.iter().map(|job| job.constraint_byte_count).max().unwrap_or(0);
    let memory = ReferenceMemory::new(checkpoint, numerics, core_count, constraint_byte_count)?;
    let plan = plan_reference(&memory, &generations, memory_limit)?;

    let differences = Mutex::new(Vec::new());
    let compare_output = |job: &Job, output| {
        if let Err(difference) = compare_record(job, output, &text_model) {
            differences.lock().expect("no job panics while it holds the lock").push((job.record_index, difference));
        }
    };
    match plan {
        ReferencePlan::WholeModel => {
            let reference = Reference::load(checkpoint, kernels, numerics, core_count)?;
            let progress = ProgressBar::new(jobs.len() as u64);
            run_jobs(&jobs, core_count, |job, thread_count| {
                compare_output(job, reference.generate(&job.generation, thread_count));
                job.generation.constraint.iter().for_each(|constraint| constraint.release_state());
                progress.inc(1);
            });
            progress.finish_and_clear();
        }
        ReferencePlan::Streaming(groups) => {
            for group in groups {
                let label = format!("records {}-{} of {}", group.start + 1, group.end, jobs.len());
                let report_progress = &create_progress_printer(label, checkpoint.get_config().layer_count);
                let reference =
                    StreamingReference { checkpoint, kernels, numerics, thread_count: core_count, report_progress };
                let records: Vec<_> = (jobs[group.clone()].iter())
                    .map(|job| RecordedGeneration { generation: &job.generation, token_ids: &job.record.token_ids })
                    .collect();
                let outputs = reference.replay_records(&records)?;
                jobs[group].iter().zip(outputs).for_each(|(job, output)| compare_output(job, output));
            }
        }
    }
    let mut differences = differences.into_inner()?;
    differences.sort_by_key(|&(index, _)| index);
    for (index, difference) in &differences {
        let RequestRecord { session_index, turn_index, .. } = records[*index];
        println!("record {index} (session {session_index}, turn {turn_index}): {difference}");
    }
    ensure!(
        differences.is_empty(),
        "{} of {} records differ from the reference, which has {} precision and KV type {}",
        differences.len(),
        records.len(),
        numerics.precision,
        numerics.kv_type
    );
    let failed_count = records.iter().filter(|record| record.error.is_some()).count();
    if failed_count > 0 {
        println!("{failed_count} records ended with an error, and were compared up to their last token");
    }
    let elapsed_s = started_at.elapsed().as_secs_f64();
    println!("all {} records ({token_count} tokens) equal the reference; checked in {elapsed_s:.1} s", records.len());
    Ok(())
}

/// The result prints a line to stderr at the start of each part of the model, and then once in each `PROGRESS_INTERVAL`.
fn create_progress_printer(label: String, layer_count: usize) -> impl Fn(StreamingProgress) {
    let printed_at = Cell::new(Instant::now());
    move |StreamingProgress { pass_index, part, finished_row_count, row_count }| {
        if finished_row_count == 0 || printed_at.get().elapsed() >= PROGRESS_INTERVAL {
            let part_name = match part {
                ModelPart::Embedding => "embedding".to_owned(),
                ModelPart::Layer(index) => format!("layer {} of {layer_count}", index + 1),
                ModelPart::OutputHead => "output head".to_owned(),
            };
            eprintln!("{label}, pass {}, {part_name}: {finished_row_count} of {row_count} tokens", pass_index + 1);
            printed_at.set(Instant::now());
        }
    }
}

fn create_job<'a>(
    text_model: &TextModel,
    grammars: &Arc<GrammarCompiler>,
    output_limit: u32,
    record_index: usize,
    record: &'a RequestRecord,
) -> Result<Job<'a>> {
    let body = serde_json::to_vec(&record.body)?;
    let endpoint = if record.body["prompt"].is_null() { Endpoint::ChatCompletions } else { Endpoint::Completions };
    let request = parse_model_request(endpoint, &body, text_model).map_err(|error| anyhow!(error.message))?;
    ensure!(request.has_seed || request.sampling.temperature == 0.0, "a sampled request needs a seed");
    let has_one_choice = request.prompts.len() == 1 && request.choices_per_prompt == 1;
    ensure!(has_one_choice && !request.echoes_prompt, "a record must have one prompt and one choice, without `echo`");
    let definition = OnceCell::new();
    let EncodedPrompt { token_ids: prompt, attachments, output_options, stop_token_ids, constraint_json } = request
        .encode_prompt(endpoint, &request.prompts[0], text_model, grammars, &definition, usize::MAX)
        .map_err(|error| anyhow!(error.message))?;
    // One token more than the record has is enough to show that the record ends too early. After an error, that
    // token may fail in the reference too.
    let compared_count = record.token_ids.len() as u32 + u32::from(record.error.is_none());
    let max_token_count = request.max_token_count.unwrap_or(u32::MAX).min(output_limit).min(compared_count);
    let (prompt_length, output_length) = (prompt.len() as f64, f64::from(max_token_count));
    let cost = prompt_length * (1.0 + prompt_length / 2.0 / ATTENTION_PARITY_LENGTH)
        + DECODE_COST * output_length * (1.0 + prompt_length / ATTENTION_PARITY_LENGTH / 2.0);
    let generation = Generation {
        prompt: prompt.into(),
        attachments: attachments.into(),
        sampling: request.sampling,
        max_token_count: Some(max_token_count),
        stop_token_ids,
        constraint: constraint_json.map(|json| grammars.start_releasable_constraint(json)),
        ..Generation::default()
    };
    let constraint_byte_count = definition.into_inner().transpose()?.map_or(0, |defined| defined.parser_byte_count);
    Ok(Job { record_index, record, generation, output_options, cost, constraint_byte_count })
}

/// Starts the jobs in order, each with threads in proportion to its cost, and never more than `core_count` in all.
fn run_jobs(jobs: &[Job], core_count: usize, run_job: impl Fn(&Job, usize) + Sync) {
    let total_cost: f64 = jobs.iter().map(|job| job.cost).sum();
    let (free_core_count, on_release) = (Mutex::new(core_count), Condvar::new());
    let lock_free_cores = || free_core_count.lock().expect("no job panics while it holds the lock");
    std::thread::scope(|scope| {
        for job in jobs {
            let share = (job.cost / total_cost * core_count as f64).round() as usize;
            let mut free = on_release.wait_while(lock_free_cores(), |free| *free == 0).expect("as above");
            let thread_count = share.clamp(1, MAX_THREAD_COUNT.min(*free));
            *free -= thread_count;
            let (run_job, on_release) = (&run_job, &on_release);
            scope.spawn(move || {
                let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| run_job(job, thread_count)));
                *lock_free_cores() += thread_count;
                on_release.notify_one();
                outcome.unwrap_or_else(|payload| std::panic::resume_unwind(payload));
            });
        }
    });
}

fn compare_record(job: &Job, output: Result<Vec<u32>, Refusal>, text_model: &TextModel) -> Result<()> {
    let RequestRecord { token_ids, text, error, .. } = job.record;
    let mut expected_ids = output?;
    let mut decoder = OutputDecoder::new(text_model, &job.output_options);
    let mut expected_text = String::new();
    for (index, &token_id) in expected_ids.iter().enumerate() {
        let delta = decoder.push(token_id, index + 1 == expected_ids.len());
        expected_text.push_str(&delta.text);
        if delta.is_stopped {
            expected_ids.truncate(index + 1);
            break;
        }
    }
    if let Some(index) = token_ids.iter().zip(&expected_ids).position(|(actual, expected)| actual != expected) {
        bail!(
            "the token at index {index} differs: it is {}, and the reference has {}",
            token_ids[index],
            expected_ids[index]
        );
    }
    let count = token_ids.len();
    ensure!(count <= expected_ids.len(), "it has {count} tokens, and the reference has {}", expected_ids.len());
    if error.is_none() {
        ensure!(count == expected_ids.len(), "it ends after {count} tokens, and the reference continues");
        ensure!(text.as_ref().is_none_or(|text| *text == expected_text), "its tokens are equal, but its text differs");
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn the_token_at_which_a_record_failed_is_not_generated() {
        let text_model = Arc::new(TextModel::from_special_vocabulary(&[], &[], None));
        let grammars = GrammarCompiler::new(Arc::clone(&text_model));
        for (error, expected_count) in [(None, 3), (Some("constraint_failed"), 2)] {
            let record = json!({"body": {"prompt": [5], "temperature": 0, "max_tokens": 9}, "token_ids": [1, 2], "error": error});
            let record = serde_json::from_value(record).unwrap();
            let job = create_job(&text_model, &grammars, 100, 0, &record).unwrap();
            assert_eq!(job.generation.max_token_count, Some(expected_count));
        }
    }
}
