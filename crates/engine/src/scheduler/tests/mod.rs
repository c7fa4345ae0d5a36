//! Runs the scheduler against simulated nodes with real page tables, on a virtual clock.

mod backups;
mod cache_hits;
mod disks;
mod drafts;
mod exclusion;
mod expedite;
mod fairness;
mod images;
mod long_queue;
mod node;
mod pages;
mod peak;
mod repair;
mod rotation;
mod shared_chunks;
mod simulation;
mod snapshots;
mod starvation;
mod timing;
