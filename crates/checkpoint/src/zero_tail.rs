//! Detects a file that has its full size but ends in zeros, as an interrupted copy into a preallocated file does.

use serde_json::Value;
use std::collections::BTreeMap;

use crate::checkpoint::{Checkpoint, TokenizerSource};
use crate::error::{Result, ensure};
use crate::tensor::Tensor;
use crate::text_files::TextFiles;

/// Publishers pad vocabularies and MLP widths with zero rows, by at most one row in this many.
const ROWS_PER_PADDING_ROW: usize = 16;
/// The value of `tokenizer.ggml.token_type` for a token that ordinary text produces.
const NORMAL_TOKEN_TYPE: i64 = 1;

/// What can explain zero rows at the end of a tensor.
#[derive(Clone, Copy)]
enum Padding<'a> {
    None,
    UnusedTokens,
    /// Unused channels of an MLP are also zero in this other matrix.
    UnusedChannels(&'a Tensor),
}

/// Fails if the last weights of a file are zero, beyond what padding explains. Biases may be zero, and are skipped.
pub(crate) fn verify_file_tails(checkpoint: &Checkpoint) -> Result<()> {
    let tensors = checkpoint.get_tensors();
    let mut last_tensors: BTreeMap<_, (&Tensor, Padding)> = BTreeMap::new();
    // For each file, the tensor whose separate 4-bit scales come last, and their offset.
    let mut last_scales: BTreeMap<_, (&Tensor, u64)> = BTreeMap::new();
    let mut add_tensor = |tensor, padding| {
        let tensor: &Tensor = tensor;
        if let Some((file, offset, _)) = tensor.locate_nibble_scales() {
            let last = last_scales.entry(&file.path).or_insert((tensor, offset));
            *last = std::cmp::max_by_key(*last, (tensor, offset), |&(_, offset)| offset);
        }
        for (tensor, padding) in
            [(tensor, padding)].into_iter().chain(tensor.get_fp8_scales().map(|scales| (&scales.scales, padding)))
        {
            let last = last_tensors.entry(&tensor.file.path).or_insert((tensor, padding));
            if tensor.get_file_offset() > last.0.get_file_offset() {
                *last = (tensor, padding);
            }
        }
    };
    add_tensor(&tensors.embedding, Padding::UnusedTokens);
    add_tensor(&tensors.output, Padding::UnusedTokens);
    add_tensor(&tensors.output_norm, Padding::None);
    for layer in &tensors.layers {
        let norms = [&layer.attention_norm, &layer.ffn_norm].into_iter().chain(layer.mixer.list_head_norms());
        let matrices = layer.list_attention_matrices().into_iter().filter(|tensor| tensor.transposition.is_none());
        norms.chain(matrices).chain(&layer.router).for_each(|tensor| add_tensor(tensor, Padding::None));
        layer.mixer.get_ngram_table().into_iter().for_each(|table| add_tensor(table, Padding::UnusedChannels(table)));
        for mlp in layer.dense.iter().chain(&layer.experts) {
            add_tensor(&mlp.gate, Padding::UnusedChannels(&mlp.up));
            add_tensor(&mlp.up, Padding::UnusedChannels(&mlp.gate));
            add_tensor(&mlp.down, Padding::None);
        }
    }
    last_scales.into_values().try_for_each(|(tensor, _)| verify_last_scales(tensor))?;
    last_tensors.into_values().try_for_each(|(tensor, padding)| verify_last_rows(checkpoint, tensor, padding))
}

fn verify_last_scales(tensor: &Tensor) -> Result<()> {
    let last_rows =
        tensor.select_rows(tensor.row_count - 1 - tensor.row_count / ROWS_PER_PADDING_ROW..tensor.row_count);
    let (mut scales, (file, offset, byte_count)) =
        (Vec::new(), last_rows.locate_nibble_scales().expect("it has scales"));
    file.read_range(offset, byte_count, &mut scales)?;
    ensure!(
        scales.iter().any(|&scale| scale != 0),
        "{}: the file ends in zeros, which cover the last scales of tensor {:?}; its copy or download is incomplete",
        file.path.display(),
        tensor.name
    );
    Ok(())
}

/// Returns whether the last `row_count` rows of `tensor` are zero.
fn has_zero_tail(tensor: &Tensor, row_count: usize) -> Result<bool> {
    let rows = tensor.select_rows(tensor.row_count - row_count..tensor.row_count);
    let mut bytes = Vec::new();
    tensor.file.read_range(rows.get_file_offset(), row_count * tensor.get_stored_row_byte_count(), &mut bytes)?;
    Ok(bytes.iter().all(|&byte| byte == 0))
}

/// Returns the greatest ID of the tokens for ordinary text and for the end of a turn, if the tokenizer is known.
fn find_last_used_token(checkpoint: &Checkpoint) -> Result<Option<usize>> {
    let metadata = match checkpoint.get_tokenizer_source() {
        TokenizerSource::Gguf(metadata) => metadata,
        TokenizerSource::Directory(files) => return Ok(find_last_directory_token(files)),
    };
    let token_types = metadata.get_integers("tokenizer.ggml.token_type")?.unwrap_or_default();
    let stop_id = metadata.get_count("tokenizer.ggml.eos_token_id")?.unwrap_or(0);
    Ok(token_types.iter().rposition(|&token_type| token_type == NORMAL_TOKEN_TYPE).map(|id| id.max(stop_id)))
}

/// Ignores unreadable files, which the loader of the tokenizer reports.
fn find_last_directory_token(files: &TextFiles) -> Option<usize> {
    let read_text = |name| files.get_text(name).ok().flatten().unwrap_or_default();
    let [tokenizer, config, generation_config]: [Value; 3] =
        ["tokenizer.json", "config.json", "generation_config.json"]
            .map(|name| read_text(name).parse().unwrap_or_default());
    let word_ids = tokenizer["model"]["vocab"].as_object().into_iter().flatten().filter_map(|(_, id)| id.as_u64());
    let last_word_id =
        word_ids.max().or_else(|| (read_text("tiktoken.model").lines().count() as u64).checked_sub(1))?;
    let added_words =
        tokenizer["added_tokens"].as_array().into_iter().flatten().filter(|token| token["special"] == false);
    let stop_ids = [&config["eos_token_id"], &generation_config["eos_token_id"]];
    let stop_ids = stop_ids.into_iter().flat_map(|ids| ids.as_array().map_or(std::slice::from_ref(ids), Vec::as_slice));
    let further_ids = added_words.map(|token| &token["id"]).chain(stop_ids).filter_map(Value::as_u64);
    Some(further_ids.fold(last_word_id, u64::max) as usize)
}

fn verify_last_rows(checkpoint: &Checkpoint, tensor: &Tensor, padding: Padding) -> Result<()> {
    if !has_zero_tail(tensor, 1)? {
        return Ok(());
    }
    let max_padding_count = tensor.row_count / ROWS_PER_PADDING_ROW;
    let padding_count = match padding {
        Padding::UnusedTokens => {
            find_last_used_token(checkpoint)?.map_or(max_padding_count, |id| (tensor.row_count - 1).saturating_sub(id))
        }
        Padding::UnusedChannels(other) if has_zero_tail(other, 1)? => max_padding_count,
        _ => 0,
    };
    ensure!(
        !has_zero_tail(tensor, padding_count + 1)?,
        "{}: the file ends in zeros, which cover the last rows of tensor {:?}; its copy or download is incomplete",
        tensor.file.path.display(),
        tensor.name
    );
    Ok(())
}
