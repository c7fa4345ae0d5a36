//! Sends KV between ranks. KV outlives the step that checks the hidden states, so each message has its own checksum.

use caldera_collective::Communicator;
use caldera_system::{NodeId, ThreadPool};

use crate::error::EpochError;

/// Message buffers, by rank.
pub struct PageExchange {
    outgoing: Vec<Vec<u8>>,
    incoming: Vec<Vec<u8>>,
}

impl PageExchange {
    pub fn new(rank_count: usize) -> Self {
        Self { outgoing: vec![Vec::new(); rank_count], incoming: vec![Vec::new(); rank_count] }
    }

    pub fn clear_messages(&mut self) {
        self.outgoing.iter_mut().for_each(Vec::clear);
    }

    pub fn get_message_mut(&mut self, target: NodeId) -> &mut Vec<u8> {
        &mut self.outgoing[target]
    }

    /// Sends the messages, and returns the verified message from each rank.
    pub fn exchange_messages(
        &mut self,
        communicator: &mut Communicator,
        pool: &ThreadPool,
    ) -> Result<&[Vec<u8>], EpochError> {
        for message in self.outgoing.iter_mut().filter(|message| !message.is_empty()) {
            let hash = blake3::hash(message);
            message.extend_from_slice(hash.as_bytes());
        }
        communicator.exchange(pool, &self.outgoing, &mut self.incoming)?;
        for (rank, message) in self.incoming.iter_mut().enumerate().filter(|(_, message)| !message.is_empty()) {
            let parts = message.split_last_chunk().filter(|(bytes, hash)| blake3::hash(bytes) == **hash);
            message.truncate(parts.ok_or(EpochError::InvalidMessage { rank })?.0.len());
        }
        Ok(&self.incoming)
    }
}
