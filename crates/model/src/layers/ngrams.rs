//! The n-gram tables. Their columns are split among the ranks like the heads. Before the first layer, each rank looks up its
//! columns of all tables, and a sum to which the others contribute zeros distributes those rows. The rank that updates a
//! row's streams then projects them. See journal/ngram-tables.md.
//!
//! The KV pages hold the class of each token, so a segment needs no earlier token IDs.

use std::ops::Range;

use caldera_checkpoint::{MAX_NGRAM_LENGTH, ModelConfig, NgramConfig, NgramTensors};
use caldera_kernels::{
    Activations, GatedValues, HeadLayout, HeadSource, KvLayer, Matrix, MismatchFlag, Projection, STREAM_COUNT, Streams,
    WeightType, dequantize_row,
};
use caldera_system::split_evenly;

use super::LayerContext;
use crate::weights::{RowTable, Vector, WeightSink};
use crate::{LayerStates, MixerWeights, ModelShard, RankShare, Segment};

/// What the pages hold for a row of an image.
const IMAGE_CLASS: u32 = 1 << 31;
/// The bytes of a table's row in each value of the sum.
const WORD_BYTE_COUNT: usize = 6;
/// It makes the checksum of a row of zeros, which no rank has sent, wrong.
const CHECKSUM_OFFSET: u32 = 1;
/// The rows that share one read of the projection.
const BLOCK_ROW_COUNT: usize = 128;

/// The last layer of the KV cache.
pub const CLASS_LAYER: KvLayer = KvLayer::Words;

pub struct NgramWeights<M = Matrix> {
    projection: M,
    /// The product of both `NgramTensors::gate`.
    gate: Vector,
    /// Classes are below 2^24, so a `Vector` holds them exactly, and has a checksum.
    token_classes: Vector,
    row_type: WeightType,
    /// One for each column of the stored heads, and none in a plan.
    columns: Vec<RowTable>,
}

fn get_config(config: &ModelConfig) -> &NgramConfig {
    config.get_ngrams().expect("the model has n-gram tables")
}

fn get_weights(shard: &ModelShard, layer_index: usize) -> &NgramWeights {
    match &shard.weights.layers[layer_index].mixer {
        MixerWeights::Compressed(weights) => weights.ngrams.as_ref().expect("the layer has an n-gram table"),
        _ => unreachable!("layer {layer_index} does not have compressed attention"),
    }
}

/// Returns the columns that belong to `heads`.
fn get_columns(config: &ModelConfig, heads: &Range<usize>) -> Range<usize> {
    let get_start = |head| split_evenly(get_config(config).count_columns(), config.head_count, head).start;
    get_start(heads.start)..get_start(heads.end)
}

pub fn split_tensors<S: WeightSink>(
    sink: &mut S,
    NgramTensors { projection, table, gate, column_rows }: &NgramTensors,
    config: &ModelConfig,
    share: &RankShare,
) -> Result<NgramWeights<S::Matrix>, S::Error> {
    let elements = 0..STREAM_COUNT * config.hidden_size;
    let (stream_weights, key_weights) =
        (sink.read_values(&gate[0], elements.clone())?, sink.read_values(&gate[1], elements)?);
    let columns = column_rows[get_columns(config, &share.stored_heads)].iter();
    Ok(NgramWeights {
        projection: sink.add_whole_matrix(projection),
        gate: sink.store_vector(stream_weights.iter().zip(key_weights).map(|(left, right)| left * right).collect()),
        token_classes: sink.store_vector(get_config(config).token_classes.iter().map(|&class| class as f32).collect()),
        row_type: table.weight_type,
        columns: columns.filter_map(|rows| sink.add_table(table.select_rows(rows.clone()))).collect(),
    })
}

/// Returns about the memory for each row of a batch, with tables of up to 16 bits.
pub fn predict_row_byte_count(config: &ModelConfig) -> usize {
    config.get_ngrams().map_or(0, |ngrams| 3 * ngrams.tables.len() * ngrams.count_columns() * ngrams.row_size)
}

/// Returns the values of the sum for one row of a table and its checksum.
fn count_words(weights: &NgramWeights, config: &NgramConfig) -> usize {
    weights.row_type.get_row_byte_count(config.row_size).div_ceil(WORD_BYTE_COUNT) + 1
}

/// What this rank looks up for one row.
struct RowLookup {
    classes: [u32; MAX_NGRAM_LENGTH],
    columns: Range<usize>,
}

/// The rows of all tables for one micro-batch.
pub struct NgramRows {
    /// Indexed by row, table, column and word.
    pub sums: Vec<i64>,
    image_flags: Vec<bool>,
    /// This buffer and the remaining ones hold one block of rows.
    table_rows: Vec<f32>,
    input: Activations,
    projections: Vec<f32>,
    block_rows: Vec<u32>,
}

impl NgramRows {
    pub fn new(shard: &ModelShard, config: &NgramConfig, row_capacity: usize) -> Self {
        let (row_count, input_size) = (row_capacity.min(BLOCK_ROW_COUNT), config.count_columns() * config.row_size);
        Self {
            sums: Vec::new(),
            image_flags: Vec::new(),
            table_rows: vec![0.0; row_count * input_size],
            input: Activations::new(row_count, input_size, shard.get_activation_forms()),
            projections: vec![0.0; row_count * (STREAM_COUNT + 1) * shard.config.hidden_size],
            block_rows: (0..row_count as u32).collect(),
        }
    }

    /// Returns the length of one row of `sums` up to the table of layer `end_index`.
    fn count_row_words(shard: &ModelShard, end_index: usize) -> usize {
        let config = get_config(&shard.config);
        let tables = config.tables.iter().filter(|table| table.layer_index < end_index);
        tables.map(|table| config.count_columns() * count_words(get_weights(shard, table.layer_index), config)).sum()
    }

    /// Stores the classes of the tokens of `segments`, and returns the lookup of each row.
    fn store_classes(&mut self, shard: &ModelShard, segments: &[Segment], states: &mut LayerStates) -> Vec<RowLookup> {
        let (config, cache, mut lookups) = (get_config(&shard.config), states.get_kv_cache_mut(), Vec::new());
        let token_classes = &get_weights(shard, config.tables[0].layer_index).token_classes;
        let (padding, class_index) =
            (token_classes[config.padding_token_id] as u32, cache.get_shape().layers.len() - 1);
        let push_class = |[first, second, third, _]: [u32; MAX_NGRAM_LENGTH], class| match class {
            IMAGE_CLASS => [padding; MAX_NGRAM_LENGTH],
            _ => [class, first, second, third],
        };
        self.image_flags.clear();
        for &Segment { token_ids, first_position, pages, attention_split, .. } in segments {
            let (heads, first_head) = (shard.share.get_query_heads(attention_split), shard.share.stored_heads.start);
            let columns = get_columns(&shard.config, &(first_head + heads.start..first_head + heads.end));
            let read_class = |position| cache.read_token_word(class_index, pages, position);
            // A rank that does not compute a segment's heads may lack its earlier tokens.
            let history_length = if columns.is_empty() { 0 } else { first_position.min(MAX_NGRAM_LENGTH - 1) };
            let history = (first_position - history_length..first_position).map(read_class);
            let mut classes = history.fold([padding; MAX_NGRAM_LENGTH], push_class);
            for (position, &token_id) in (first_position..).zip(token_ids) {
                let is_image = shard.config.get_image_token_id() == Some(token_id);
                let class = if is_image { IMAGE_CLASS } else { token_classes[token_id as usize] as u32 };
                cache.store_token_word(class_index, pages, position, class);
                classes = push_class(classes, class);
                lookups.push(RowLookup { classes, columns: columns.clone() });
                self.image_flags.push(is_image);
            }
        }
        lookups
    }

    /// Fills `sums` with this rank's terms.
    pub fn look_up_rows(&mut self, context: &LayerContext, segments: &[Segment], states: &mut LayerStates) {
        let (&LayerContext { shard, pool, .. }, config) = (context, get_config(&context.shard.config));
        let (lookups, row_length) =
            (self.store_classes(shard, segments, states), Self::count_row_words(shard, usize::MAX));
        let first_column = get_columns(&shard.config, &shard.share.stored_heads).start;
        self.sums.resize(lookups.len() * row_length, 0);
        let part_length = lookups.len().div_ceil(pool.get_thread_count());
        pool.run_with(
            lookups.chunks(part_length).zip(self.sums.chunks_mut(part_length * row_length)),
            |_, (lookups, mut sums)| {
                sums.fill(0);
                for (lookup, table) in
                    lookups.iter().flat_map(|lookup| config.tables.iter().map(move |table| (lookup, table)))
                {
                    let weights = get_weights(shard, table.layer_index);
                    let word_count = count_words(weights, config);
                    let table_sums =
                        sums.split_off_mut(..config.count_columns() * word_count).expect("the row has the table");
                    for column in lookup.columns.clone() {
                        let row_index = table.select_row(column, lookup.classes);
                        let (bytes, checksum) =
                            weights.columns[column - first_column].read_bytes(shard.kernels, row_index);
                        encode_row(bytes, checksum, &mut table_sums[column * word_count..][..word_count]);
                    }
                }
            },
        );
        context.record_part(|times| &mut times.norm_ns);
    }

    /// Adds the values of the table of layer `layer_index`, if it has one, to the streams of `rows`. Returns whether the
    /// table's rows match their checksums.
    #[must_use]
    pub fn add_values(
        &mut self,
        context: &LayerContext,
        layer_index: usize,
        rows: Range<usize>,
        streams: &mut Streams,
    ) -> bool {
        let (&LayerContext { shard, pool, .. }, config) = (context, get_config(&context.shard.config));
        if config.find_table(layer_index).is_none() {
            return true;
        }
        let (weights, kernels, input_size) = (get_weights(shard, layer_index), shard.kernels, self.input.get_width());
        let [first_word, end_word, row_length] =
            [layer_index, layer_index + 1, usize::MAX].map(|end_index| Self::count_row_words(shard, end_index));
        let (word_count, byte_count) =
            (count_words(weights, config), weights.row_type.get_row_byte_count(config.row_size));
        let mismatch_flag = MismatchFlag::default();
        for first_row in rows.clone().step_by(BLOCK_ROW_COUNT) {
            let rows = first_row..rows.end.min(first_row + BLOCK_ROW_COUNT);
            let (block_rows, part_length) =
                (&self.block_rows[..rows.len()], rows.len().div_ceil(pool.get_thread_count()));
            let sums = self.sums[rows.start * row_length..rows.end * row_length].chunks(part_length * row_length);
            pool.run_with(sums.zip(self.table_rows.chunks_mut(part_length * input_size)), |_, (sums, values)| {
                let columns = sums.chunks(row_length).flat_map(|row| row[first_word..end_word].chunks(word_count));
                let mut bytes = Vec::new();
                for (words, values) in columns.zip(values.chunks_mut(config.row_size)) {
                    let checksum = decode_row(words, &mut bytes);
                    mismatch_flag.record_check(Some(kernels.compute_checksum(&bytes[..byte_count])) == checksum);
                    dequantize_row(weights.row_type, &bytes[..byte_count], values);
                }
            });
            let source = HeadSource::new(&self.table_rows, input_size, config.row_size);
            kernels.write_heads(
                pool,
                source,
                (block_rows, 0..config.count_columns()),
                HeadLayout::Columns,
                &mut self.input,
            );
            let job = Projection { matrix: &weights.projection, rows: block_rows, output_column: 0 };
            context.project(&self.input, &[job], &mut self.projections, weights.projection.get_layout().output_count);
            let values = GatedValues {
                projections: &self.projections,
                skipped_flags: &self.image_flags[rows.clone()],
                weights: &weights.gate,
                epsilon: shard.config.norm_epsilon,
            };
            kernels.add_gated_values(pool, streams, rows, values);
        }
        context.record_part(|times| &mut times.projection_ns);
        !mismatch_flag.has_mismatch()
    }
}

fn encode_row(bytes: &[u8], checksum: u32, words: &mut [i64]) {
    for (word, bytes) in words.iter_mut().zip(bytes.chunks(WORD_BYTE_COUNT)) {
        *word = bytes.iter().rev().fold(0, |word, &byte| word << 8 | i64::from(byte));
    }
    words[words.len() - 1] = i64::from(checksum) + i64::from(CHECKSUM_OFFSET);
}

/// Replaces `bytes` with those of the row and their padding, and returns its checksum, if that is in range.
fn decode_row(words: &[i64], bytes: &mut Vec<u8>) -> Option<u32> {
    let (checksum, words) = words.split_last()?;
    bytes.clear();
    words.iter().for_each(|word| bytes.extend_from_slice(&word.to_le_bytes()[..WORD_BYTE_COUNT]));
    checksum.wrapping_sub(CHECKSUM_OFFSET.into()).try_into().ok()
}
