//! The path from a parsed call to saved requests: rendering, tokenization and submission.

pub(crate) mod choices;
pub(crate) mod compaction;
mod images;
pub(crate) mod next_turn;
pub(crate) mod overflow;
pub(crate) mod prepare;
pub(crate) mod schema_note;
pub(crate) mod submit;
pub(crate) mod tokenize;
pub(crate) mod workers;
