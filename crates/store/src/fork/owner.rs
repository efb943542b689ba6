//! Whose fork it is, which decides who may share its work.

use crate::trail::Audience;

/// Whose a fork is, which decides which other forks may share its work.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Owner {
    /// The program that embeds the store. It keeps no secrets from itself or from readers.
    #[default]
    Local,
    /// A client that cannot commit. Readers share their work with each other, so there is nothing
    /// for them to publish.
    Reader,
    /// An identity that can commit. No other shares its work until it publishes or commits that.
    Committer(String),
}

impl Owner {
    pub(super) fn audience(&self) -> Audience {
        match self {
            Self::Local | Self::Reader => Audience::default(),
            Self::Committer(identity) => Audience::of(identity),
        }
    }

    /// The name under which all servers account for its publications, if it can make any.
    pub(super) fn publisher(&self) -> Option<&str> {
        match self {
            Self::Local => Some(""),
            Self::Reader => None,
            Self::Committer(identity) => Some(identity),
        }
    }
}
