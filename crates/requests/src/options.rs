//! Settings of the request service.

use std::borrow::Cow;
use std::collections::HashMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use caldera_grammar::GrammarCompiler;
use caldera_text::{DecodingVersion, OutputOptions};

use crate::api::RequestMetadata;
use crate::record::{Body, Fingerprint};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestOptions {
    /// How long an open stream waits for the next epoch before it ends with `RequestError::Unavailable`.
    pub grace_period: Duration,
    /// How long a request is kept after it stops running. A group uses the longest value of its nodes.
    pub retention: Duration,
    /// New requests are refused while less disk space is available.
    pub min_free_byte_count: u64,
}

impl RequestOptions {
    pub(crate) fn get_retention_ms(&self) -> u64 {
        u64::try_from(self.retention.as_millis()).unwrap_or(u64::MAX)
    }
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

/// Returns a detector that finds no further stop string once `detect` has panicked. The panic would otherwise end each
/// successive leader. The request runs to its natural end, so no reply is cut, and only its readers fail.
pub(crate) fn contain_panics(detect: impl FnMut(u32, bool) -> bool + Send + 'static) -> StopDetector {
    let mut detector = Some(detect);
    Box::new(move |token_id, is_last| {
        let Some(detect) = &mut detector else { return false };
        catch_unwind(AssertUnwindSafe(|| detect(token_id, is_last))).unwrap_or_else(|_| {
            tracing::error!("the decoder of a request panicked, so its stop strings no longer end the generation");
            detector = None;
            false
        })
    })
}

/// Takes `NewRequest::output_options_json`, and returns `None` if the request has no stop string.
pub(crate) type StopDetectorFactory = Arc<dyn Fn(&str) -> Option<StopDetector> + Send + Sync>;

/// See `RequestService::set_revocation_probe`.
pub(crate) type RevocationProbe = Arc<dyn Fn(&RequestMetadata) -> bool + Send + Sync>;

/// With 20 log-probabilities per token, one window has about 50 KiB.
pub(crate) const WINDOW_TOKEN_COUNT: u32 = 256;

/// What stays the same during an epoch.
#[derive(Clone)]
pub(crate) struct ServiceSettings {
    pub options: RequestOptions,
    pub fingerprint: Fingerprint,
    /// What version 0.4.0 saved as `Fingerprint::tokenizer` for the same model files.
    pub v1_tokenizer_fingerprint: [u8; 32],
    /// From `TextModel::list_template_variants`, for later versions and for `DecodingVersion::V1`.
    pub template_variants: [HashMap<[u8; 32], Vec<u32>>; 2],
    pub create_stop_detector: StopDetectorFactory,
    pub grammars: Arc<GrammarCompiler>,
    /// How far the leader may send ahead of a reader. At least 2.
    pub window_token_count: u32,
}

impl ServiceSettings {
    /// Each `DecodingVersion` has one token table.
    fn uses_v1_table(&self, body: &Body) -> bool {
        self.v1_tokenizer_fingerprint != self.fingerprint.tokenizer
            && parse_output_options(body).is_some_and(|options| options.version == DecodingVersion::V1)
    }

    /// Returns the stop tokens of `body` if it was saved with a chat template that gave other ones.
    pub fn find_earlier_stop_tokens(&self, body: &Body) -> Option<&Vec<u32>> {
        self.template_variants[usize::from(self.uses_v1_table(body))].get(&body.fingerprint.tokenizer)
    }

    /// Returns whether the tokens of `body` still decode to the same text, with `get_output_options_json`.
    pub fn matches_tokenizer(&self, body: &Body) -> bool {
        let expected =
            if self.uses_v1_table(body) { self.v1_tokenizer_fingerprint } else { self.fingerprint.tokenizer };
        body.fingerprint.tokenizer == expected || self.find_earlier_stop_tokens(body).is_some()
    }

    pub fn get_output_options_json<'a>(&self, body: &'a Body) -> Cow<'a, str> {
        let encode_options = |ids: &Vec<u32>| {
            serde_json::to_string(&OutputOptions { stop_token_ids: Some(ids.clone()), ..parse_output_options(body)? })
                .ok()
        };
        self.find_earlier_stop_tokens(body)
            .and_then(encode_options)
            .map_or(Cow::from(&body.request.output_options_json), Cow::from)
    }
}

fn parse_output_options(body: &Body) -> Option<OutputOptions> {
    serde_json::from_str(&body.request.output_options_json).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn panic_of_a_stop_detector_does_not_reach_the_leader() {
        let mut is_stopped = contain_panics(|token_id, _| [false, true][token_id as usize]);
        assert_eq!([0, 1, 2, 1].map(|token_id| is_stopped(token_id, false)), [false, true, false, false]);
    }
}
