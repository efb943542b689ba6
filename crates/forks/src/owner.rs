//! Whose fork it is, which decides who may share its work.

use crate::trail::Audience;
use serde::{Deserialize, Serialize};

/// Whose a fork is, which decides which other forks may share its work.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Owner {
    /// The program that embeds the store. It keeps no secrets from itself.
    #[default]
    Local,
    /// An identity that only reads. No other shares its work, and it cannot publish any.
    Reader(String),
    /// A proposer or a committer. No other shares its work until it publishes or commits that.
    Builder(String),
}

impl Owner {
    /// Someone who made none of the proposals, and so sees only those that are published.
    #[doc(hidden)]
    pub fn anyone() -> Self {
        Self::Reader(String::new())
    }

    pub(crate) fn may_see_work_of(&self, maker: &Self) -> bool {
        *self == Self::Local || self == maker
    }

    pub(crate) fn audience(&self) -> Audience {
        match self {
            Self::Local => Audience::default(),
            Self::Reader(_) | Self::Builder(_) => Audience::of(self),
        }
    }

    /// The name under which all servers account for its publications, if it can make any.
    #[doc(hidden)]
    pub fn publisher(&self) -> Option<&str> {
        match self {
            Self::Local => Some(""),
            Self::Reader(_) => None,
            Self::Builder(identity) => Some(identity),
        }
    }
}
