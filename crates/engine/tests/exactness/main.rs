//! A request's logits and tokens depend only on the model and the request.

#[cfg(target_os = "linux")]
mod bit_flips;
mod constraints;
mod control;
mod differential;
mod disk;
mod drafts;
mod float_control;
mod generation;
mod group;
mod layouts;
mod link_buffers;
mod logits;
mod lookahead;
mod model;
mod recovery;
mod reduction_count;
mod slow_disk;
mod streaming;
mod subgroups;
