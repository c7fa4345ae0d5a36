//! The processes that hold the group's drain. Each member saves them, so that the drain outlasts the absence of the last.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};

use caldera_system::NodeId;
use serde::{Deserialize, Serialize};

use super::drain::DrainCommand;
use crate::durable_file::replace_file;
use crate::formation::{Formation, hash_bytes};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DrainHolders {
    sequence: u64,
    /// (node, incarnation).
    processes: Vec<(NodeId, u64)>,
}

fn is_replaced(formation: &Formation, (node, incarnation): (NodeId, u64)) -> bool {
    formation.get_announcement(node).is_some_and(|announcement| announcement.nonce.incarnation != incarnation)
}

impl DrainHolders {
    fn get_command(&self) -> DrainCommand {
        DrainCommand { sequence: self.sequence, is_draining: true }
    }

    /// Returns `None` once every holder is known to have restarted.
    pub fn find_held_command(&self, formation: &Formation) -> Option<DrainCommand> {
        self.processes.iter().any(|&process| !is_replaced(formation, process)).then(|| self.get_command())
    }

    /// Returns the holders of the group's `command`, which include the current processes of `nodes`.
    pub fn add_holders(
        &self,
        command: DrainCommand,
        nodes: impl Iterator<Item = NodeId>,
        formation: &Formation,
    ) -> Self {
        if !command.is_draining {
            return Self::default();
        }
        let known = self
            .processes
            .iter()
            .copied()
            .filter(|&process| command == self.get_command() && !is_replaced(formation, process));
        let current = nodes.filter_map(|node| Some((node, formation.get_announcement(node)?.nonce.incarnation)));
        let mut processes = Vec::from_iter(known.chain(current));
        processes.sort_unstable();
        processes.dedup();
        Self { sequence: command.sequence, processes }
    }

    /// The last number is a checksum. It covers `node_names`, since the IDs are indexes of those.
    fn format_text(&self, node_names: &str) -> String {
        let pairs: String = self.processes.iter().map(|(node, incarnation)| format!(" {node} {incarnation}")).collect();
        let text = format!("{}{pairs}", self.sequence);
        format!("{text} {}", hash_bytes(format!("{text} {node_names}").as_bytes()))
    }

    fn parse_text(text: &str, node_names: &str) -> Option<Self> {
        let numbers: Vec<u64> = text.split(' ').map(|number| number.parse().ok()).collect::<Option<_>>()?;
        let processes = numbers[1..].as_chunks().0.iter().map(|&[node, incarnation]| (node as NodeId, incarnation));
        Some(Self { sequence: numbers[0], processes: processes.collect() })
            .filter(|holders| holders.format_text(node_names) == text)
    }
}

#[derive(Default)]
pub struct HolderFile {
    /// The text that the next write saves.
    pending_text: Mutex<Option<String>>,
    write_lock: Mutex<()>,
}

impl HolderFile {
    /// Blocks. A missing or damaged file has no holders.
    pub fn load_holders(path: &Path, node_names: &str) -> DrainHolders {
        let text = std::fs::read_to_string(path).unwrap_or_default();
        DrainHolders::parse_text(&text, node_names).unwrap_or_default()
    }

    /// Writes in the background. A failure is only logged, since the other members save the holders too.
    pub fn save_holders(self: &Arc<Self>, holders: &DrainHolders, path: PathBuf, node_names: &str) {
        *self.pending_text.lock().unwrap_or_else(PoisonError::into_inner) = Some(holders.format_text(node_names));
        let file = Arc::clone(self);
        tokio::task::spawn_blocking(move || {
            let _guard = file.write_lock.lock();
            let text = file.pending_text.lock().unwrap_or_else(PoisonError::into_inner).take();
            if let Some(Err(error)) = text.map(|text| replace_file(&path, &text, 0o600)) {
                tracing::warn!("{error:#}");
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn saved_holders_are_ignored_after_any_flipped_bit_and_with_other_nodes() {
        let holders = DrainHolders { sequence: 1_799_000_000_000, processes: vec![(0, u64::MAX), (2, 7)] };
        let text = holders.format_text("a b c");
        assert_eq!(DrainHolders::parse_text(&text, "a b c"), Some(holders));
        assert_eq!(DrainHolders::parse_text(&text, "a c"), None);
        for bit_index in 0..8 * text.len() {
            let mut bytes = text.clone().into_bytes();
            bytes[bit_index / 8] ^= 1 << (bit_index % 8);
            assert_eq!(DrainHolders::parse_text(&String::from_utf8_lossy(&bytes), "a b c"), None, "bit {bit_index}");
        }
    }
}
