//! Tests of the matrix products, the residual step and the vector functions, on every available kernel set.

mod bit_flips;
mod golden;
mod project;
mod reduce;
mod remainder;
mod residual;
mod splits;
mod streams;
mod support;
mod vector_math;
mod weights;
mod words;
