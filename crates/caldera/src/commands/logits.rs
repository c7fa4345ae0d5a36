//! `caldera logits`.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use caldera_cluster::resources::get_core_count;
use caldera_model::InProcessGroup;
use caldera_system::{MAX_THREAD_COUNT, PoolOptions, ThreadPool};
use caldera_vision::{ImageEncoder, ImageFile, ImageLayout};
use clap::Args;

use crate::model_source::{KernelArguments, ModelArguments};
use crate::text_file::read_text_file;

#[derive(Args)]
pub struct LogitsArguments {
    #[command(flatten)]
    model: ModelArguments,
    /// A JSON array of sequences, each an array of token IDs
    #[arg(long, value_name = "FILE", required_unless_present = "image")]
    tokens: Option<PathBuf>,
    /// Write the rows that the image encoder gives for the first page of this file, one for each placeholder token
    #[arg(long, value_name = "FILE", conflicts_with_all = ["tokens", "positions", "mtp", "ranks"])]
    image: Option<PathBuf>,
    /// The NumPy file to write, with one float32 row for each output position of each sequence
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// The output positions, counted from 0 [default: all]
    #[arg(long, value_name = "N,N,...", value_delimiter = ',')]
    positions: Vec<usize>,
    /// The number of ranks, which run as threads of this process. It does not affect the output
    #[arg(long, value_name = "N", default_value_t = 1)]
    ranks: usize,
    /// Write the logits of the multi-token-prediction layer, for each position but the first
    #[arg(long, conflicts_with = "positions")]
    mtp: bool,
    /// Threads per rank [default: the available cores divided by the ranks]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    #[command(flatten)]
    kernels: KernelArguments,
}

/// Returns a header of version 1.0 of the NPY format, padded so that the data starts at a multiple of 64 bytes.
fn encode_npy_header(row_count: usize, column_count: usize) -> Vec<u8> {
    let description = format!("{{'descr': '<f4', 'fortran_order': False, 'shape': ({row_count}, {column_count})}}");
    [b"\x93NUMPY\x01\x00", &118u16.to_le_bytes()[..], format!("{description:117}\n").as_bytes()].concat()
}

fn write_image_rows(arguments: &LogitsArguments, image_path: &Path) -> Result<()> {
    let describe_failure = || format!("cannot read {}", image_path.display());
    let mut file =
        ImageFile::open(std::fs::read(image_path).with_context(describe_failure)?).with_context(describe_failure)?;
    let (page, raster) = (file.list_pages()[0], file.decode_page(0).with_context(describe_failure)?);
    let checkpoint = arguments.model.open()?;
    let model = checkpoint.get_image_encoder().context("the model has no image encoder")?;
    let thread_count = arguments.threads.map_or_else(get_core_count, usize::from).min(MAX_THREAD_COUNT);
    let encoder = ImageEncoder::load(model, arguments.kernels.select_kernels()?, thread_count)?;
    let (pool, layout) = (
        ThreadPool::new(&PoolOptions::with_parked_threads(thread_count)),
        ImageLayout::new(&model.config, page.width, page.height, false),
    );
    let tiles = layout.cut_tiles(raster);
    let mut bytes = encode_npy_header(tiles.len() * layout.get_tile_token_count(), checkpoint.get_config().hidden_size);
    for tile in &tiles {
        bytes.extend(encoder.encode_tile(tile, &pool)?.iter().flat_map(|value| value.to_le_bytes()));
    }
    std::fs::write(&arguments.output, bytes).with_context(|| format!("cannot write {}", arguments.output.display()))
}

pub fn run(arguments: LogitsArguments) -> Result<()> {
    let Some(tokens) = &arguments.tokens else {
        return write_image_rows(&arguments, arguments.image.as_ref().expect("`--image` replaces `--tokens`"));
    };
    let (tokens_path, output_path) = (tokens.display(), arguments.output.display());
    let text = read_text_file(tokens)?;
    // The parser's own message would quote the offending value.
    let sequences: Vec<Vec<u32>> = serde_json::from_str(&text).map_err(|error| {
        anyhow!(
            "{tokens_path} is not an array of arrays of token IDs (line {}, column {})",
            error.line(),
            error.column()
        )
    })?;
    ensure!(!arguments.mtp || arguments.ranks == 1, "--mtp needs one rank, but --ranks is {}", arguments.ranks);
    let checkpoint = arguments.model.open()?;
    let (vocabulary_size, context_length) =
        (checkpoint.get_config().vocabulary_size, checkpoint.get_config().context_length);
    for (index, token_ids) in sequences.iter().enumerate() {
        let token_count = token_ids.len();
        ensure!(
            token_count <= context_length,
            "sequence {index} has {token_count} tokens; the context length is {context_length}"
        );
        let is_in_vocabulary = token_ids.iter().all(|&token_id| (token_id as usize) < vocabulary_size);
        ensure!(
            is_in_vocabulary,
            "sequence {index} has a token ID that is not below the vocabulary size {vocabulary_size}"
        );
    }

    let default_thread_count = get_core_count() / arguments.ranks.max(1);
    let thread_count = arguments.threads.map_or(default_thread_count, usize::from).clamp(1, MAX_THREAD_COUNT);
    let kernels = arguments.kernels.select_kernels()?;
    let group = InProcessGroup::load(
        &checkpoint,
        arguments.ranks,
        thread_count,
        kernels,
        arguments.kernels.resolve_numerics(&checkpoint)?,
    )?;
    let load_prediction_group = || -> Result<_> {
        let model = checkpoint.get_prediction_model().context("the model has no multi-token-prediction layer")?;
        Ok(InProcessGroup::load(&model, 1, thread_count, kernels, arguments.kernels.resolve_numerics(&checkpoint)?)?)
    };
    let prediction_group = arguments.mtp.then(load_prediction_group).transpose()?;
    let is_output = |position: usize| match arguments.positions.is_empty() {
        true => position > 0 || !arguments.mtp,
        false => arguments.positions.contains(&position),
    };
    let row_count =
        sequences.iter().flat_map(|token_ids| 0..token_ids.len()).filter(|&position| is_output(position)).count();
    let describe_failure = || format!("cannot write {output_path}");
    let mut output = BufWriter::new(File::create(&arguments.output).with_context(describe_failure)?);
    output.write_all(&encode_npy_header(row_count, vocabulary_size)).with_context(describe_failure)?;
    for token_ids in &sequences {
        let logits = match &prediction_group {
            Some(prediction_group) => group.compute_prediction_logits(prediction_group, token_ids)?,
            None => group.compute_logits(token_ids, is_output)?,
        };
        logits.iter().try_for_each(|logit| output.write_all(&logit.to_le_bytes())).with_context(describe_failure)?;
    }
    output.flush().with_context(describe_failure)
}
