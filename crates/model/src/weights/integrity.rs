//! Finds and repairs memory errors in a rank's weights. The kernels verify the matrices that they read.

use std::fmt;
use std::sync::Arc;

use caldera_checkpoint::Checkpoint;
use caldera_kernels::{Kernels, compute_checksum};
use caldera_system::{ThreadPool, split_evenly};

use super::arena::Arena;
use super::assemble::{ArenaPlan, AssembledModel, SplitModel, assemble_weights};
use super::standby::plan_standby_arena;
use super::{RankWeights, Vector};
use crate::error::ModelError;
use crate::partition::RankShare;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum WeightLocation {
    /// The panel or the embedding row that starts at `byte_offset` of an arena.
    Unit {
        is_standby: bool,
        byte_offset: usize,
    },
    Vector {
        index: usize,
    },
    Router {
        layer_index: usize,
    },
}

impl fmt::Display for WeightLocation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Unit { is_standby: false, byte_offset } => write!(formatter, "the weights after byte {byte_offset}"),
            Self::Unit { is_standby: true, byte_offset } => {
                write!(formatter, "the standby copies after byte {byte_offset}")
            }
            Self::Vector { index } => write!(formatter, "norm or bias {index}"),
            Self::Router { layer_index } => write!(formatter, "the router of layer {layer_index}"),
        }
    }
}

pub(super) struct CheckedVector {
    pub values: Vector,
    checksum: u32,
}

impl CheckedVector {
    pub fn new(values: Vec<f32>) -> Self {
        Self { checksum: compute_checksum(bytemuck::cast_slice(&values)), values: Arc::from(values) }
    }

    pub fn list_checksums(vectors: &[Self]) -> Vec<u32> {
        vectors.iter().map(|vector| vector.checksum).collect()
    }

    fn is_intact(&self, kernels: Kernels) -> bool {
        kernels.compute_checksum(bytemuck::cast_slice(&self.values)) == self.checksum
    }
}

impl RankWeights {
    /// Yields the rank's own arena, then that of the standby copies if they are loaded.
    fn list_arenas(&self) -> impl Iterator<Item = &Arena> {
        std::iter::once(&self.embedding.arena).chain(self.standby.get().and_then(|standby| standby.arena.as_ref()))
    }

    /// Returns all memory that holds weights: the arenas, the routers, which may be copies, and the vectors.
    pub fn list_buffers(&self) -> Vec<&[u8]> {
        let routers = self.layers.iter().filter_map(|layer| Some(layer.router.as_ref()?.matrix.get_bytes()));
        let vectors = self.vectors.iter().map(|vector| bytemuck::cast_slice(&vector.values));
        self.list_arenas().map(Arena::get_bytes).chain(routers).chain(vectors).collect()
    }

    /// Returns whether damaged weights were read since the last `repair_damage`.
    pub fn has_mismatch(&self) -> bool {
        self.list_arenas().any(|arena| arena.mismatch_flag.has_mismatch())
    }

    /// Verifies all norms and biases. Call it after a forward pass, and before `has_mismatch`.
    pub fn verify_vectors(&self, kernels: Kernels, pool: &ThreadPool) {
        let (vectors, mismatch_flag, thread_count) =
            (&self.vectors, &self.embedding.arena.mismatch_flag, pool.get_thread_count());
        pool.run(|thread_index| {
            let vectors = &vectors[split_evenly(vectors.len(), thread_count, thread_index)];
            mismatch_flag.record_check(vectors.iter().all(|vector| vector.is_intact(kernels)));
        });
    }

    /// Verifies the next bytes of the arenas. `get_byte_count` maps the size of the arenas to the size of those.
    pub fn scrub_arenas(&mut self, kernels: Kernels, get_byte_count: impl FnOnce(usize) -> usize) {
        let total_byte_count = self.list_arenas().map(|arena| arena.get_bytes().len()).sum();
        let mut bytes = self.scrub_offset..self.scrub_offset + get_byte_count(total_byte_count);
        self.scrub_offset = if bytes.end < total_byte_count { bytes.end } else { 0 };
        for arena in self.list_arenas() {
            arena.mismatch_flag.record_check(arena.list_damaged_units(kernels, bytes.clone()).is_empty());
            let byte_count = arena.get_bytes().len();
            bytes = bytes.start.saturating_sub(byte_count)..bytes.end.saturating_sub(byte_count);
        }
    }

    /// Verifies all weights, reads the damaged and nearby ones from the model again, and returns the damaged locations.
    /// If `has_diverged`, it also reads the weights that every rank stores. `checkpoint` and `share` are those of `load`.
    /// A read fails if its block has changed since then, so the timestamps of the files do not matter.
    #[allow(unsafe_code)]
    pub fn repair_damage(
        &mut self,
        checkpoint: &Checkpoint,
        share: &RankShare,
        (kernels, pool): (Kernels, &ThreadPool),
        has_diverged: bool,
    ) -> Result<Vec<WeightLocation>, ModelError> {
        let unwritten_cache = self.cache_writer.take().and_then(|writer| writer.cancel_write());
        // The next start writes this cache again.
        drop(self.standby.get().and_then(|standby| standby.take_cache_writer()));
        let (plans, mut locations) = ([ArenaPlan::new, plan_standby_arena], Vec::new());
        let mut has_reloaded_router = false;
        for ((arena, create_plan), is_standby) in self.list_arenas().zip(plans).zip([false, true]) {
            arena.mismatch_flag.take_mismatch();
            let (units, plan) = (arena.find_damaged_units(kernels, pool), create_plan(checkpoint, share));
            locations.extend(
                units.iter().map(|&unit| WeightLocation::Unit { is_standby, byte_offset: arena.get_unit_offset(unit) }),
            );
            let mut units = arena.list_nearby_units(&units);
            for &region_index in plan.replicated_regions.iter().filter(|_| has_diverged) {
                units.extend((0..arena.get_region(region_index).0.unit_count).map(|unit| (region_index, unit)));
            }
            has_reloaded_router |=
                units.iter().any(|&(index, _)| index > 0 && plan.replicated_regions.contains(&index));
            // SAFETY: only `self` has views of the arenas, since the caches' writers have ended.
            unsafe { arena.reload_units(&plan.regions, &units) }?;
        }
        let unit_count = locations.len();
        let damaged_vectors = (0..self.vectors.len()).filter(|&index| !self.vectors[index].is_intact(kernels));
        locations.extend(damaged_vectors.map(|index| WeightLocation::Vector { index }));
        let is_router_damaged =
            |&index: &usize| self.layers[index].router.as_ref().is_some_and(|router| !router.matrix.is_intact(kernels));
        locations.extend(
            (0..self.layers.len()).filter(is_router_damaged).map(|layer_index| WeightLocation::Router { layer_index }),
        );
        // The copy of a router may have been made from its damaged original.
        if has_diverged || has_reloaded_router || locations.len() > unit_count {
            let AssembledModel { model, vectors, replicated_checksum } =
                assemble_weights(checkpoint, share, &self.embedding.arena)?;
            SplitModel {
                prediction: self.prediction,
                layers: self.layers,
                output_norm: self.output_norm,
                output: self.output,
            } = model;
            (self.vectors, self.replicated_checksum) = (vectors, replicated_checksum);
            if self.balance_factors.is_some() {
                self.load_balance_factors(checkpoint, share)?;
            }
        }
        self.cache_writer = unwritten_cache.map(|cache| cache.start_writer(self.embedding.arena.clone()));
        Ok(locations)
    }
}
