//! The errors that every interface reports.

use serde::{Deserialize, Serialize};
use std::fmt;

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A code for programs and a message for people.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{code}: {message}")]
pub struct Error {
    pub code: Code,
    pub message: String,
}

/// Why an operation failed. Except for `OutcomeUnknown`, the operation changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    InvalidArgument,
    ForkNotFound,
    BlockNotFound,
    BlockPruned,
    StaleBase,
    DuplicateKey,
    Finalized,
    NoCheckpoint,
    TreeFull,
    Overloaded,
    Unavailable,
    /// A commit, rewind or finalize may or may not have happened. Asking again tells.
    OutcomeUnknown,
    /// The final verdict on an attempt that was asked about before it reached the log.
    NotCommitted,
    PermissionDenied,
    /// Stored bytes failed their checksum, and were not served.
    Corrupt,
    /// The disk refused a read or a write.
    Storage,
}

impl Code {
    pub fn because(self, message: impl Into<String>) -> Error {
        Error { code: self, message: message.into() }
    }

    /// Whether the same operation on the same state fails the same way on every server. A
    /// pipeline carries on behind such a refusal, and behind no other failed write.
    pub fn is_about_content(self) -> bool {
        matches!(
            self,
            Self::InvalidArgument | Self::DuplicateKey | Self::NoCheckpoint | Self::TreeFull
        )
    }
}

impl fmt::Display for Code {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.serialize(f)
    }
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        let damaged = error.kind() == std::io::ErrorKind::InvalidData;
        if damaged { Code::Corrupt } else { Code::Storage }.because(error.to_string())
    }
}
