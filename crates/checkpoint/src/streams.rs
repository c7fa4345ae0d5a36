//! Four residual streams in place of one, which the publishers call hyper-connections.

use caldera_kernels::{STREAM_COEFFICIENT_COUNT, STREAM_COUNT};

use crate::config::{validate_dimension, validate_factor};
use crate::error::{Result, ensure};
use crate::tensor::{Tensor, TensorTable};

const MAX_SINKHORN_ITERATION_COUNT: usize = 1000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct StreamConfig {
    pub sinkhorn_iteration_count: usize,
    pub epsilon: f32,
    pub input: StreamInput,
}

/// Which weights turn the streams into the input of a stage.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StreamInput {
    /// Those that the stage computes. The output head reads the mean.
    Current,
    /// Those that the previous stage computed, also for the output head. The first stage reads stream 0.
    Previous,
}

impl StreamConfig {
    pub(crate) fn validate(&self) -> Result<()> {
        let count = self.sinkhorn_iteration_count;
        validate_dimension("hc_sinkhorn_iters", count, 1)?;
        ensure!(
            count <= MAX_SINKHORN_ITERATION_COUNT,
            "hc_sinkhorn_iters {count} exceeds {MAX_SINKHORN_ITERATION_COUNT}"
        );
        validate_factor("hc_eps", self.epsilon.into())
    }
}

/// What determines the weights of the streams in one stage. See `caldera_kernels::StreamWeights`.
#[derive(Clone, Debug)]
pub struct StreamTensors {
    pub matrix: Tensor,
    pub scales: Tensor,
    pub biases: Tensor,
}

impl StreamTensors {
    /// Returns the tensors of the attention stage and of the MLP stage of the layer that has `prefix`.
    pub(crate) fn take_pair(table: &mut TensorTable, prefix: &str, hidden_size: usize) -> Result<[Self; 2]> {
        let mut take_stage = |stage: &str| -> Result<Self> {
            let mut take = |name: &str, shape: &[usize]| table.take(&format!("{prefix}hc_{stage}_{name}"), shape);
            Ok(Self {
                matrix: take("fn", &[STREAM_COEFFICIENT_COUNT, STREAM_COUNT * hidden_size])?,
                scales: take("scale", &[3])?,
                biases: take("base", &[STREAM_COEFFICIENT_COUNT])?,
            })
        };
        Ok([take_stage("attn")?, take_stage("ffn")?])
    }
}
