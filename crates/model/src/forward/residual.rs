//! The residual stream of a micro-batch, and the integer sums that each stage adds to it.

use std::ops::Range;
use std::task::{Poll, ready};

use caldera_collective::{CollectiveError, Communicator, SumConsumer, SumShape, Tile, Wait};
use caldera_kernels::{ResidualAdder, ResidualUpdate, StreamAddends, StreamQuanta};
use caldera_system::AlignedBuffer;

use super::Stage;
use super::checksum::Checksum;
use super::scattered_rows::ScatteredRows;
use super::segment::SegmentList;
use super::streams::ResidualStreams;
use super::sum_sender::SumSender;
use crate::ModelShard;
use crate::layers::ngrams::NgramRows;
use crate::layers::{LayerContext, StageInput, StageOutput};

pub struct Residual {
    hidden_size: usize,
    /// With scattered rows, only the own rows are current before the output head.
    pub(super) values: AlignedBuffer<f32>,
    /// `None` for a model with one stream.
    pub(super) streams: Option<ResidualStreams>,
    /// Multiples of `quanta`. A reduction takes them, and with them those of the stage's last product, which it never stores.
    sums: AlignedBuffer<i64>,
    /// See `StageOutput::checksum`. All sums are zero if it is `None`.
    sum_checksum: Option<i64>,
    /// See `BatchLayout::has_row_major_sums`. A reduction then leaves its result in `sums`.
    pub is_row_major: bool,
    /// Whether a reduction has begun and not yet delivered its result.
    pub is_reducing: bool,
    /// The result of the last reduction, until `add_and_normalize` takes it.
    checksum_difference: i64,
    /// This field and the next two have one entry for each row.
    pub quanta: Vec<f32>,
    /// Set for a row whose residual is not finite. Unlike `overflow_counts`, it is equal on all ranks.
    pub non_finite_flags: Vec<bool>,
    overflow_counts: Vec<i64>,
}

/// `difference` is the result of `Residual::add_and_normalize`, or with scattered rows its total over all ranks.
pub fn verify_checksum_difference(difference: i64) -> Result<(), CollectiveError> {
    if difference == 0 { Ok(()) } else { Err(CollectiveError::ChecksumMismatch) }
}

impl Residual {
    pub fn new(shard: &ModelShard, row_capacity: usize) -> Self {
        let hidden_size = shard.config.hidden_size;
        // Threads write these vectors in every stage, and the spare capacity keeps them on different cache lines.
        let padded_capacity = row_capacity + 128;
        Self {
            hidden_size,
            values: AlignedBuffer::new(row_capacity * hidden_size),
            streams: shard.config.streams.map(|_| ResidualStreams::new(shard, row_capacity)),
            sums: AlignedBuffer::new(row_capacity * hidden_size),
            sum_checksum: None,
            is_row_major: false,
            is_reducing: false,
            checksum_difference: 0,
            quanta: Vec::with_capacity(padded_capacity),
            non_finite_flags: Vec::with_capacity(padded_capacity),
            overflow_counts: Vec::with_capacity(padded_capacity),
        }
    }

    pub fn get_row_count(&self) -> usize {
        self.quanta.len()
    }

    fn set_row_count(&mut self, row_count: usize) {
        self.quanta.resize(row_count, 0.0);
        self.non_finite_flags.resize(row_count, false);
        self.overflow_counts.resize(row_count, 0);
    }

    /// Takes the rows of `segments`, embeds `rows`, and discards the sums of an unfinished pass.
    pub(super) fn embed_tokens(&mut self, context: &LayerContext, segments: &SegmentList, rows: Range<usize>) {
        let token_ids = &segments.token_ids;
        if self.sum_checksum.take().is_some() {
            self.get_sums().fill(0);
        }
        (self.is_reducing, self.checksum_difference) = (false, 0);
        self.set_row_count(0);
        self.set_row_count(token_ids.len());
        if let Some(streams) = &mut self.streams {
            streams.streams.begin_rows(rows.clone());
            streams.is_restored = false;
        }
        let (ModelShard { config, weights, .. }, hidden_size) = (context.shard, self.hidden_size);
        let part_row_count = rows.len().div_ceil(context.pool.get_thread_count()).max(1);
        let values = &mut self.get_values_mut()[rows.start * hidden_size..rows.end * hidden_size];
        let parts = rows.step_by(part_row_count).zip(values.chunks_mut(part_row_count * hidden_size));
        context.pool.run_with(parts, |_, (first_row, values)| {
            for (row_index, row) in (first_row..).zip(values.chunks_mut(hidden_size)) {
                match segments.find_image_row(row_index, hidden_size) {
                    Some(image_row) => row.copy_from_slice(image_row),
                    None => weights.embedding.read_row(token_ids[row_index], row),
                }
                row.iter_mut().for_each(|value| *value *= config.embedding_multiplier);
            }
        });
    }

    pub fn get_row(&self, row: usize) -> &[f32] {
        &self.values[row * self.hidden_size..][..self.hidden_size]
    }

    /// Returns what `rows` pass to the next layer, which is all their streams if they have several.
    pub fn get_layer_state(&self, rows: Range<usize>) -> &[f32] {
        match &self.streams {
            Some(streams) => streams.streams.get_rows(rows),
            None => &self.values[rows.start * self.hidden_size..rows.end * self.hidden_size],
        }
    }

    /// Replaces the embeddings with a result of `get_layer_state`.
    pub fn restore_layer_state(&mut self, state: &[f32]) {
        let Some(streams) = &mut self.streams else { return self.get_values_mut().copy_from_slice(state) };
        streams.streams.get_rows_mut(0..self.quanta.len()).copy_from_slice(state);
        streams.is_restored = true;
        self.get_values_mut().fill(0.0);
    }

    /// Panics unless the model has n-gram tables.
    pub fn get_ngram_rows(&mut self) -> &mut NgramRows {
        self.streams.as_mut().and_then(|streams| streams.ngrams.as_mut()).expect("the model has n-gram tables")
    }

    pub fn has_ngram_rows(&self) -> bool {
        self.streams.as_ref().is_some_and(|streams| streams.ngrams.is_some())
    }

    pub fn get_values_mut(&mut self) -> &mut [f32] {
        &mut self.values[..self.quanta.len() * self.hidden_size]
    }

    pub fn get_sums(&mut self) -> &mut [i64] {
        &mut self.sums[..self.quanta.len() * self.hidden_size]
    }

    /// Returns the buffers to which a stage adds its output.
    pub fn get_output(&mut self) -> StageOutput<'_> {
        let (sums, checksum) = (&mut self.sums[..self.quanta.len() * self.hidden_size], &mut self.sum_checksum);
        StageOutput { first_row: 0, sums, overflow_counts: &mut self.overflow_counts, checksum, runner: None }
    }

    /// Calls `add_product` for the last product of a stage, if it has one left, and begins the reduction of the stage's
    /// output on the channel of `links`, unless that is row-major.
    pub fn complete_output(
        &mut self,
        context: &LayerContext,
        links: Option<(&mut Communicator, usize)>,
        scattered_rows: Option<&ScatteredRows>,
        add_product: impl FnOnce(StageOutput),
    ) -> Result<(), CollectiveError> {
        let Some((communicator, channel)) = links.filter(|_| !self.is_row_major) else {
            add_product(self.get_output());
            return Ok(());
        };
        let mut sender = SumSender { communicator, channel, shape: self.get_sum_shape(scattered_rows), result: None };
        add_product(StageOutput { runner: Some(&mut sender), ..self.get_output() });
        if sender.result.is_none() {
            StageOutput { runner: Some(&mut sender), ..self.get_output() }.finish_products(context, std::iter::empty());
        }
        sender.result.expect("the runner was called")?;
        (self.sum_checksum, self.is_reducing) = (None, true);
        Ok(())
    }

    fn get_sum_shape(&self, scattered_rows: Option<&ScatteredRows>) -> SumShape {
        let row_bounds = scattered_rows.into_iter().flat_map(ScatteredRows::get_bounds).copied().collect();
        let (row_count, row_length, is_row_major) = (self.quanta.len(), self.hidden_size, self.is_row_major);
        SumShape { row_count, row_length, row_bounds, has_checksum: true, is_row_major }
    }

    /// Begins or continues the reduction of a stage's output. Unless it is row-major, it adds its result to the residual.
    pub fn poll_reduction(
        &mut self,
        context: &LayerContext,
        (communicator, channel): (&mut Communicator, usize),
        scattered_rows: Option<&ScatteredRows>,
        wait: Wait,
    ) -> Poll<Result<(), CollectiveError>> {
        if self.is_row_major {
            // With `Some`, the next pass discards what an unfinished reduction has added.
            let (shape, checksum) = (self.get_sum_shape(scattered_rows), *self.sum_checksum.get_or_insert(0));
            let is_first_call = !std::mem::replace(&mut self.is_reducing, true);
            if let Some(flag) = context.shard.sum_mismatch_flag.as_ref().filter(|_| is_first_call) {
                flag.record_check(context.shard.kernels.compute_sum_checksum(self.get_sums()) == checksum);
            }
            let sums = (&shape, self.get_sums(), checksum);
            let checksum = ready!(communicator.poll_row_major_reduction(context.pool, channel, sums, wait))?;
            (self.sum_checksum, self.is_reducing) = (Some(checksum), false);
            return Poll::Ready(Ok(()));
        }
        if !self.is_reducing {
            self.complete_output(context, Some((communicator, channel)), scattered_rows, |_| {})?;
        }
        let adder = ResidualAdder::new(context.shard.kernels, &mut self.values, &self.quanta, self.hidden_size);
        // SAFETY: a reduction delivers disjoint tiles of its shape.
        let add_tile =
            |tile: &Tile, sums: &[i64]| unsafe { adder.add_tile(tile.rows.clone(), tile.panels.clone(), sums) };
        let prefetch_tile = &|tile: &Tile| adder.prefetch_tile(tile.rows.clone(), tile.panels.clone());
        let consumer = SumConsumer { prefetch_tile, consume_sums: &add_tile };
        self.checksum_difference = ready!(communicator.poll_reduction(context.pool, channel, consumer, wait))?;
        self.is_reducing = false;
        Poll::Ready(Ok(()))
    }

    /// Adds the sums of the previous stage to `rows`, unless a reduction has, and computes their input for `stage`.
    /// The sums of the other rows must be zero. Returns the checksum less that of the added sums.
    pub fn add_and_normalize(
        &mut self,
        context: &LayerContext,
        stage: Stage,
        rows: Range<usize>,
        input: &mut StageInput,
    ) -> i64 {
        let checksum = self.sum_checksum.take();
        let added_checksum = match self.streams {
            None => self.normalize_rows(context, stage, rows, checksum.is_some(), input),
            Some(_) => self.advance_streams(context, stage, rows, checksum.is_some(), input),
        };
        context.record_part(|times| &mut times.norm_ns);
        checksum.unwrap_or(std::mem::take(&mut self.checksum_difference)).wrapping_sub(added_checksum)
    }

    /// Computes the input of the output head from the final hidden states of all rows.
    pub fn normalize_hidden_states(&mut self, context: &LayerContext, input: &mut StageInput) {
        self.normalize_rows(context, Stage::OutputHead, 0..self.get_row_count(), false, input);
        context.record_part(|times| &mut times.norm_ns);
    }

    /// Like `normalize_rows`, with several streams.
    fn advance_streams(
        &mut self,
        context: &LayerContext,
        stage: Stage,
        rows: Range<usize>,
        has_sums: bool,
        input: &mut StageInput,
    ) -> i64 {
        let (ModelShard { kernels, numerics, .. }, pool) = (context.shard, context.pool);
        let streams = self.streams.as_mut().expect("the model has streams");
        let mut checksum = 0;
        if !std::mem::take(&mut streams.is_restored) {
            let sums = has_sums.then_some(&mut *self.sums);
            let addends = StreamAddends { values: &mut self.values, sums, quanta: &self.quanta };
            checksum = kernels.add_to_streams(pool, &mut streams.streams, rows.clone(), addends);
        }
        if let (Some(ngrams), Stage::Attention(layer_index)) = (&mut streams.ngrams, stage) {
            // Damaged rows of a table are reported like damaged sums.
            checksum = checksum
                .wrapping_add((!ngrams.add_values(context, layer_index, rows.clone(), &mut streams.streams)).into());
        }
        let (quanta, failed) = (&mut self.quanta, &mut self.non_finite_flags);
        let quanta = StreamQuanta { quanta, failed, fraction_bits: numerics.precision.get_fraction_bits() };
        streams.weight_rows(context, stage, rows.clone(), quanta);
        let target = if stage == Stage::OutputHead { &mut self.values } else { &mut streams.inputs };
        kernels.collapse_streams(pool, &mut streams.streams, rows.clone(), target);
        self.normalize_rows(context, stage, rows, false, input);
        checksum
    }

    /// Returns the checksum of the sums that it added.
    fn normalize_rows(
        &mut self,
        context: &LayerContext,
        stage: Stage,
        rows: Range<usize>,
        has_sums: bool,
        input: &mut StageInput,
    ) -> i64 {
        let ModelShard { config, kernels, numerics, .. } = context.shard;
        let (first_value, mut unused_quanta) = (rows.start * self.hidden_size, Vec::new());
        let (values, quanta) = match self.streams.as_mut().filter(|_| stage != Stage::OutputHead) {
            None => (&mut self.values, &mut self.quanta[rows.clone()]),
            Some(streams) => {
                unused_quanta.resize(rows.len(), 0.0);
                (&mut streams.inputs, &mut unused_quanta[..])
            }
        };
        let update = ResidualUpdate {
            row_count: rows.len(),
            first_output_row: rows.start,
            residual: &mut values[first_value..],
            sums: has_sums.then_some(&mut self.sums[first_value..]),
            bias: stage.get_residual_bias(context.shard),
            quanta,
            failed: &mut self.non_finite_flags[rows],
            fraction_bits: numerics.precision.get_fraction_bits(),
            norm_weight: stage.get_norm_weight(context.shard),
            epsilon: config.norm_epsilon,
        };
        kernels.advance_residual(context.pool, update, &mut input.activations)
    }

    /// Moves `rows`, which ascend, to the front and removes the others. The sums must be zero.
    pub fn keep_rows(&mut self, rows: &[usize]) {
        let hidden_size = self.hidden_size;
        for (target, &source) in rows.iter().enumerate() {
            self.get_values_mut().copy_within(source * hidden_size..(source + 1) * hidden_size, target * hidden_size);
            self.streams.iter_mut().for_each(|streams| streams.streams.copy_row(source, target));
            self.quanta[target] = self.quanta[source];
            self.non_finite_flags[target] = self.non_finite_flags[source];
            self.overflow_counts[target] = self.overflow_counts[source];
        }
        self.set_row_count(rows.len());
    }

    pub fn list_rows(&self) -> impl Iterator<Item = &[f32]> {
        (0..self.get_row_count()).map(|row| self.get_row(row))
    }

    /// Returns, for each row, whether this rank saw a non-finite or out-of-range value.
    pub fn list_failures(&self) -> impl Iterator<Item = bool> {
        let flags = self.non_finite_flags.iter().zip(&self.overflow_counts);
        flags.map(|(&is_non_finite, &overflow_count)| is_non_finite || overflow_count != 0)
    }

    /// Non-finite rows are left out, because the bits of a NaN depend on the instruction set.
    pub fn update_checksum(&self, checksum: &mut Checksum, is_final: bool) {
        for (row, &is_non_finite) in self.non_finite_flags.iter().enumerate() {
            let row = if is_final { self.get_row(row) } else { self.get_layer_state(row..row + 1) };
            checksum.add_bytes(if is_non_finite { &[] } else { bytemuck::cast_slice(row) });
        }
    }
}
