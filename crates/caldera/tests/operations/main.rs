//! Installs groups with `caldera init`, and operates them as separate `caldera node` processes.
//! Each machine is a loopback address of its own, which only Linux provides without set-up.
#![cfg(target_os = "linux")]

mod apply;
mod cache_scopes;
mod certificates;
#[cfg(target_os = "linux")]
mod clocks;
mod commands;
mod configuration_histories;
mod divergence;
mod doctor;
mod drain;
mod failover;
mod faults;
mod group_maintenance;
mod hung_disks;
mod images;
mod joining_nodes;
mod keys;
mod maintenance;
mod memory;
mod memory_errors;
mod model_text;
mod pauses;
mod saved_configuration;
mod site;
mod slices;
mod start;
mod store_nodes;
mod storeless_nodes;
