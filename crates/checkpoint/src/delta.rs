//! Layers with the gated delta rule, which keep a recurrent state instead of keys and values.

use caldera_kernels::{BLOCK_WIDTH, DeltaShape, MAX_HEAD_SIZE};

use crate::config::ModelConfig;
use crate::error::{Result, ensure};
use crate::tensor::{Tensor, TensorTable};

/// The delta layers have `ModelConfig::head_count` heads.
#[derive(Clone, Debug, PartialEq)]
pub struct DeltaConfig {
    /// For each layer.
    pub is_delta: Vec<bool>,
    pub shape: DeltaShape,
    /// The lower bound of the logarithm of a decay.
    pub min_log_decay: f32,
}

impl DeltaConfig {
    /// Returns the number of delta layers before layer `layer_index`.
    pub fn count_layers(&self, layer_index: usize) -> usize {
        self.is_delta[..layer_index].iter().filter(|&&is_delta| is_delta).count()
    }

    pub(crate) fn validate(&self) -> Result<()> {
        let (DeltaShape { head_size, tap_count }, bound) = (self.shape, self.min_log_decay);
        ensure!(
            (1..=MAX_HEAD_SIZE).contains(&head_size) && head_size.is_multiple_of(BLOCK_WIDTH),
            "the linear attention's head_dim {head_size} is not a multiple of {BLOCK_WIDTH} up to {MAX_HEAD_SIZE}"
        );
        ensure!(
            (1..=DeltaShape::MAX_TAP_COUNT).contains(&tap_count),
            "short_conv_kernel_size {tap_count} is outside 1..={}",
            DeltaShape::MAX_TAP_COUNT
        );
        ensure!(bound.is_finite() && bound < 0.0, "gate_lower_bound {bound} is not a negative finite number");
        ensure!(self.is_delta.contains(&false), "layer_types with only linear_attention is not supported");
        Ok(())
    }
}

impl ModelConfig {
    /// Returns `None` unless the model has recurrent state.
    pub fn get_delta(&self) -> Option<&DeltaConfig> {
        self.get_latent()?.delta.as_ref()
    }

    /// Returns the configuration of the delta rule if layer `layer_index` has it.
    pub fn get_layer_delta(&self, layer_index: usize) -> Option<&DeltaConfig> {
        self.get_delta().filter(|delta| delta.is_delta[layer_index])
    }
}

#[derive(Clone, Debug)]
pub struct DeltaTensors {
    pub qkv: [Tensor; 3],
    /// Each has a row of taps for each channel.
    pub convolutions: [Tensor; 3],
    /// From the hidden state to the head size, for the decay and for the output gate.
    pub low_rank_inputs: [Tensor; 2],
    /// From there to the channels of all heads.
    pub low_rank_outputs: [Tensor; 2],
    /// One row for each head: the logit of the update's strength.
    pub update: Tensor,
    pub log_decay_rates: Tensor,
    pub decay_biases: Tensor,
    pub output_norm: Tensor,
}

impl DeltaTensors {
    pub(crate) const CONVOLUTION_NAMES: [&str; 3] = ["self_attn.q_conv1d", "self_attn.k_conv1d", "self_attn.v_conv1d"];
    pub(crate) const LOW_RANK_INPUT_NAMES: [&str; 2] = ["self_attn.f_a_proj", "self_attn.g_a_proj"];
    pub(crate) const LOW_RANK_OUTPUT_NAMES: [&str; 2] = ["self_attn.f_b_proj", "self_attn.g_b_proj"];
    pub(crate) const UPDATE_NAME: &str = "self_attn.b_proj";
    pub(crate) const OUTPUT_NORM_NAME: &str = "self_attn.o_norm";
    /// These two have no suffix.
    pub(crate) const LOG_DECAY_RATE_NAME: &str = "self_attn.A_log";
    pub(crate) const DECAY_BIAS_NAME: &str = "self_attn.dt_bias";

    /// Takes the tensors other than `qkv` of the layer that has `prefix`.
    pub(crate) fn take_tensors(
        (table, prefix): (&mut TensorTable, &str),
        &ModelConfig { hidden_size, head_count, .. }: &ModelConfig,
        DeltaShape { head_size, tap_count }: DeltaShape,
        qkv: [Tensor; 3],
    ) -> Result<Self> {
        let width = head_count * head_size;
        let log_decay_rates = table.take(&format!("{prefix}{}", Self::LOG_DECAY_RATE_NAME), &[head_count])?;
        let decay_biases = table.take(&format!("{prefix}{}", Self::DECAY_BIAS_NAME), &[width])?;
        let mut take = |name: &str, shape: &[usize]| table.take(&format!("{prefix}{name}.weight"), shape);
        let [query_taps, key_taps, value_taps] = Self::CONVOLUTION_NAMES.map(|name| take(name, &[width, 1, tap_count]));
        let [decay_input, gate_input] = Self::LOW_RANK_INPUT_NAMES.map(|name| take(name, &[head_size, hidden_size]));
        let [decay_output, gate_output] = Self::LOW_RANK_OUTPUT_NAMES.map(|name| take(name, &[width, head_size]));
        Ok(Self {
            qkv,
            convolutions: [query_taps?, key_taps?, value_taps?],
            low_rank_inputs: [decay_input?, gate_input?],
            low_rank_outputs: [decay_output?, gate_output?],
            update: take(Self::UPDATE_NAME, &[head_count, hidden_size])?,
            log_decay_rates,
            decay_biases,
            output_norm: take(Self::OUTPUT_NORM_NAME, &[head_size])?,
        })
    }

    pub(crate) fn list_tensors_mut(&mut self) -> impl Iterator<Item = &mut Tensor> {
        let Self {
            qkv,
            convolutions,
            low_rank_inputs,
            low_rank_outputs,
            update,
            log_decay_rates,
            decay_biases,
            output_norm,
        } = self;
        let arrays = qkv.iter_mut().chain(convolutions).chain(low_rank_inputs).chain(low_rank_outputs);
        arrays.chain([update, log_decay_rates, decay_biases, output_norm])
    }
}
