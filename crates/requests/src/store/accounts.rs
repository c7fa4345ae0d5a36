//! The disk space that each owner and each API key uses. The estimates are fitted to the measurements in
//! journal/request-memory.md. The index saves their sums, so a change for existing records needs a new `INDEX_VERSION`.

use caldera_engine::Attachment;
use serde::{Deserialize, Serialize};

use crate::api::{NewRequest, Token};

/// The row, the index entries and the fixed members of a saved request.
const RECORD_BYTE_COUNT: usize = 1 << 10;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum DiskAccount {
    Owner([u8; 32]),
    /// Includes all users of a gateway.
    Key(String),
}

impl DiskAccount {
    pub fn list_accounts(request: &NewRequest) -> [Self; 2] {
        [Self::Owner(request.owner.0), Self::Key(request.metadata.key_name.clone())]
    }
}

pub(super) fn count_token_bytes(tokens: &[Token]) -> u64 {
    let count_logprobs = |token: &Token| token.logprobs.as_ref().map_or(0, |logprobs| logprobs.top_logprobs.len() + 1);
    (size_of::<u32>() * tokens.len() + size_of::<(u32, f32)>() * tokens.iter().map(count_logprobs).sum::<usize>())
        as u64
}

/// Returns about the size of the record of `request` with `tokens`.
pub(crate) fn count_content_bytes(request: &NewRequest, tokens: &[Token]) -> u64 {
    let label_byte_count: usize = request.metadata.labels.iter().map(|(name, value)| name.len() + value.len()).sum();
    let body_byte_count = RECORD_BYTE_COUNT
        + size_of::<u32>() * (request.prompt.len() + request.sampling.forced_token_ids.len())
        + Attachment::count_bytes(&request.attachments)
        + request.presentation.len()
        + request.output_options_json.len()
        + request.constraint_json.as_ref().map_or(0, String::len)
        + label_byte_count;
    body_byte_count as u64 + count_token_bytes(tokens)
}
