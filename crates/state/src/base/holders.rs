//! How the base reads what other servers hold. A whole base never does.

use super::Base;
use super::fetched::Answers;
use super::query::Query;
use forkwood_trees::Result;
use futures::future::BoxFuture;
use tokio::sync::mpsc::UnboundedSender;

/// How hard to try for an answer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Effort {
    /// The answer may not be needed, so holders that are down are not waited for.
    Prefetch,
    Insist,
}

/// The other servers of a spread base, as `base` sees them.
pub trait Holders: Send + Sync {
    /// Asks the holders. With [`Effort::Insist`] every query is settled, or else there is an error.
    ///
    /// What a reply settles before the round's end may be sent to `early`, and is then left out of
    /// the result.
    fn read<'a>(
        &'a self,
        base: &'a Base,
        queries: &'a [Query],
        effort: Effort,
        early: Option<UnboundedSender<Answers>>,
    ) -> BoxFuture<'a, Result<Answers>>;

    /// How many times as many queries a message should have as for a narrow copy, to be of as much
    /// use to its holder.
    fn widening(&self) -> usize;

    /// Whether each extent has a holder that is not known to be silent.
    fn are_heard(&self, base: &Base) -> bool;
}
