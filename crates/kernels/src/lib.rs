//! CPU kernels whose results are bit-identical for every instruction set, thread count, batch and job split.
//!
//! `docs/numerics.md` specifies the arithmetic. Each kernel is written once, generic over `simd::Simd`.

#![allow(dead_code, unused_imports)]

#[allow(unsafe_code)]
mod activations;
mod kernel_set;
#[allow(unsafe_code)]
mod simd;
mod vector_math;

pub use activations::{ActivationForms, Activations, BLOCK_WIDTH};
pub use kernel_set::{KernelSetError, Kernels};
