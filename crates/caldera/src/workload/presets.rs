//! The built-in workloads.

use super::working_day::create_working_day_sessions;
use super::{Session, Turn, Workload};

pub const PRESET_NAMES: [&str; 14] = [
    "drafting",
    "short-16",
    "single",
    "long-documents",
    "cold-prompts",
    "prefill",
    "prefill-9000",
    "peak-16",
    "tool-results",
    "patents-16",
    "patents-4",
    "new-document",
    "patents-16-new-document",
    "working-day",
];

/// The document lengths of the `patents` presets, in tokens. `patents-N` has the first N.
pub const PATENT_LENGTHS: [u32; 16] = [
    62_000, 9500, 18_000, 4100, 41_000, 30_500, 26_000, 22_000, 17_500, 15_000, 13_000, 11_000, 7700, 6400, 3000, 1500,
];

pub fn create_preset(name: &str, seed: u32) -> Option<Workload> {
    let (is_warm, sessions) = match name {
        "drafting" => (true, create_drafting_sessions()),
        "short-16" => (true, create_short_sessions(256)),
        "single" => (false, vec![create_session(0, 0.0, (0, 128), &[(8, 256)])]),
        "long-documents" => (true, create_long_sessions()),
        "cold-prompts" => (false, create_cold_sessions()),
        "prefill" => (false, vec![create_session(0, 0.0, (0, 2040), &[(8, 1)])]),
        "prefill-9000" => (false, vec![create_session(0, 0.0, (0, 0), &[(9000, 2)])]),
        "peak-16" => (true, create_peak_sessions()),
        "tool-results" => (true, create_tool_result_sessions()),
        "patents-4" => (true, create_patent_sessions(4, 0.35)),
        "new-document" => (true, create_new_document_sessions()),
        "patents-16-new-document" => (true, create_peak_document_sessions()),
        "working-day" => (false, create_working_day_sessions()),
        _ => {
            let session_count = name.strip_prefix("patents-")?.parse().ok().filter(|count| (1..=16).contains(count))?;
            (true, create_patent_sessions(session_count, 0.6))
        }
    };
    let append_replies =
        Some(name.starts_with("patents") || matches!(name, "peak-16" | "tool-results" | "working-day"));
    Some(Workload { name: name.to_owned(), seed, warm: Some(is_warm), append_replies, document_seed: None, sessions })
}

/// `document` is (ID, token count), and each turn is (new tokens, output tokens). Odd sessions sample.
fn create_session(index: u32, start_s: f64, document: (u32, u32), turns: &[(u32, u32)]) -> Session {
    let is_sampled = index % 2 == 1;
    let turns = turns.iter().enumerate().map(|(turn_index, &(new_tokens, max_tokens))| Turn {
        think_s: (turn_index > 0).then_some(0.25 * f64::from(1 + index % 3)),
        new_tokens,
        max_tokens,
        temperature: is_sampled.then_some(0.7),
        top_p: is_sampled.then_some(0.95),
    });
    Session {
        start_s: Some(start_s),
        document_id: document.0.into(),
        document_tokens: document.1,
        turns: turns.collect(),
        ..Session::default()
    }
}

pub fn create_short_sessions(output_token_count: u32) -> Vec<Session> {
    (0..16).map(|index| create_session(index, 0.0, (index, 64), &[(8, output_token_count)])).collect()
}

/// Uneven contexts, and a follow-up turn whose new text is as long as the first answer.
fn create_drafting_sessions() -> Vec<Session> {
    let lengths = [8192, 4096, 2048, 2048, 1024, 1024, 1024, 768, 512, 512, 512, 384, 256, 256, 128, 128];
    let sessions = (0..).zip(lengths).map(|(index, length)| {
        let answer_length = 192 + 32 * (index % 3);
        let turns = [(32 + 16 * (index % 4), answer_length), (answer_length, 192)];
        create_session(index, 0.1 * f64::from(7 * index % 16), (index, length), &turns)
    });
    sessions.collect()
}

/// Long documents, of which some are shared.
fn create_long_sessions() -> Vec<Session> {
    let lengths = [20_011, 12_345, 9001, 7019, 5003, 4099, 3001, 2503, 1801, 1201, 701, 333];
    let document_ids = [0, 0, 0, 1, 1, 2, 3, 4, 4, 5, 6, 7, 8, 9, 10, 11];
    let sessions = (0..).zip(document_ids).map(|(index, id)| {
        create_session(index, 0.2 * f64::from(5 * index % 16), (id, lengths[id as usize]), &[(41 + 7 * index, 500)])
    });
    sessions.collect()
}

/// While 12 sessions decode, two long uncached prompts arrive, each followed by a short one.
fn create_cold_sessions() -> Vec<Session> {
    let steady = (0..12).map(|i| create_session(i, 0.15 * f64::from(i), (i, 200 + 37 * i), &[(17, 700)]));
    let arrivals = (12..).zip([(4.0, 5000), (4.5, 45), (9.0, 3000), (9.3, 70)]);
    steady.chain(arrivals.map(|(i, (start_s, length))| create_session(i, start_s, (i, length), &[(9, 120)]))).collect()
}

/// Documents of patent length, each with a question and a follow-up. Sessions start `start_interval_s` apart.
fn create_patent_sessions(session_count: u32, start_interval_s: f64) -> Vec<Session> {
    let sessions = (0..session_count).zip(PATENT_LENGTHS).map(|(index, length)| {
        let turns = [(26 + 11 * index % 43, 200 + 37 * index % 86), (44 + 29 * index % 70, 208 + 23 * index % 73)];
        create_session(index, start_interval_s * f64::from(7 * index % session_count), (index, length), &turns)
    });
    sessions.collect()
}

/// The documents of `patents-16`. All sessions start within 2 s and generate 800 tokens, so all 16 stay active.
fn create_peak_sessions() -> Vec<Session> {
    let sessions = (0..).zip(PATENT_LENGTHS).map(|(index, length)| {
        let answer_length = 300 + (92 + 73 * index) % 200;
        let turns = [(26 + 11 * index % 43, answer_length), (44 + 29 * index % 70, 800 - answer_length)];
        let mut session = create_session(index, 0.125 * f64::from((7 * index + 7) % 16), (index, length), &turns);
        session.turns[1].think_s = Some(0.1 * f64::from(1 + index % 4));
        session
    });
    sessions.collect()
}

/// On 12 documents of `patents-16`, eight sessions write a long draft, while four agents each send six tool results.
fn create_tool_result_sessions() -> Vec<Session> {
    let sessions = (0..).zip(PATENT_LENGTHS).skip(4).map(|(index, length)| {
        let turns: Vec<_> = if index % 3 == 2 {
            (6 * index..6 * index + 6).map(|turn| (350 + 647 * turn % 1700, 60 + 43 * turn % 110)).collect()
        } else {
            vec![(26 + 11 * index % 43, 1300 + 157 * index % 400)]
        };
        let mut session = create_session(index, 0.25 * f64::from(5 * index % 16), (index, length), &turns);
        for (turn_index, turn) in (0..).zip(&mut session.turns).skip(1) {
            turn.think_s = Some(0.6 * f64::from(1 + (index + 2 * turn_index) % 5));
        }
        session
    });
    sessions.collect()
}

/// While four sessions decode, an uncached prompt of 9,000 tokens arrives.
fn create_new_document_sessions() -> Vec<Session> {
    let steady = (1..5).map(|i| create_session(i, 0.0, (i, PATENT_LENGTHS[i as usize]), &[(24 + 8 * i, 900)]));
    steady.chain([create_session(6, 2.0, (6, 0), &[(9000, 16)])]).collect()
}

/// The same prompt arrives once all sessions of `patents-16` have started.
fn create_peak_document_sessions() -> Vec<Session> {
    create_patent_sessions(16, 0.6).into_iter().chain([create_session(16, 10.0, (16, 0), &[(9000, 1)])]).collect()
}
