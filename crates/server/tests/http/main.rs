//! Tests of the whole HTTP interface, with a scripted model.

mod access;
mod failures;
mod harness;
mod output;
mod refusals;
