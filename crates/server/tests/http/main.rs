//! Tests of the whole HTTP interface, with a scripted model.

mod access;
mod failures;
mod harness;
mod listing;
mod load;
mod output;
mod parameters;
mod refusals;
mod scheduling;
