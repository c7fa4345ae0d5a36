//! The tensors of a model, by their roles in the forward pass.

use caldera_kernels::WeightType;

use crate::error::{Result, ensure};
use crate::mixer_tensors::MixerTensors;
use crate::streams::StreamTensors;
use crate::tensor::Tensor;

#[derive(Clone, Debug)]
pub struct ModelTensors {
    pub embedding: Tensor,
    /// Only in a model from `Checkpoint::get_prediction_model`.
    pub prediction: Option<PredictionTensors>,
    pub layers: Vec<LayerTensors>,
    pub output_norm: Tensor,
    /// The embedding matrix again if the model ties them.
    pub output: Tensor,
}

/// The input of a multi-token-prediction layer: `projection` of the normalized embedding and hidden state, in this order.
#[derive(Clone, Debug)]
pub struct PredictionTensors {
    pub embedding_norm: Tensor,
    pub hidden_norm: Tensor,
    pub projection: Tensor,
}

#[derive(Clone, Debug)]
pub struct LayerTensors {
    pub attention_norm: Tensor,
    pub mixer: MixerTensors,
    /// Projects the mixer's heads to the residual.
    pub output: Tensor,
    pub output_bias: Option<Tensor>,
    pub ffn_norm: Tensor,
    /// The dense MLP or the shared expert.
    pub dense: Option<MlpTensors>,
    pub router: Option<Tensor>,
    pub selection_bias: Option<Tensor>,
    /// Replaces `selection_bias` for rows with `ModelConfig::get_image_token_id`.
    pub image_selection_bias: Option<Tensor>,
    pub experts: Vec<MlpTensors>,
    /// Of the attention stage and of the MLP stage.
    pub streams: Option<[StreamTensors; 2]>,
}

#[derive(Clone, Debug)]
pub struct MlpTensors {
    pub gate: Tensor,
    pub up: Tensor,
    pub down: Tensor,
}

impl LayerTensors {
    /// Returns `MixerTensors::list_matrices`, followed by `output`.
    pub fn list_attention_matrices(&self) -> Vec<&Tensor> {
        self.mixer.list_matrices().into_iter().map(|(_, matrix)| matrix).chain([&self.output]).collect()
    }
}

impl ModelTensors {
    /// Returns whether more than half of the weights of the attention and MLP matrices have at least 8 bits.
    pub fn is_mostly_8_bit_or_wider(&self) -> bool {
        2 * self.count_weights(Tensor::is_8_bit_or_wider) > self.count_weights(|_| true)
    }

    /// Returns the type that the most weights of the attention and MLP matrices have.
    pub fn find_main_weight_type(&self) -> WeightType {
        let count_weights = |&weight_type: &WeightType| self.count_weights(|tensor| tensor.weight_type == weight_type);
        WeightType::ALL.into_iter().max_by_key(count_weights).expect("there are weight types")
    }

    fn count_weights(&self, is_counted: impl Fn(&Tensor) -> bool) -> usize {
        let matrices = self.layers.iter().flat_map(|layer| {
            let mlp_tensors = layer.dense.iter().chain(&layer.experts).flat_map(|mlp| [&mlp.gate, &mlp.up, &mlp.down]);
            layer.list_attention_matrices().into_iter().chain(mlp_tensors)
        });
        matrices.filter(|tensor| is_counted(tensor)).map(|tensor| tensor.row_count * tensor.column_count).sum()
    }

    /// Quantizes the float matrices of every layer, except routers, to `weight_type`. The embedding and output
    /// matrices become Q8_0, because their error reaches the logits directly.
    pub(crate) fn set_quantization(&mut self, weight_type: WeightType) -> Result<()> {
        ensure!(
            matches!(weight_type, WeightType::Q8_0 | WeightType::Q4_0),
            "quantization at load supports Q8_0 and Q4_0, not {weight_type}"
        );
        self.embedding.set_quantization(WeightType::Q8_0);
        self.output.set_quantization(WeightType::Q8_0);
        self.prediction.iter_mut().for_each(|prediction| prediction.projection.set_quantization(WeightType::Q8_0));
        for layer in &mut self.layers {
            layer.mixer.list_matrices_mut().into_iter().for_each(|(_, matrix)| matrix.set_quantization(weight_type));
            layer.output.set_quantization(weight_type);
            for mlp in layer.dense.iter_mut().chain(&mut layer.experts) {
                [&mut mlp.gate, &mut mlp.up, &mut mlp.down]
                    .into_iter()
                    .for_each(|tensor| tensor.set_quantization(weight_type));
            }
        }
        Ok(())
    }
}
