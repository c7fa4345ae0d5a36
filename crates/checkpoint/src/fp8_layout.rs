//! Infers which weights of an FP8 matrix share a scale.

/// The last parts of the names of the scales of activations and KV. The engine has its own formats for both.
const ACTIVATION_SCALE_NAMES: [&str; 7] =
    ["input_scale", "input_scale_ub", "activation_scale", "output_scale", "kv_scale", "k_scale", "v_scale"];

pub(crate) fn is_activation_scale(tensor_name: &str) -> bool {
    tensor_name.rsplit('.').next().is_some_and(|name| ACTIVATION_SCALE_NAMES.contains(&name))
}

/// Returns the rows and columns that share a scale, if `scale_shape` has one scale for the matrix or one for each row.
/// A vector for a square matrix could also have one for each column, so it gives `None`.
pub(crate) fn infer_block_shape([row_count, column_count]: [usize; 2], scale_shape: &[usize]) -> Option<[usize; 2]> {
    match *scale_shape {
        [] | [1] | [1, 1] => Some([row_count, column_count]),
        [count, 1] if count == row_count => Some([1, column_count]),
        [count] if count == row_count && count != column_count => Some([1, column_count]),
        _ => None,
    }
}
