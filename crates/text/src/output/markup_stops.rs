//! Stop strings that spell a control token or a marker. The reply's text lacks those, so they are matched before parsing.

use std::collections::VecDeque;

use super::scanner::MarkerScanner;
use super::{OutputOptions, REASONING_END, REASONING_START};
use crate::token_table::TokenTable;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum PieceKind {
    Text,
    /// The parser decides whether it is markup or has no text.
    ControlToken,
    StopToken,
}

/// The text of one token, or a part of it.
#[derive(Clone)]
pub(super) struct Piece {
    pub text: String,
    pub kind: PieceKind,
}

#[derive(Clone)]
pub(super) struct MarkupStops {
    stop_strings: Vec<String>,
    scanner: MarkerScanner,
    held_pieces: VecDeque<Piece>,
    /// The bytes of `held_pieces` that precede any stop string. A control token is released only as a whole.
    releasable_length: usize,
}

impl MarkupStops {
    pub(super) fn new(table: &TokenTable, options: &OutputOptions) -> Self {
        let format = options.get_tool_call_format().into_iter();
        let call_markers =
            format.flat_map(|format| format.list_end_markers().chain(format.get_start_markers().to_vec()));
        let reasoning_markers = options.chat.iter().flat_map(|_| [REASONING_START, REASONING_END]);
        let stop_token_ids = options.stop_token_ids.as_ref().unwrap_or(&table.stop_token_ids);
        let stop_entries = stop_token_ids.iter().filter_map(|&token_id| table.entries.get(token_id as usize));
        let entries = table.entries.iter().filter(|entry| entry.is_special).chain(stop_entries);
        let spellings = entries.filter_map(|entry| str::from_utf8(&entry.bytes).ok()).filter(|text| !text.is_empty());
        let mut markup: Vec<&str> = call_markers.chain(reasoning_markers).collect();
        markup.extend(spellings);
        let spells_markup = |string: &&String| markup.iter().any(|marker| string.contains(marker));
        Self {
            stop_strings: options.stop_strings.iter().filter(spells_markup).cloned().collect(),
            scanner: MarkerScanner::default(),
            held_pieces: VecDeque::new(),
            releasable_length: 0,
        }
    }

    /// Appends the pieces that precede any stop string to `released`, and returns that string if it is complete.
    pub(super) fn push_piece(&mut self, piece: Piece, is_last: bool, released: &mut Vec<Piece>) -> Option<String> {
        let scan = self.scanner.scan_text(&piece.text, &self.stop_strings, is_last);
        self.held_pieces.push_back(piece);
        self.releasable_length += scan.before.len();
        while let Some(piece) = self.held_pieces.pop_front_if(|piece| piece.text.len() <= self.releasable_length) {
            self.releasable_length -= piece.text.len();
            released.push(piece);
        }
        if let Some(piece) = self.held_pieces.front_mut().filter(|piece| piece.kind == PieceKind::Text) {
            let text = piece.text.drain(..std::mem::take(&mut self.releasable_length)).collect();
            released.push(Piece { text, kind: PieceKind::Text });
        }
        scan.marker_index.map(|index| self.stop_strings[index].clone())
    }
}
