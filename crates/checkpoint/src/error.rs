//! The crate's error type.

use std::io;
use std::path::{Path, PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum CheckpointError {
    #[error("{}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    /// The model is malformed or unsupported. The message names the key or tensor.
    #[error("{0}")]
    Refused(String),
}

pub(crate) type Result<T> = std::result::Result<T, CheckpointError>;

impl CheckpointError {
    pub(crate) fn from_io(path: &Path) -> impl Fn(io::Error) -> Self {
        move |cause| Self::Io { path: path.to_owned(), cause }
    }

    /// Prefixes a refusal with the path of the file that caused it.
    pub(crate) fn add_path(self, path: &Path) -> Self {
        match self {
            Self::Refused(message) => Self::Refused(format!("{}: {message}", path.display())),
            Self::Io { .. } => self,
        }
    }
}

/// Builds a [`CheckpointError::Refused`] from format arguments.
macro_rules! refusal {
    ($($argument:tt)+) => { $crate::CheckpointError::Refused(format!($($argument)+)) };
}

/// Returns a [`CheckpointError::Refused`] from the enclosing function unless the condition holds.
macro_rules! ensure {
    ($condition:expr, $($argument:tt)+) => {
        let is_satisfied: bool = $condition;
        if !is_satisfied {
            return Err($crate::error::refusal!($($argument)+));
        }
    };
}

pub(crate) use {ensure, refusal};
