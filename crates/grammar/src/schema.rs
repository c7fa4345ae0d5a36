//! The reasons for which a JSON schema is refused.

/// The error is a fixed text that follows "the schema". It holds no client text.
pub type SchemaResult<T> = Result<T, String>;

pub const TOO_COMPLEX: &str = "is too complex";
pub const INVALID_SCHEMA: &str = "is invalid";
