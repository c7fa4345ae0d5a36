//! The input of a multi-token-prediction layer.

use caldera_kernels::{Activations, HeadLayout, HeadSource, Norm, Projection};

use super::LayerContext;
use crate::ModelShard;

/// Replaces `embeddings` with the projection of the normalized embeddings and `hidden_states`. `rows` are all rows.
pub fn project_prediction_input(context: &LayerContext, rows: &[u32], hidden_states: &[f32], embeddings: &mut [f32]) {
    let ModelShard { config, weights, kernels, .. } = context.shard;
    let weights = weights.prediction.as_ref().expect("the shard is a multi-token-prediction layer");
    assert_eq!(hidden_states.len(), embeddings.len(), "hidden_states must have one row for each token");
    let hidden_size = config.hidden_size;
    let mut input = Activations::new(rows.len(), 2 * hidden_size, context.shard.get_activation_forms());
    for (part, (values, weights)) in
        [(&*embeddings, &weights.embedding_norm), (hidden_states, &weights.hidden_norm)].into_iter().enumerate()
    {
        let norm = Some(Norm { weights, bias: None, epsilon: config.norm_epsilon });
        let source = HeadSource { head_stride: 0, norm, ..HeadSource::new(values, hidden_size, hidden_size) };
        kernels.write_heads(context.pool, source, (rows, part..part + 1), HeadLayout::Columns, &mut input);
    }
    context.project(
        &input,
        &[Projection { matrix: &weights.projection, rows, output_column: 0 }],
        embeddings,
        hidden_size,
    );
}
