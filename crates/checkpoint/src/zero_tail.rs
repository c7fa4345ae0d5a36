//! Detects a file that has its full size but ends in zeros, as an interrupted copy into a preallocated file does.

use std::collections::BTreeMap;

use crate::checkpoint::ModelFiles;
use crate::error::{Result, ensure};
use crate::tensor::Tensor;

/// Publishers pad vocabularies and MLP widths with zero rows, by at most one row in this many.
const ROWS_PER_PADDING_ROW: usize = 16;
/// The value of `tokenizer.ggml.token_type` for a token that ordinary text produces.
const NORMAL_TOKEN_TYPE: i64 = 1;

/// Fails if the last weights of a file are zero, beyond what padding explains. Biases may be zero, and are skipped.
pub(crate) fn verify_file_tails(model: &ModelFiles) -> Result<()> {
    let tensors = &model.tensors;
    let token_types = model.metadata.as_ref().map(|metadata| metadata.get_integers("tokenizer.ggml.token_type"));
    let vocabulary_size = tensors.output.row_count;
    let last_normal_id = token_types
        .transpose()?
        .flatten()
        .and_then(|types| types.iter().take(vocabulary_size).rposition(|&token_type| token_type == NORMAL_TOKEN_TYPE));
    let max_padding_count = vocabulary_size / ROWS_PER_PADDING_ROW;
    let padding_token_count = last_normal_id.map_or(max_padding_count, |id| vocabulary_size - 1 - id);

    // For each file, its last tensor and the number of trailing rows that may be zero.
    let mut last_tensors: BTreeMap<_, (&Tensor, usize)> = BTreeMap::new();
    // For each file, the tensor whose separate 4-bit scales come last, and their offset.
    let mut last_scales: BTreeMap<_, (&Tensor, u64)> = BTreeMap::new();
    let mut add_tensor = |tensor, padding_row_count| {
        let tensor: &Tensor = tensor;
        if let Some((file, offset, _)) = tensor.locate_nibble_scales() {
            let last = last_scales.entry(&file.path).or_insert((tensor, offset));
            *last = std::cmp::max_by_key(*last, (tensor, offset), |&(_, offset)| offset);
        }
        let last = last_tensors.entry(&tensor.file.path).or_insert((tensor, padding_row_count));
        if tensor.get_file_offset() > last.0.get_file_offset() {
            *last = (tensor, padding_row_count);
        }
    };
    add_tensor(&tensors.embedding, padding_token_count);
    add_tensor(&tensors.output, padding_token_count);
    add_tensor(&tensors.output_norm, 0);
    for layer in &tensors.layers {
        let norms = [&layer.attention_norm, &layer.ffn_norm].into_iter().chain(layer.query_key_norm.iter().flatten());
        let matrices = layer.list_attention_matrices().into_iter().filter(|tensor| tensor.transposition.is_none());
        norms.chain(matrices).chain(&layer.router).for_each(|tensor| add_tensor(tensor, 0));
        for mlp in layer.dense.iter().chain(&layer.experts) {
            add_tensor(&mlp.gate, mlp.gate.row_count / ROWS_PER_PADDING_ROW);
            add_tensor(&mlp.up, mlp.up.row_count / ROWS_PER_PADDING_ROW);
            add_tensor(&mlp.down, 0);
        }
    }
    last_scales.into_values().try_for_each(|(tensor, _)| verify_last_scales(tensor))?;
    last_tensors.into_values().try_for_each(|(tensor, padding_row_count)| verify_last_rows(tensor, padding_row_count))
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

fn verify_last_rows(tensor: &Tensor, padding_row_count: usize) -> Result<()> {
    let mut row = Vec::new();
    let mut zero_row_count = 0;
    while zero_row_count <= padding_row_count {
        let row_index = tensor.row_count - 1 - zero_row_count;
        let offset = tensor.select_rows(row_index..row_index + 1).get_file_offset();
        tensor.file.read_range(offset, tensor.get_stored_row_byte_count(), &mut row)?;
        if row.iter().any(|&byte| byte != 0) {
            break;
        }
        zero_row_count += 1;
    }
    ensure!(
        zero_row_count <= padding_row_count,
        "{}: the file ends in zeros, which cover the last rows of tensor {:?}; its copy or download is incomplete",
        tensor.file.path.display(),
        tensor.name
    );
    Ok(())
}
