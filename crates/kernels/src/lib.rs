//! CPU kernels whose results are bit-identical for every instruction set, thread count, batch and job split.
//!
//! `docs/numerics.md` specifies the arithmetic. Each kernel is written once, generic over `simd::Simd`.

#[allow(unsafe_code)]
mod activations;
mod attention;
mod checksum;
mod encoder_math;
mod kernel_set;
#[allow(unsafe_code)]
mod matmul;
mod matrix;
#[allow(unsafe_code)]
mod residual;
#[allow(unsafe_code)]
mod residual_sums;
#[allow(unsafe_code)]
mod row_transfer;
#[allow(unsafe_code)]
mod simd;
#[allow(unsafe_code)]
mod stream_gate;
#[allow(unsafe_code)]
mod streams;
mod sum_checksum;
mod vector_math;
mod weight_type;
mod word_matmul;

pub use activations::{ActivationForms, Activations, BLOCK_WIDTH};
pub use attention::*;
pub use checksum::{MismatchFlag, UnitLayout, compute_checksum};
pub use kernel_set::{KernelSetError, Kernels};
pub use matmul::{GatedProjection, Projection, ReducedProjection, StripeSink, StripeSums, StripedProduct, StripedSums};
pub use matrix::{Matrix, MatrixLayout, MatrixSource, PANEL_WIDTH, pack_matrix};
pub use residual::ResidualUpdate;
pub use residual_sums::ResidualAdder;
pub use row_transfer::{RowCodec, RowEncoding};
pub use stream_gate::GatedValues;
pub use streams::{STREAM_COEFFICIENT_COUNT, STREAM_COUNT, StreamAddends, StreamQuanta, StreamWeights, Streams};
pub use weight_type::{WeightType, dequantize_row, is_finite_row};
pub use word_matmul::{MAX_WORD_ROW_WIDTH, WORD_TILE_ROW_COUNT, WordMatrix, WordRows};
