//! Tests of the whole HTTP interface, with a scripted model.

mod access;
mod call_atomicity;
mod choices;
mod compaction;
mod failures;
mod final_errors;
mod harness;
mod listing;
mod load;
mod monitoring;
mod output;
mod parameters;
mod protocols;
mod refusals;
mod saved_size;
mod scheduling;
