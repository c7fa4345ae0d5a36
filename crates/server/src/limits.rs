//! The limits on what a client may send. docs/api.md lists them.

use std::time::Duration;

pub const MAX_BODY_BYTE_COUNT: usize = 16 << 20;
/// Bounds the request bodies, open streams and unread results that one node holds for one owner.
pub const MAX_OWNER_BUFFER_BYTE_COUNT: usize = 192 << 20;
/// Bounds what all choices of one call save. Nodes exchange that as one message, on the threads that send heartbeats.
pub const MAX_SAVED_BYTE_COUNT: usize = 48 << 20;
/// A larger body is parsed and tokenized at low priority.
pub const MAX_SMALL_BODY_BYTE_COUNT: usize = 32 << 10;
pub const MAX_NESTING_DEPTH: usize = 64;
/// Bounds the members of the body.
pub const MAX_MEMBER_COUNT: usize = 256;
/// Bounds the JSON values in each parameter except `prompt`. A parsed value takes about 100 bytes.
pub const MAX_VALUE_COUNT: usize = 100_000;
pub const MAX_STOP_TOKEN_COUNT: usize = 256;
pub const MAX_STOP_STRING_COUNT: usize = 16;
pub const MAX_STOP_STRING_BYTE_COUNT: usize = 256;
/// Bounds `n` times the number of prompts.
pub const MAX_CHOICE_COUNT: usize = 64;
pub const MAX_LOGIT_BIAS_COUNT: usize = 1024;
/// Bounds `Idempotency-Key` and a gateway's identity header.
pub const MAX_IDENTIFIER_BYTE_COUNT: usize = 256;
/// In characters, as in OpenAI's API.
pub const MAX_LABEL_LENGTH: usize = 512;
/// Bounds the names and values of a request's labels. OpenAI's limits allow 9,216 characters.
pub const MAX_LABEL_BYTE_COUNT: usize = 16 << 10;
pub const MAX_CONNECTION_COUNT: usize = 4096;

pub const TLS_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Also closes an idle connection.
pub const HEADER_TIMEOUT: Duration = Duration::from_secs(130);
pub const BODY_TIMEOUT: Duration = Duration::from_secs(60);
/// Closes a connection whose peer neither reads nor acknowledges data.
#[cfg(target_os = "linux")]
pub const SEND_TIMEOUT: Duration = Duration::from_secs(120);
