//! A reduce-scatter gives each row's sums to one rank, its root, which alone updates, normalizes and routes it. The other
//! ranks receive what the next stage reads, which is 8-bit blocks for a quantized model. See journal/row-owners.md.

use std::ops::Range;
use std::task::{Poll, ready};

use bytemuck::{Pod, Zeroable};
use caldera_collective::{CollectiveError, Communicator, GatheredRows, LinkError, Wait};
use caldera_kernels::{Activations, RowCodec, RowEncoding};
use caldera_system::{SharedSlice, split_evenly};

use super::Stage;
use super::residual::{Residual, verify_checksum_difference};
use crate::layers::{LayerContext, Route};

pub struct ScatteredRows {
    /// Member `i` is the root of the rows from element `i` to element `i + 1`.
    bounds: Vec<usize>,
    member_index: usize,
    /// The result of `Residual::add_and_normalize` for the own rows. The all-gather adds up those of all members.
    pub checksum_difference: i64,
}

const CHECKSUM_BYTE_COUNT: usize = size_of::<u32>();

/// A gathered row consists of this header, its routes, its values, and the checksum of those.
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
    fn new(context: &LayerContext, stage: Stage, activations: &Activations, route_count: usize) -> Self {
        let input_forms = context.shard.weights.input_forms;
        let encoding = match stage {
            Stage::Attention(_) => Some(RowEncoding::select_for_forms(input_forms.attention)),
            Stage::Mlp(_) => Some(RowEncoding::select_for_forms(input_forms.mlp)),
            Stage::OutputHead => None,
        };
        let route_count = if let Stage::Mlp(_) = stage { route_count } else { 0 };
        let value_offset = size_of::<RowHeader>() + route_count * size_of::<Route>();
        let value_byte_count = encoding
            .unwrap_or(RowEncoding::Float)
            .get_row_byte_count(activations.get_width(), activations.get_forms().remainder);
        Self { encoding, route_count, value_offset, byte_count: value_offset + value_byte_count + CHECKSUM_BYTE_COUNT }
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
            checksum_difference: 0,
        }
    }

    pub fn get_own_rows(&self) -> Range<usize> {
        self.bounds[self.member_index]..self.bounds[self.member_index + 1]
    }

    pub fn get_bounds(&self) -> &[usize] {
        &self.bounds
    }

    /// Follows `Residual::keep_rows`. Each remaining row keeps its root.
    pub fn keep_rows(&mut self, rows: &[usize]) {
        self.bounds.iter_mut().for_each(|bound| *bound = rows.partition_point(|row| row < bound));
    }

    /// Sends the own rows, and completes the quanta, the input of `stage` and `routes` with the rows of the other members.
    /// For the output head it completes the residual instead of the input. Also verifies the checksums of the rows and of
    /// the reduce-scatter.
    pub fn poll_gather(
        &self,
        context: &LayerContext,
        stage: Stage,
        (residual, activations, routes): (&mut Residual, &mut Activations, &mut [Route]),
        (communicator, channel): (&mut Communicator, usize),
        wait: Wait,
    ) -> Poll<Result<(), CollectiveError>> {
        let (config, kernels, members) = (&context.shard.config, context.shard.kernels, context.get_participants());
        let format = RowFormat::new(context, stage, activations, routes.len() / residual.get_row_count());
        let routes = SharedSlice::new(routes);
        let expert_count = config.experts.as_ref().map_or(0, |experts| experts.expert_count);
        let codec = format.encoding.map(|encoding| RowCodec::new(kernels, activations, encoding));
        let (quanta, flags) =
            (SharedSlice::new(&mut residual.quanta), SharedSlice::new(&mut residual.non_finite_flags));
        let residual = SharedSlice::new(&mut residual.values);
        let get_indexes = |row: usize| row * config.hidden_size..(row + 1) * config.hidden_size;
        let encode_row = |row: usize, bytes: &mut [u8]| {
            let (bytes, checksum) = bytes.split_at_mut(format.byte_count - CHECKSUM_BYTE_COUNT);
            let (prefix, values) = bytes.split_at_mut(format.value_offset);
            let (header, route_bytes) = prefix.split_at_mut(size_of::<RowHeader>());
            // SAFETY: the all-gather encodes only the own rows, and decodes none of them.
            unsafe {
                let (quantum, is_non_finite) = (quanta.get(row..row + 1)[0], flags.get(row..row + 1)[0].into());
                header.copy_from_slice(bytemuck::bytes_of(&RowHeader { quantum, is_non_finite }));
                route_bytes.copy_from_slice(bytemuck::cast_slice(routes.get(format.get_routes(row))));
                match &codec {
                    Some(codec) => codec.encode_row(row, values),
                    None => values.copy_from_slice(bytemuck::cast_slice(residual.get(get_indexes(row)))),
                }
            }
            checksum.copy_from_slice(&kernels.compute_checksum(bytes).to_le_bytes());
        };
        let decode_row = |member_index: usize, row: usize, bytes: &[u8]| {
            let (bytes, checksum) = bytes.split_at(format.byte_count - CHECKSUM_BYTE_COUNT);
            if kernels.compute_checksum(bytes).to_le_bytes() != checksum {
                return Err(CollectiveError::ChecksumMismatch);
            }
            let (prefix, values) = bytes.split_at(format.value_offset);
            let (header, route_bytes) = prefix.split_at(size_of::<RowHeader>());
            let RowHeader { quantum, is_non_finite } = bytemuck::pod_read_unaligned(header);
            // SAFETY: the all-gather decodes each row once, and encodes none of those.
            let row_routes = unsafe {
                (quanta.get_mut(row..row + 1)[0], flags.get_mut(row..row + 1)[0]) = (quantum, is_non_finite != 0);
                match &codec {
                    Some(codec) => codec.decode_row(row, values),
                    None => bytemuck::cast_slice_mut(residual.get_mut(get_indexes(row))).copy_from_slice(values),
                }
                routes.get_mut(format.get_routes(row))
            };
            bytemuck::cast_slice_mut(row_routes).copy_from_slice(route_bytes);
            if row_routes.iter().all(|route| (route.expert_index as usize) < expert_count) {
                return Ok(());
            }
            let peer_rank = members.iter().nth(member_index).expect("the row has a member as its root");
            Err(CollectiveError::Link {
                peer_rank,
                error: LinkError::Malformed("a gathered route names no expert of the model"),
            })
        };
        let rows = GatheredRows {
            row_bounds: &self.bounds,
            row_byte_count: format.byte_count,
            term: self.checksum_difference,
            encode_row: &encode_row,
            prefetch_row: &|row| codec.iter().for_each(|codec| codec.prefetch_row(row)),
            decode_row: &decode_row,
        };
        Poll::Ready(verify_checksum_difference(ready!(communicator.poll_all_gather(
            context.pool,
            channel,
            rows,
            wait
        ))?))
    }
}
