//! A working day of 140 owners, compressed to four minutes, with documents of a sixteenth of the length of patents.

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::presets::PATENT_LENGTHS;
use super::{Session, Turn};

const OWNER_COUNT: u32 = 140;
/// Each of these owners opens `BUSY_DOCUMENT_COUNT` documents at once, and the others open one.
const BUSY_OWNER_COUNT: u32 = 5;
const BUSY_DOCUMENT_COUNT: u32 = 6;
const LENGTH_DIVISOR: u32 = 16;
/// Conversations start within this time.
const ARRIVAL_PERIOD_S: f64 = 200.0;
const BATCH_REQUEST_COUNT: u32 = 200;
const BATCH_START_S: f64 = 40.0;

/// The schedule is the same in every run. The workload's seed changes only the tokens.
pub fn create_working_day_sessions() -> Vec<Session> {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let mut sessions = Vec::new();
    for owner in 0..OWNER_COUNT {
        let start_s = Some(rng.random_range(0.0..ARRIVAL_PERIOD_S));
        for _ in 0..if owner < BUSY_OWNER_COUNT { BUSY_DOCUMENT_COUNT } else { 1 } {
            // A quarter of the conversations have no document.
            let length = PATENT_LENGTHS.choose(&mut rng).filter(|_| rng.random_bool(0.75));
            let turns = (0..rng.random_range(1..=4)).map(|turn_index| Turn {
                think_s: (turn_index > 0).then(|| rng.random_range(3.0..25.0)),
                new_tokens: rng.random_range(10..60),
                max_tokens: rng.random_range(20..140),
                temperature: (owner % 2 == 1).then_some(0.7),
                top_p: None,
            });
            sessions.push(Session {
                start_s,
                owner: Some(owner),
                document_id: sessions.len() as u64,
                document_tokens: length.map_or(0, |length| length / LENGTH_DIVISOR),
                turns: turns.collect(),
                is_batch: false,
            });
        }
    }
    sessions.extend((0..BATCH_REQUEST_COUNT).map(|_| Session {
        start_s: Some(BATCH_START_S),
        owner: Some(OWNER_COUNT),
        is_batch: true,
        turns: vec![Turn { new_tokens: rng.random_range(50..400), max_tokens: 60, ..Turn::default() }],
        ..Session::default()
    }));
    sessions
}
