//! The messages between the ranks of an epoch. This module imports no other module of the crate.

mod control;
mod disk;
mod draft;
mod epoch;
mod pages;
mod step;

use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::control::*;
pub use self::disk::*;
pub use self::draft::*;
pub use self::epoch::*;
pub use self::pages::*;
pub use self::step::*;

/// Chosen by the caller, and unique among the generations that are in the scheduler at one time.
pub type GenerationId = u64;

/// Names the request of a generation in every epoch. A cached page lives while a request contains it.
pub type RequestTag = [u8; 16];

/// A hash of a client's identity. Owners get fair shares of the queue, the decode slots, prefill time and the cache.
pub type OwnerId = [u8; 32];

/// A message from `rank` that cannot be decoded.
pub struct DecodeError {
    pub rank: usize,
}

pub fn encode_message(message: &impl Serialize) -> Vec<u8> {
    postcard::to_vec(message).expect("engine messages are serializable")
}

/// `rank` is the sender of `bytes`.
pub fn decode_message<T: DeserializeOwned>(bytes: &[u8], rank: usize) -> Result<T, DecodeError> {
    postcard::from_bytes_exact(bytes).map_err(|_| DecodeError { rank })
}
