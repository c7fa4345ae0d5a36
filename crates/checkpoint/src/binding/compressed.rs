//! Binds the tensors of compressed attention, which have these names in every format.

use caldera_kernels::STREAM_COUNT;

use super::LayerBinder;
use crate::compressed::{CompressedConfig, CompressedTensors, CompressorTensors};
use crate::config::ModelConfig;
use crate::error::Result;
use crate::ngrams::{NgramConfig, NgramTable, NgramTensors};
use crate::tensor::Tensor;

impl LayerBinder<'_> {
    pub(super) fn take_compressed(
        &mut self,
        layer_index: usize,
        config: &CompressedConfig,
    ) -> Result<CompressedTensors> {
        let &ModelConfig { hidden_size, head_count: group_count, head_size: group_size, value_size, .. } = self.config;
        let &CompressedConfig { entry_size, query_rank, index_head_count, index_head_size, .. } = config;
        let layer = config.layers[layer_index];
        let take_norms =
            |_| self.take_pair(["attn.compressor.norm", "attn.indexer.k_norm"], [&[entry_size], &[index_head_size]]);
        let entry_norms = layer.entries.map(take_norms).transpose()?;
        let index_shapes: [&[usize]; 2] =
            [&[index_head_count * index_head_size, query_rank], &[index_head_count, hidden_size]];
        let take_indexer = |_| self.take_pair(["attn.indexer.wq_b", "attn.indexer.weights_proj"], index_shapes);
        let indexer = layer.indexer.map(take_indexer).transpose()?;
        let table = config.ngrams.as_ref().and_then(|ngrams| Some((ngrams, ngrams.find_table(layer_index)?)));
        Ok(CompressedTensors {
            query_down: self.take_pair(["attn.wq_a", "attn.q_norm"], [&[query_rank, hidden_size], &[query_rank]])?,
            query: self.take_weight("attn.wq_b", &[group_count * group_size, query_rank])?,
            window: self.take_pair(["attn.wkv", "attn.kv_norm"], [&[entry_size, hidden_size], &[entry_size]])?,
            sinks: self.take("attn.attn_sink", "", &[group_count * config.group_head_count])?,
            group_output: self.take_weight("attn.wo_a", &[group_count * value_size, group_size])?,
            entry_norms,
            compressor: layer.entries.map(|_| self.take_compressor(config, layer.ratio)).transpose()?,
            indexer,
            ngrams: table.map(|(ngrams, table)| self.take_ngrams(ngrams, table)).transpose()?,
        })
    }

    fn take_pair(&mut self, names: [&str; 2], shapes: [&[usize]; 2]) -> Result<[Tensor; 2]> {
        Ok([self.take_weight(names[0], shapes[0])?, self.take_weight(names[1], shapes[1])?])
    }

    fn take_compressor(&mut self, config: &CompressedConfig, ratio: usize) -> Result<CompressorTensors> {
        let shape = [config.entry_size, self.config.hidden_size];
        Ok(CompressorTensors {
            values: self.take_weight("attn.compressor.wkv", &shape)?,
            gates: (ratio > 1).then(|| self.take_weight("attn.compressor.wgate", &shape)).transpose()?,
            index_key: self.take_weight("attn.indexer.wk", &[config.index_head_size, config.entry_size])?,
        })
    }

    fn take_ngrams(&mut self, config: &NgramConfig, table: &NgramTable) -> Result<NgramTensors> {
        let (hidden_size, input_size) = (self.config.hidden_size, config.count_columns() * config.row_size);
        let mut take_gate = |name| self.take(name, "", &[STREAM_COUNT, hidden_size]);
        Ok(NgramTensors {
            gate: [take_gate("engram.q_weight")?, take_gate("engram.k_weight")?],
            projection: self.take_weight("engram.wkv", &[(STREAM_COUNT + 1) * hidden_size, input_size])?,
            table: self.take_weight("engram.embed", &[table.count_rows(), config.row_size])?,
            column_rows: table.column_rows.clone(),
        })
    }
}
