//! Workloads: sessions that send turns of random token IDs after a shared or private document.

pub mod presets;
pub mod record;
pub mod summary;
mod working_day;

use std::collections::HashMap;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Deserialize;
use serde_json::json;
use tokio::time::sleep;

use crate::client::Client;
use record::RequestRecord;

/// Lower IDs are control and byte tokens in most vocabularies.
const FIRST_TOKEN_ID: u32 = 1000;
pub const DEFAULT_TOKEN_ID_LIMIT: u32 = 30_000;
pub const OWNER_HEADER: &str = "X-User";
const MAX_DELAY_S: f64 = 86_400.0;
const MAX_PROMPT_TOKEN_COUNT: u64 = 1 << 22;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub name: String,
    pub seed: u32,
    /// Whether each document is sent once before the clock starts.
    pub warm: Option<bool>,
    /// Whether a follow-up turn also contains the earlier replies, as in a chat.
    pub append_replies: Option<bool>,
    /// Replaces `seed` for the documents, so that runs with different turns can share cached documents.
    pub document_seed: Option<u32>,
    pub sessions: Vec<Session>,
}

/// A turn's prompt is the document, then the new tokens of all turns so far. Equal `document_id`s share a prefix.
#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Session {
    /// Sent in the header `OWNER_HEADER`, which the key of a gateway turns into an owner.
    pub owner: Option<u32>,
    /// Its requests have `service_tier: "flex"`, and are left out of the latencies and rates.
    #[serde(default, rename = "batch")]
    pub is_batch: bool,
    pub start_s: Option<f64>,
    pub document_id: u64,
    pub document_tokens: u32,
    pub turns: Vec<Turn>,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Turn {
    pub think_s: Option<f64>,
    pub new_tokens: u32,
    pub max_tokens: u32,
    pub temperature: Option<f64>,
    pub top_p: Option<f64>,
}

pub struct WorkloadRunner<'a> {
    workload: &'a Workload,
    client: &'a Client,
    model_name: String,
    token_id_limit: u32,
}

impl Workload {
    pub fn has_owners(&self) -> bool {
        self.sessions.iter().any(|session| session.owner.is_some())
    }

    /// Multiplies every start time and think time by `factor`.
    pub fn scale_delays(&mut self, factor: f64) {
        for Session { start_s, turns, .. } in &mut self.sessions {
            let delays_s = turns.iter_mut().map(|turn| &mut turn.think_s).chain([start_s]);
            delays_s.flatten().for_each(|delay_s| *delay_s *= factor);
        }
    }

    pub fn validate(&self) -> Result<()> {
        ensure!(self.sessions.iter().any(|session| !session.turns.is_empty()), "the workload has no turns");
        for (index, Session { start_s, document_tokens, turns, .. }) in self.sessions.iter().enumerate() {
            let mut delays_s = turns.iter().filter_map(|turn| turn.think_s).chain(*start_s);
            let is_valid = delays_s.all(|delay_s| (0.0..=MAX_DELAY_S).contains(&delay_s));
            ensure!(is_valid, "sessions[{index}]: start_s and think_s must be from 0 to {MAX_DELAY_S}");
            let token_count: u64 = turns
                .iter()
                .flat_map(|turn| [turn.new_tokens, turn.max_tokens])
                .chain([*document_tokens])
                .map(u64::from)
                .sum();
            ensure!(
                token_count <= MAX_PROMPT_TOKEN_COUNT,
                "sessions[{index}] has over {MAX_PROMPT_TOKEN_COUNT} tokens"
            );
        }
        Ok(())
    }
}

impl<'a> WorkloadRunner<'a> {
    /// Prompts use token IDs below `token_id_limit`.
    pub async fn connect(workload: &'a Workload, client: &'a Client, token_id_limit: u32) -> Result<Self> {
        ensure!(token_id_limit > 0, "the token ID limit must be positive");
        Ok(Self { workload, client, model_name: client.get_model_name().await?, token_id_limit })
    }

    /// Sends each document once, if the workload is warm. Returns the token count of the distinct documents.
    pub async fn warm_cache(&self) -> Result<u64> {
        let sessions = self.workload.sessions.iter().filter(|_| self.workload.warm == Some(true));
        let mut token_counts = HashMap::<u64, u64>::new();
        for session in sessions.clone() {
            let token_count = token_counts.entry(session.document_id).or_default();
            *token_count = u64::from(session.document_tokens).max(*token_count);
        }
        let requests = sessions.filter(|session| session.document_tokens > 0).map(async |session| {
            let turn = Turn { max_tokens: 1, ..Turn::default() };
            let mut record = self.create_record(session, &self.generate_document(session), &turn, 0);
            self.client.send_completion(&mut record, &|_| {}).await;
            record.error
        });
        match join_all(requests).await.into_iter().flatten().next() {
            Some(error) => bail!("a warm-up request failed: {error}"),
            None => Ok(token_counts.values().sum()),
        }
    }

    pub async fn run_sessions(&self, on_token: &dyn Fn(&RequestRecord)) -> Vec<RequestRecord> {
        let sessions = (0..).zip(&self.workload.sessions).map(async |(session_index, session)| {
            sleep(Duration::from_secs_f64(session.start_s.unwrap_or(0.0))).await;
            let (mut prompt, mut records) = (self.generate_document(session), Vec::new());
            for (turn_index, turn) in (0..).zip(&session.turns) {
                sleep(Duration::from_secs_f64(turn.think_s.unwrap_or(0.0))).await;
                let key = format!("{}/{session_index}/{turn_index}", self.workload.seed);
                prompt.extend(self.generate_token_ids(&key, turn.new_tokens));
                let seed = i64::from(self.workload.seed) + 1000 * session_index + turn_index;
                let mut record =
                    RequestRecord { session_index, turn_index, ..self.create_record(session, &prompt, turn, seed) };
                self.client.send_completion(&mut record, on_token).await;
                if self.workload.append_replies == Some(true) {
                    prompt.extend(&record.token_ids);
                }
                records.push(record);
            }
            records
        });
        join_all(sessions).await.into_iter().flatten().collect()
    }

    fn generate_document(&self, session: &Session) -> Vec<u32> {
        let seed = self.workload.document_seed.unwrap_or(self.workload.seed);
        self.generate_token_ids(&format!("{seed}/document/{}", session.document_id), session.document_tokens)
    }

    fn generate_token_ids(&self, key: &str, count: u32) -> Vec<u32> {
        let mut rng = ChaCha8Rng::from_seed(blake3::hash(key.as_bytes()).into());
        let token_ids = FIRST_TOKEN_ID.min(self.token_id_limit / 2)..self.token_id_limit;
        (0..count).map(|_| rng.random_range(token_ids.clone())).collect()
    }

    fn create_record(&self, session: &Session, prompt: &[u32], turn: &Turn, seed: i64) -> RequestRecord {
        let mut body = json!({
            "model": self.model_name,
            "prompt": prompt,
            "max_tokens": turn.max_tokens,
            "temperature": turn.temperature.unwrap_or(0.0),
            "top_p": turn.top_p.unwrap_or(1.0),
            "seed": seed,
            "ignore_eos": true,
            "stream": true,
        });
        if session.is_batch {
            body["service_tier"] = "flex".into();
        }
        RequestRecord { body, owner: session.owner, ..RequestRecord::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn misspelled_key_is_an_error_that_names_it() {
        let text = r#"{"name": "a", "seed": 1, "warm": true, "sessions": [{"start_s": 1, "document_id": 0,
            "document_tokens": 9, "turns": [{"new_tokens": 1, "max_tokens": 2, "temperature": 0.7}]}]}"#;
        serde_json::from_str::<Workload>(text).unwrap();
        for (key, misspelled) in [("warm", "warmed"), ("start_s", "start"), ("temperature", "temprature")] {
            let error = serde_json::from_str::<Workload>(&text.replace(key, misspelled)).err().unwrap();
            assert!(error.to_string().contains(&format!("unknown field `{misspelled}`")), "{error}");
        }
    }
}
