//! Tiny generated models, requests for them, and the output that the reference gives.

use std::io::BufReader;
use std::sync::Arc;

use caldera_checkpoint::gguf::parse_header;
use caldera_checkpoint::{Checkpoint, GeneratedShape, OpenOptions, generate_model};
use caldera_engine::{DraftModelOptions, Generation, Numerics, Reference, SamplingParameters, TokenLogprobs};
use caldera_kernels::Kernels;
use caldera_sampling::{LogitsProcessor, Lookahead, Sampler, SamplingContext};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::NamedTempFile;

pub const MODEL_NAMES: [&str; 5] = ["tiny", "tiny-moe", "tiny-sparse", "tiny-windowed", "tiny-compressed"];
pub const VOCABULARY_SIZE: usize = 2048;

pub type Token = (u32, Option<TokenLogprobs>);

pub struct TestModel {
    pub checkpoint: Arc<Checkpoint>,
    pub reference: Reference,
    _file: NamedTempFile,
}

impl TestModel {
    pub fn generate(preset_name: &str) -> Self {
        Self::open(generate_file(preset_name))
    }

    pub fn generate_with_prediction_layer(preset_name: &str) -> Self {
        Self::from_shape(&GeneratedShape {
            has_prediction_layer: true,
            ..GeneratedShape::from_name(preset_name).unwrap()
        })
    }

    pub fn from_shape(shape: &GeneratedShape) -> Self {
        let file = NamedTempFile::new().unwrap();
        generate_model(&file, shape, 1).unwrap();
        Self::open(file)
    }

    /// `edit_rows` receives the stored bytes of each row of `tensor_name`.
    pub fn generate_edited(preset_name: &str, tensor_name: &str, edit_rows: impl FnOnce(&mut [&mut [u8]])) -> Self {
        Self::edit_tensor(generate_file(preset_name), tensor_name, edit_rows)
    }

    /// Generates a model of F32 matrices. The first row of `tensor_name` ends in 32 weights whose products overflow.
    pub fn generate_overflowing(preset_name: &str, tensor_name: &str) -> Self {
        let weight_types = caldera_checkpoint::WeightTypeMix::Uniform(caldera_checkpoint::WeightType::F32);
        let file = NamedTempFile::new().unwrap();
        generate_model(&file, &GeneratedShape { weight_types, ..GeneratedShape::from_name(preset_name).unwrap() }, 1)
            .unwrap();
        Self::edit_tensor(file, tensor_name, |rows| {
            rows[0].last_chunk_mut::<128>().unwrap().as_chunks_mut().0.fill(f32::MAX.to_le_bytes());
        })
    }

    /// Generates a model of F32 matrices in which the embedding of token 0 overflows.
    pub fn generate_overflowing_embedding(preset_name: &str) -> Self {
        let tensor_name = if preset_name == "tiny-compressed" { "embed.weight" } else { "token_embd.weight" };
        Self::generate_overflowing(preset_name, tensor_name)
    }

    fn edit_tensor(file: NamedTempFile, tensor_name: &str, edit_rows: impl FnOnce(&mut [&mut [u8]])) -> Self {
        let mut bytes = std::fs::read(&file).unwrap();
        let header = parse_header(BufReader::new(&bytes[..]), bytes.len() as u64).unwrap();
        let entry = header.tensors.iter().find(|entry| entry.name == tensor_name).unwrap();
        let tensor = &mut bytes[entry.offset as usize..][..entry.get_byte_count().unwrap() as usize];
        edit_rows(&mut tensor.chunks_mut(tensor.len() / entry.shape[0]).collect::<Vec<_>>());
        std::fs::write(&file, bytes).unwrap();
        Self::open(file)
    }

    fn open(file: NamedTempFile) -> Self {
        let checkpoint = Checkpoint::open(&file, OpenOptions::default()).unwrap();
        let reference = Reference::load(&checkpoint, Kernels::detect(), Numerics::default(), 1).unwrap();
        Self { checkpoint: Arc::new(checkpoint), reference, _file: file }
    }

    /// Returns the reference's tokens for a new `generation`, with the log-probabilities of the reference's logits.
    pub fn compute_expected_tokens(&self, generation: &Generation) -> Vec<Token> {
        let token_ids = self.reference.generate(generation, 1).unwrap();
        let context = [&generation.prompt[..], &token_ids[..token_ids.len() - 1]].concat();
        let logits = self.reference.compute_logits(&context, generation.prompt.len() - 1, 1).unwrap();
        let (mut sampler, mut processor) = (Sampler::new(Kernels::detect()), LogitsProcessor::default());
        let add_logprobs = |index| {
            let context = SamplingContext { generated: &token_ids[..index], ..generation.get_sampling_context() };
            let free_position_count = self.checkpoint.get_config().context_length - generation.prompt.len() - index;
            let mut lookahead = Lookahead::default();
            loop {
                let tentative_ids = lookahead.list_token_ids();
                let logits = match logits.chunks(VOCABULARY_SIZE).nth(index + tentative_ids.len()) {
                    Some(logits) if token_ids[index..].starts_with(&tentative_ids) => logits.to_vec(),
                    _ => {
                        let input_ids = [context.prompt, context.generated, &tentative_ids].concat();
                        self.reference.compute_logits(&input_ids, input_ids.len() - 1, 1).unwrap()
                    }
                };
                let row = processor.plan_row(context, &tentative_ids);
                let sample = sampler.sample_token(&logits, &row, &row.wait_for_token_sets(None).unwrap()).unwrap();
                if let Some(token) = lookahead.push_sample(sample, free_position_count).unwrap().into_iter().next() {
                    assert_eq!(token.0, token_ids[index], "the reference's prefill and decode disagree");
                    return token;
                }
            }
        };
        (0..token_ids.len()).map(add_logprobs).collect()
    }

    /// Returns the model's MTP layer if it has one, and otherwise the whole model, whose greedy drafts are all right.
    pub fn create_draft_model(&self, context_count: usize) -> DraftModelOptions {
        let checkpoint = self.checkpoint.get_prediction_model().map_or_else(|| Arc::clone(&self.checkpoint), Arc::new);
        DraftModelOptions { checkpoint, context_count }
    }

    pub fn list_expected_tokens(&self, generations: &[Generation]) -> Vec<Vec<Token>> {
        generations.iter().map(|generation| self.compute_expected_tokens(generation)).collect()
    }
}

fn generate_file(preset_name: &str) -> NamedTempFile {
    let file = NamedTempFile::new().unwrap();
    generate_model(&file, &GeneratedShape::from_name(preset_name).unwrap(), 1).unwrap();
    file
}

/// Returns token IDs of at least 1, so that a test can give token 0 a special embedding.
pub fn create_token_ids(seed: u64, token_count: usize) -> Vec<u32> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    (0..token_count).map(|_| rng.random::<u32>() % (VOCABULARY_SIZE as u32 - 1) + 1).collect()
}

/// Even IDs are greedy and odd IDs are seeded. All report log-probabilities, which expose any changed logit.
pub fn create_generation(id: u64, prompt_length: usize, max_token_count: u32) -> Generation {
    let temperature = if id.is_multiple_of(2) { 0.0 } else { 1.5 };
    Generation {
        id,
        request_tag: u128::from(id).to_le_bytes(),
        prompt: create_token_ids(id, prompt_length).into(),
        sampling: SamplingParameters { temperature, seed: id, top_logprob_count: Some(3), ..Default::default() },
        max_token_count: Some(max_token_count),
        ..Generation::default()
    }
}

/// Token 700 is always the greedy choice, and has about 90% of the probability in the seeded requests.
pub fn create_repetitive_generation(id: u64) -> Generation {
    let generation = create_generation(id, 0, 90);
    let sampling = SamplingParameters {
        temperature: 20.0 * generation.sampling.temperature,
        logit_bias: vec![(700, 2000.0), (1400, 1935.0)],
        ..generation.sampling
    };
    Generation { prompt: [create_token_ids(id, 30), vec![700; 25]].concat().into(), sampling, ..generation }
}
