//! Settings of the request service.

use std::sync::Arc;
use std::time::Duration;

use caldera_grammar::GrammarCompiler;
use caldera_text::{DecodingVersion, OutputOptions};

use crate::record::{Body, Fingerprint};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestOptions {
    /// How long an open stream waits for the next epoch before it ends with `RequestError::Unavailable`.
    pub grace_period: Duration,
    /// How long a request is kept after it stops running. Only the leader's value has an effect.
    pub retention: Duration,
    /// New requests are refused while less disk space is available.
    pub min_free_byte_count: u64,
}

impl Default for RequestOptions {
    fn default() -> Self {
        Self {
            grace_period: Duration::from_secs(300),
            retention: Duration::from_secs(24 * 3600),
            min_free_byte_count: 256 << 20,
        }
    }
}

/// Takes (token ID, whether it is the last) for each token in order, and returns whether a stop string is complete.
pub(crate) type StopDetector = Box<dyn FnMut(u32, bool) -> bool + Send>;

/// Takes `NewRequest::output_options_json`, and returns `None` if the request has no stop string.
pub(crate) type StopDetectorFactory = Box<dyn Fn(&str) -> Option<StopDetector> + Send + Sync>;

/// With 20 log-probabilities per token, one window has about 50 KiB.
pub(crate) const WINDOW_TOKEN_COUNT: u32 = 256;

/// What stays the same for the life of a node process.
pub(crate) struct ServiceSettings {
    pub options: RequestOptions,
    pub fingerprint: Fingerprint,
    /// What version 0.4.0 saved as `Fingerprint::tokenizer` for the same model files.
    pub v1_tokenizer_fingerprint: [u8; 32],
    pub create_stop_detector: StopDetectorFactory,
    pub grammars: Arc<GrammarCompiler>,
    /// How far the leader may send ahead of a reader. At least 2.
    pub window_token_count: u32,
}

impl ServiceSettings {
    /// Returns whether the tokens of `body` still decode to the same text. Each `DecodingVersion` has one token table.
    pub fn matches_tokenizer(&self, body: &Body) -> bool {
        let uses_v1_table = self.v1_tokenizer_fingerprint != self.fingerprint.tokenizer
            && serde_json::from_str(&body.request.output_options_json)
                .is_ok_and(|options: OutputOptions| options.version == DecodingVersion::V1);
        let expected = if uses_v1_table { self.v1_tokenizer_fingerprint } else { self.fingerprint.tokenizer };
        body.fingerprint.tokenizer == expected
    }
}
