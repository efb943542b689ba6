//! The cluster's version, which fixes what servers send, log and store, and what an entry does.

use forkwood_trees::{Code, Result};
use serde::{Deserialize, Serialize};
use std::fmt::{self, Display};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

/// It is named after the release that brings it, so that an older program can say which it needs:
/// 7 is that of 0.7, and 1002 that of 1.2.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClusterVersion(pub u32);

impl ClusterVersion {
    /// That of all data which names none.
    pub const FIRST: Self = Self(6);
    /// The version before [`Self::NEWEST`], if there is one. This program runs a cluster of either.
    pub const OLDEST: Self = Self(6);
    /// What a new cluster begins with, and an older one is raised to.
    pub const NEWEST: Self = Self(6);

    /// The first release that supports it.
    pub fn release(self) -> String {
        format!("{}.{}", self.0 / 1000, self.0 % 1000)
    }

    /// Whether it is [`Self::FIRST`].
    pub fn is_first(&self) -> bool {
        *self == Self::FIRST
    }

    /// Says that `subject` is at this version, and which release that takes.
    pub fn needs(self, subject: impl Display) -> String {
        format!("{subject} is at version {self}, which needs Forkwood {} or later", self.release())
    }

    /// Refuses one of a later release. The error is no `Corrupt`, which is leave to replace data.
    pub fn check_is_known(self, subject: impl Display) -> Result<()> {
        match self <= Self::NEWEST {
            true => Ok(()),
            false => Err(Code::PermissionDenied.because(self.needs(subject))),
        }
    }

    /// Refuses one at which this program cannot take part in a cluster.
    pub fn check_is_supported(self, subject: impl Display) -> Result<()> {
        if self < Self::OLDEST {
            return Err(Code::PermissionDenied.because(format!(
                "{subject} is at version {self}, which this program has left behind: run Forkwood \
                 {} and `forkwood admin finish-upgrade` first",
                Self::OLDEST.release()
            )));
        }
        self.check_is_known(subject)
    }
}

impl Default for ClusterVersion {
    fn default() -> Self {
        Self::FIRST
    }
}

impl Display for ClusterVersion {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(out)
    }
}

/// The version that a server knows its cluster to have reached. All clones share it.
///
/// Whatever a version adds is sent and stored only once this has reached it. By then the data
/// directory is barred to earlier programs.
#[derive(Clone, Default)]
pub struct KnownVersion(Arc<AtomicU32>);

impl KnownVersion {
    /// It may be one that this program does not support.
    pub fn get(&self) -> ClusterVersion {
        ClusterVersion(self.0.load(Ordering::Acquire)).max(ClusterVersion::FIRST)
    }

    /// Returns whether that was news.
    #[doc(hidden)]
    pub fn raise(&self, version: ClusterVersion) -> bool {
        self.0.fetch_max(version.0, Ordering::AcqRel) < version.0
    }
}
