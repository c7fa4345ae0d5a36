//! A reduce-scatter gives each row's sums to one rank, its root, which alone updates, normalizes and routes it. The other
//! ranks receive what the next stage reads, which is 8-bit blocks for a quantized model. See journal/row-owners.md.

use std::ops::Range;

use arrayvec::ArrayVec;
use bytemuck::{Pod, Zeroable};
use caldera_collective::{CollectiveError, LinkError};
use caldera_kernels::RowEncoding;
use caldera_system::{MAX_RANK_COUNT, split_evenly};

use super::Stage;
use super::residual::{Residual, verify_checksum_difference};
use crate::layers::{LayerContext, Route, StageInput};

pub struct ScatteredRows {
    /// Member `i` is the root of the rows from element `i` to element `i + 1`.
    bounds: Vec<usize>,
    member_index: usize,
}

/// The rank and the `RowMessage` of each participant, which is `None` for this rank.
pub type GatheredMessages<'a> = [(usize, Option<&'a [u8]>)];

/// The encoded rows of this rank, and a trailer: their checksum plus the result of its `Residual::add_and_normalize`.
/// The buffer only grows.
#[derive(Default)]
pub struct RowMessage {
    buffer: Vec<u8>,
    byte_count: usize,
}

impl RowMessage {
    pub fn get_bytes(&self) -> &[u8] {
        &self.buffer[..self.byte_count]
    }

    /// Returns the space for the rows and for the trailer.
    fn begin_message(&mut self, row_byte_count: usize) -> (&mut [u8], &mut [u8]) {
        self.byte_count = row_byte_count + size_of::<i64>();
        self.buffer.resize(self.buffer.len().max(self.byte_count), 0);
        self.buffer[..self.byte_count].split_at_mut(row_byte_count)
    }
}

/// A message has, for each row of its sender: this header, the row's routes, and its values.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct RowHeader {
    quantum: f32,
    is_non_finite: u32,
}

/// The layout of one row in the messages for a stage.
#[derive(Clone, Copy)]
struct RowFormat {
    /// Of the normalized residual, or `None` for the residual itself.
    encoding: Option<RowEncoding>,
    route_count: usize,
    value_offset: usize,
    byte_count: usize,
}

impl RowFormat {
    fn new(context: &LayerContext, stage: Stage, input: &StageInput, routes: &[Route]) -> Self {
        let (input_forms, activations) = (context.shard.weights.input_forms, &input.activations);
        let encoding = match stage {
            Stage::Attention(_) => Some(RowEncoding::select_for_forms(input_forms.attention)),
            Stage::Mlp(_) => Some(RowEncoding::select_for_forms(input_forms.mlp)),
            Stage::OutputHead => None,
        };
        let route_count = if let Stage::Mlp(_) = stage { routes.len() / input.rows.len() } else { 0 };
        let value_offset = size_of::<RowHeader>() + route_count * size_of::<Route>();
        let value_byte_count = encoding
            .unwrap_or(RowEncoding::Float)
            .get_row_byte_count(activations.get_width(), activations.get_forms().remainder);
        Self { encoding, route_count, value_offset, byte_count: value_offset + value_byte_count }
    }

    fn get_routes(self, row: usize) -> Range<usize> {
        row * self.route_count..(row + 1) * self.route_count
    }
}

impl ScatteredRows {
    pub fn new(context: &LayerContext, row_count: usize) -> Self {
        let members = context.get_participants();
        Self {
            bounds: (0..=members.len()).map(|index| split_evenly(row_count, members.len(), index).start).collect(),
            member_index: members.find_position(context.shard.share.rank).expect("this rank takes part in the step"),
        }
    }

    pub fn get_own_rows(&self) -> Range<usize> {
        self.bounds[self.member_index]..self.bounds[self.member_index + 1]
    }

    pub fn list_value_bounds(&self, hidden_size: usize) -> ArrayVec<usize, { MAX_RANK_COUNT + 1 }> {
        self.bounds.iter().map(|row| row * hidden_size).collect()
    }

    /// Follows `Residual::keep_rows`. Each remaining row keeps its root.
    pub fn keep_rows(&mut self, rows: &[usize]) {
        self.bounds.iter_mut().for_each(|bound| *bound = rows.partition_point(|row| row < bound));
    }

    /// Replaces `message` with the rows of this rank.
    pub fn encode_rows(
        &self,
        context: &LayerContext,
        stage: Stage,
        (residual, input, routes): (&Residual, &StageInput, &[Route]),
        checksum_difference: i64,
        message: &mut RowMessage,
    ) {
        let (format, own_rows) = (RowFormat::new(context, stage, input, routes), self.get_own_rows());
        let (message, trailer) = message.begin_message(own_rows.len() * format.byte_count);
        let part_row_count = own_rows.len().div_ceil(context.pool.get_thread_count()).max(1);
        context.pool.run_with(message.chunks_mut(part_row_count * format.byte_count), |thread_index, part| {
            for (row, bytes) in
                (own_rows.start + thread_index * part_row_count..).zip(part.chunks_mut(format.byte_count))
            {
                let (prefix, values) = bytes.split_at_mut(format.value_offset);
                let (header, route_bytes) = prefix.split_at_mut(size_of::<RowHeader>());
                let (quantum, is_non_finite) = (residual.quanta[row], residual.non_finite_flags[row].into());
                header.copy_from_slice(bytemuck::bytes_of(&RowHeader { quantum, is_non_finite }));
                route_bytes.copy_from_slice(bytemuck::cast_slice(&routes[format.get_routes(row)]));
                match format.encoding {
                    Some(encoding) => input.activations.encode_row(row, encoding, values),
                    None => values.copy_from_slice(bytemuck::cast_slice(residual.get_row(row))),
                }
            }
        });
        let row_checksum = context.shard.kernels.compute_checksum(message);
        trailer.copy_from_slice(&checksum_difference.wrapping_add(row_checksum.into()).to_le_bytes());
        context.record_part(|times| &mut times.norm_ns);
    }

    /// Completes the quanta, the input of `stage` and `routes` with the rows of the other members. For the output head it
    /// completes the residual instead of the input. Also verifies the checksums of the rows and of the reduce-scatter.
    pub fn decode_rows(
        &self,
        context: &LayerContext,
        stage: Stage,
        (own_message, messages): (&RowMessage, &GatheredMessages),
        (residual, input, routes): (&mut Residual, &mut StageInput, &mut [Route]),
    ) -> Result<(), CollectiveError> {
        let (config, format) = (&context.shard.config, RowFormat::new(context, stage, input, routes));
        let expert_count = config.experts.as_ref().map_or(0, |experts| experts.expert_count);
        let (mut row_values, mut checksum_difference) = (vec![None; input.rows.len()], 0_i64);
        for (&(peer_rank, peer_message), bounds) in messages.iter().zip(self.bounds.windows(2)) {
            let create_error = |cause| CollectiveError::Link { peer_rank, error: LinkError::Malformed(cause) };
            let parts = peer_message.unwrap_or(own_message.get_bytes()).split_last_chunk();
            let Some((message, &trailer)) =
                parts.filter(|(rows, _)| rows.len() == (bounds[1] - bounds[0]) * format.byte_count)
            else {
                return Err(create_error("the gathered rows have another size than their root's share"));
            };
            let row_checksum = context.shard.kernels.compute_checksum(message);
            checksum_difference =
                checksum_difference.wrapping_add(i64::from_le_bytes(trailer)).wrapping_sub(row_checksum.into());
            if peer_message.is_none() {
                continue;
            }
            for (row, bytes) in (bounds[0]..).zip(message.chunks(format.byte_count)) {
                let (prefix, values) = bytes.split_at(format.value_offset);
                let (header, route_bytes) = prefix.split_at(size_of::<RowHeader>());
                let RowHeader { quantum, is_non_finite } = bytemuck::pod_read_unaligned(header);
                (residual.quanta[row], residual.non_finite_flags[row]) = (quantum, is_non_finite != 0);
                let row_routes = &mut routes[format.get_routes(row)];
                bytemuck::cast_slice_mut(row_routes).copy_from_slice(route_bytes);
                if row_routes.iter().any(|route| route.expert_index as usize >= expert_count) {
                    return Err(create_error("a gathered route names no expert of the model"));
                }
                row_values[row] = Some(values);
            }
        }
        verify_checksum_difference(checksum_difference)?;
        if let Some(encoding) = format.encoding {
            let (kernels, get_bytes) = (context.shard.kernels, |row: usize| row_values[row]);
            kernels.decode_rows(context.pool, &mut input.activations, encoding, row_values.len(), get_bytes);
        } else {
            for (row, values) in residual.get_values_mut().chunks_mut(config.hidden_size).zip(row_values) {
                values.inspect(|values| bytemuck::cast_slice_mut(row).copy_from_slice(values));
            }
        }
        context.record_part(|times| &mut times.norm_ns);
        Ok(())
    }
}
