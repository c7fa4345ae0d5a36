//! The messages between nodes. A connection carries one `Request` and its reply.

use std::io::{Read, Write};
use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::grid::SliceSet;
use crate::revision::Revision;

#[derive(Serialize, Deserialize)]
pub struct Request {
    /// The name of the node that answers. Any other node relays the request and the reply.
    pub target: String,
    /// Ends a loop between nodes that disagree about which cables are up.
    pub relay_count: usize,
    pub is_draft: bool,
    pub query: Query,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Query {
    /// Answered with an `Offer`.
    Offer { is_from_source: bool },
    /// Answered with the `Manifest` of the offered revision.
    Manifest,
    /// Answered with whether the node is a source that would find the same files after a restart.
    Files,
    /// Not answered. The target may send one `Request` of its own to node `name` on this connection.
    Callback { name: String },
    /// Answered with an `Inventory`.
    Inventory { grid_id: u64 },
    /// Answered with `TransferMessage`s for those of the slices that the node has. An urgent query shares no reads.
    Slices { grid_id: u64, slices: SliceSet, is_urgent: bool },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Offer {
    Absent {
        has_failed_download: bool,
    },
    /// The node downloads, opens or hashes the model.
    Preparing,
    /// The node has the files, and no node without them has asked for the model.
    Unrequested,
    Ready {
        revision: Revision,
        is_source: bool,
        /// Whether the node has served this revision's version under its configured name, and no other since.
        is_pinned: bool,
        /// See `Peers::is_serving_clients`.
        is_serving: bool,
        /// Whether the node has ever been in a group, with any model.
        has_joined_group: bool,
        /// The node's own entry of `ModelOptions::configured_names`.
        configured_name: Option<PathBuf>,
    },
}

#[derive(Default, Serialize, Deserialize)]
pub struct Inventory {
    pub slices: SliceSet,
    pub is_source: bool,
}

#[derive(Serialize, Deserialize)]
pub enum TransferMessage {
    /// The records of these slices follow. An empty run keeps the connection alive.
    Run(Range<u32>),
    End(Result<(), String>),
}

/// Returns the length of the postcard body and its checksum, as little-endian `u64`, and the body. Files have them too.
pub fn encode_message(message: &impl Serialize) -> Vec<u8> {
    let mut body = Vec::new();
    postcard::to_extend(message, &mut body).expect("the messages have known lengths");
    [&(body.len() as u64).to_le_bytes(), &xxh3_64(&body).to_le_bytes(), body.as_slice()].concat()
}

pub fn write_message(writer: &mut impl Write, message: &impl Serialize) -> Result<()> {
    writer.write_all(&encode_message(message))?;
    Ok(writer.flush()?)
}

pub fn read_message<T: DeserializeOwned>(reader: &mut impl Read) -> Result<T> {
    let mut prefix = [[0; 8]; 2];
    reader.read_exact(prefix.as_flattened_mut())?;
    // The buffer grows with the bytes that arrive, so a damaged length allocates nothing.
    let ([byte_count, checksum], mut body) = (prefix.map(u64::from_le_bytes), Vec::new());
    reader.take(byte_count).read_to_end(&mut body)?;
    let is_intact = body.len() as u64 == byte_count && xxh3_64(&body) == checksum;
    ensure!(is_intact, "a message of {byte_count} bytes is truncated or damaged");
    postcard::from_bytes_exact(&body).ok().with_context(|| format!("a message of {byte_count} bytes is malformed"))
}
