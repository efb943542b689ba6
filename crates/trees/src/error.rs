//! The errors that every interface reports.

use serde::{Deserialize, Serialize};
use std::fmt;

/// A result whose error is Forkwood's [`Error`] unless another is named.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A code for programs and a message for people.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{code}: {message}")]
pub struct Error {
    /// What went wrong, for a program to match on.
    pub code: Code,
    /// The details, for a person to read. Programs should not depend on the wording.
    pub message: String,
}

/// Why an operation failed. Except for `OutcomeUnknown`, the operation changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    /// The request is malformed or breaks a limit, so repeating it does not help.
    InvalidArgument,
    /// The fork was closed or lost, for the reason in the message. Start a new one.
    ForkNotFound,
    /// No block has that number, or the tip is below that height.
    BlockNotFound,
    /// The block has left the history window. Only its header is kept.
    BlockPruned,
    /// The tip is no longer the block that the commit or rewind started from.
    StaleBase,
    /// A write has a key that the indexed set already holds, or repeats a key where it may not.
    DuplicateKey,
    /// The rewind would drop a block that is final.
    Finalized,
    /// A revert or a keep found no open checkpoint.
    NoCheckpoint,
    /// The write would take a tree past its capacity.
    TreeFull,
    /// A budget or a limit on load is used up. The same request may succeed later.
    Overloaded,
    /// The server cannot answer just now. Try another, or try later.
    Unavailable,
    /// A commit, rewind or finalize may or may not have happened. Asking again tells.
    OutcomeUnknown,
    /// The final verdict on an attempt that was asked about before it reached the log.
    NotCommitted,
    /// The caller's certificate lacks the role, has expired or is revoked.
    PermissionDenied,
    /// Stored bytes failed their checksum, and were not served.
    Corrupt,
    /// The disk refused a read or a write.
    Storage,
}

impl Code {
    /// Makes an error with this code and `message`.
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
