//! Binds the tensors of each kind of token mixer.

use super::{LatentNames, LayerBinder, TensorNames, TensorSchema};
use crate::attention::{AttentionKind, IndexerConfig, LatentConfig};
use crate::config::ModelConfig;
use crate::delta::DeltaTensors;
use crate::error::Result;
use crate::mixer_tensors::{
    GroupedTensors, IndexerTensors, LatentTensors, MixerTensors, PoolTensors, SparseTensors, WindowedTensors,
};
use crate::tensor::Tensor;

impl LayerBinder<'_> {
    pub(super) fn take_mixer(&mut self, layer_index: usize, schema: &TensorSchema) -> Result<MixerTensors> {
        let (names, config) = (&schema.names, self.config);
        if let Some(delta) = config.get_layer_delta(layer_index) {
            let qkv = self.take_qkv(names, [config.head_count * delta.shape.head_size; 3])?;
            let tensors = DeltaTensors::take_tensors((self.table, &self.prefix), config, delta.shape, qkv)?;
            return Ok(MixerTensors::Delta(tensors.into()));
        }
        let kv_head_count = config.get_layer_kv_head_count(layer_index);
        let qkv_sizes =
            [config.head_count * config.head_size, kv_head_count * config.head_size, kv_head_count * config.value_size];
        Ok(match &config.attention {
            AttentionKind::Grouped { .. } => MixerTensors::Grouped(self.take_grouped(schema, qkv_sizes)?.into()),
            AttentionKind::Compressed(config) => {
                MixerTensors::Compressed(self.take_compressed(layer_index, config)?.into())
            }
            AttentionKind::Windowed(window) => {
                MixerTensors::Windowed(self.take_windowed(names, qkv_sizes, window.is_windowed[layer_index])?.into())
            }
            AttentionKind::Latent(latent) if latent.indexer.is_none() => {
                MixerTensors::Latent(self.take_latent(names, latent)?.into())
            }
            AttentionKind::Latent(latent) => {
                MixerTensors::Sparse(self.take_sparse(names, latent, latent.get_layer_indexer(layer_index))?.into())
            }
        })
    }

    fn take_grouped(&mut self, schema: &TensorSchema, qkv_sizes: [usize; 3]) -> Result<GroupedTensors> {
        let (names, norm_sizes) = (&schema.names, [self.config.head_size; 2]);
        Ok(GroupedTensors {
            qkv: self.take_qkv(names, qkv_sizes)?,
            qkv_bias: self.take_vectors(schema.qkv_bias, names.qkv, ".bias", qkv_sizes)?,
            query_key_norm: self.take_vectors(schema.query_key_norm, names.query_key_norm, ".weight", norm_sizes)?,
        })
    }

    fn take_windowed(
        &mut self,
        names: &TensorNames,
        qkv_sizes: [usize; 3],
        needs_sinks: bool,
    ) -> Result<WindowedTensors> {
        let sink_name = names.sinks.iter().find(|name| self.has_tensor(name, ""));
        let sink_name = sink_name.or(names.sinks.first().filter(|_| needs_sinks));
        Ok(WindowedTensors {
            qkv: self.take_qkv(names, qkv_sizes)?,
            sinks: sink_name.map(|name| self.take(name, "", &[self.config.head_count])).transpose()?,
        })
    }

    /// Returns the query, key and value matrices. `sizes` are their row counts.
    fn take_qkv(&mut self, names: &TensorNames, sizes: [usize; 3]) -> Result<[Tensor; 3]> {
        let hidden_size = self.config.hidden_size;
        if let Some(name) = names.fused_qkv.filter(|name| self.has_weight(name)) {
            let (row_count, name) = (sizes.iter().sum(), format!("{}{name}.weight", self.prefix));
            let chunk_count = if names.has_chunked_qkv { self.config.kv_head_count } else { 1 };
            let fused = self.table.take_chunked(&name, &[row_count, hidden_size], chunk_count)?;
            let select_part = |index: usize| {
                let starts = (0..chunk_count).map(|chunk| chunk * row_count + sizes[..index].iter().sum::<usize>());
                let runs = starts.map(|start| start / chunk_count..(start + sizes[index]) / chunk_count);
                Tensor::concatenate(runs.map(|rows| fused.select_rows(rows)).collect())
            };
            return Ok([0, 1, 2].map(select_part));
        }
        let mut take_part = |index: usize| self.take_weight(names.qkv[index], &[sizes[index], hidden_size]);
        Ok([take_part(0)?, take_part(1)?, take_part(2)?])
    }

    fn take_head_projections(&mut self, names: &LatentNames, latent: &LatentConfig) -> Result<Vec<[Tensor; 2]>> {
        let ModelConfig { head_count, head_size, value_size, .. } = *self.config;
        let (key_size, latent_size) = (head_size - latent.rope_size, latent.latent_size);
        let select_head =
            |tensor: &Tensor, head: usize, size: usize| tensor.select_rows(head * size..(head + 1) * size);
        if let Some([key_name, value_name]) = names.head_projections.filter(|[name, _]| self.has_weight(name)) {
            // Some converters keep the combined matrix as well, and store the heads of these two as rows.
            self.table.discard(&format!("{}{}.weight", self.prefix, names.kv_up));
            let mut take_heads = |name: &str, [row_count, column_count]: [usize; 2]| {
                let has_head_dimension =
                    self.table.get_shape(&format!("{}{name}.weight", self.prefix)).is_none_or(|shape| shape.len() != 2);
                match has_head_dimension {
                    true => self.take_weight(name, &[head_count, row_count, column_count]),
                    false => self.take_weight(name, &[head_count * row_count, column_count]),
                }
            };
            let (keys, values) =
                (take_heads(key_name, [latent_size, key_size])?, take_heads(value_name, [value_size, latent_size])?);
            return Ok((0..head_count)
                .map(|head| [select_head(&keys, head, latent_size), select_head(&values, head, value_size)])
                .collect());
        }
        let combined = self.take_weight(names.kv_up, &[head_count * (key_size + value_size), latent_size])?;
        let split_head = |head| {
            let rows = select_head(&combined, head, key_size + value_size);
            [rows.select_rows(0..key_size).transpose(), rows.select_rows(key_size..key_size + value_size)]
        };
        Ok((0..head_count).map(split_head).collect())
    }

    fn take_latent(&mut self, names: &TensorNames, latent: &LatentConfig) -> Result<LatentTensors> {
        let (&ModelConfig { hidden_size, head_count, head_size, .. }, latent_names) = (self.config, &names.latent);
        let (query_name, query_input_size) =
            latent.query_rank.map_or((names.qkv[0], hidden_size), |rank| (latent_names.query_up, rank));
        let query = self.take_weight(query_name, &[head_count * head_size, query_input_size])?;
        let [matrix_name, norm_name] = latent_names.query_down;
        let query_down = match latent.query_rank {
            Some(rank) => {
                Some([self.take_weight(matrix_name, &[rank, hidden_size])?, self.take_weight(norm_name, &[rank])?])
            }
            None => None,
        };
        Ok(LatentTensors {
            query,
            query_down,
            kv_down: self
                .take_weight(latent_names.kv_down[0], &[latent.latent_size + latent.rope_size, hidden_size])?,
            latent_norm: self.take_weight(latent_names.kv_down[1], &[latent.latent_size])?,
            head_projections: self.take_head_projections(latent_names, latent)?,
        })
    }

    fn take_sparse(
        &mut self,
        names: &TensorNames,
        config: &LatentConfig,
        indexer: Option<&IndexerConfig>,
    ) -> Result<SparseTensors> {
        let (latent, hidden_size) = (self.take_latent(names, config)?, self.config.hidden_size);
        let query_input_size = config.query_rank.unwrap_or(hidden_size);
        let [index_query, index_key, index_norm, index_weights] = names.latent.indexer;
        let indexer = match indexer {
            Some(indexer) => Some(IndexerTensors {
                query: self.take_weight(index_query, &[indexer.head_count * indexer.head_size, query_input_size])?,
                key: self.take_weight(index_key, &[indexer.head_size, hidden_size])?,
                key_norm: self.take_weight(index_norm, &[indexer.head_size])?,
                key_bias: self.take(index_norm, ".bias", &[indexer.head_size])?,
                head_weights: self.take_weight(index_weights, &[indexer.head_count, hidden_size])?,
                pool: match indexer.pool_size {
                    1 => None,
                    pool_size => Some(PoolTensors {
                        gates: self.take(PoolTensors::GATE_NAME, "", &[indexer.head_size, hidden_size])?,
                        biases: self.take(PoolTensors::BIAS_NAME, "", &[pool_size, indexer.head_size])?,
                    }),
                },
            }),
            None => None,
        };
        // Some files repeat an indexer's tensors in the layers that share its selection.
        for name in names.latent.indexer {
            [".weight", ".bias"]
                .iter()
                .for_each(|suffix| self.table.discard(&format!("{}{name}{suffix}", self.prefix)));
        }
        Ok(SparseTensors { latent, indexer })
    }
}
