//! Finds the entry of a cluster file that an error is about.

use toml::Spanned;
use toml::de::{DeTable, DeValue};

/// The part of the file that has an error.
#[derive(Clone, Copy)]
pub(crate) enum FileSection {
    File,
    Settings,
    Node(usize),
    Cable(usize),
}

/// Appends (the byte offset, the text by which a message names it) for each setting and each address below `value`.
fn list_entries(value: &Spanned<DeValue>, is_in_settings: bool, entries: &mut Vec<(usize, String)>) {
    for (key, value) in value.get_ref().as_table().into_iter().flatten() {
        let (offset, name) = (key.span().start, key.get_ref());
        if value.get_ref().is_table() {
            list_entries(value, is_in_settings || name == "settings", entries);
        } else if is_in_settings {
            entries.push((offset, name.to_string()));
        } else if let Some(text) = value.get_ref().as_str() {
            entries.push((offset, if text.contains(':') { text.into() } else { format!("{text:?}") }));
        }
    }
}

impl FileSection {
    /// Returns the offset of the section's entry that `message` names first, or else that of the section.
    pub(crate) fn find_error_offset(self, root: &DeTable, message: &str) -> Option<usize> {
        let get_element = |name: &str, index: usize| root.get(name)?.get_ref().as_array()?.get(index);
        let (section, mut entries) = match self {
            Self::File => return None,
            Self::Settings => (root.get("settings")?, Vec::new()),
            Self::Node(index) => (get_element("node", index)?, Vec::new()),
            Self::Cable(index) => (get_element("cable", index)?, Vec::new()),
        };
        list_entries(section, matches!(self, Self::Settings), &mut entries);
        // A node inherits these.
        if let (Self::Node(_), Some(settings)) = (self, root.get("settings")) {
            list_entries(settings, true, &mut entries);
        }
        let is_in_word = |character: char| character.is_alphanumeric() || character == '_';
        let find_mention = |text: &str| {
            let mut starts = message.match_indices(text).map(|(start, _)| start);
            starts.find(|&start| {
                !message[..start].ends_with(is_in_word) && !message[start + text.len()..].starts_with(is_in_word)
            })
        };
        let mentions = entries.iter().filter_map(|(offset, text)| Some((find_mention(text)?, *offset)));
        Some(mentions.min_by_key(|&(start, _)| start).map_or(section.span().start, |(_, offset)| offset))
    }
}
