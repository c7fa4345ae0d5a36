//! Checks the formation state machine without sockets: exhaustively for small groups, and by simulation with time.

mod histories;
mod history_rules;
mod model;
mod packet_loss;
mod power_failure;
mod reconfiguration;
mod replacement;
mod shared;
mod simulation;
mod stalls;
mod world;
