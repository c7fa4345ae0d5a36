//! The messages between the ranks of an epoch. This module imports no other module of the crate.

mod control;
mod disk;
mod draft;
mod encoder;
mod epoch;
mod page_ids;
mod pages;
mod step;

use caldera_kernels::compute_checksum;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::control::*;
pub use self::disk::*;
pub use self::draft::*;
pub use self::encoder::*;
pub use self::epoch::*;
pub use self::page_ids::*;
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

/// A link's cipher misses a bit that flips before encryption or after decryption, so messages end with a checksum.
pub fn append_checksum(message: &mut Vec<u8>) {
    message.extend(compute_checksum(message).to_le_bytes());
}

/// Verifies and removes the checksum of `append_checksum`. `rank` is the sender of `message`.
pub fn strip_checksum(message: &[u8], rank: usize) -> Result<&[u8], DecodeError> {
    match message.split_last_chunk() {
        Some((bytes, &checksum)) if compute_checksum(bytes).to_le_bytes() == checksum => Ok(bytes),
        _ => Err(DecodeError { rank }),
    }
}

pub fn encode_message(message: &impl Serialize) -> Vec<u8> {
    let mut bytes = postcard::to_vec(message).expect("engine messages are serializable");
    append_checksum(&mut bytes);
    bytes
}

/// `rank` is the sender of `bytes`.
pub fn decode_message<T: DeserializeOwned>(bytes: &[u8], rank: usize) -> Result<T, DecodeError> {
    postcard::from_bytes_exact(strip_checksum(bytes, rank)?).map_err(|_| DecodeError { rank })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_flipped_bit_of_a_message_is_detected() {
        for length in 0..140 {
            let message = encode_message(&vec![7_u8; length]);
            assert_eq!(decode_message(&message, 0).ok(), Some(vec![7_u8; length]));
            for bit_index in 0..8 * message.len() {
                let mut damaged_message = message.clone();
                damaged_message[bit_index / 8] ^= 1 << (bit_index % 8);
                assert!(strip_checksum(&damaged_message, 0).is_err(), "length {length}, bit_index {bit_index}");
            }
        }
    }
}
