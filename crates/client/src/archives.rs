//! Taking a call about a block to an archive, when the other servers have pruned that block.

use crate::{
    Client,
    client::{Freshness, SHORT_LIST_LIFE},
    connection::{Failure, run_to_end},
    proto,
    servers::{Link, Purpose},
    turns::{Turn, first_answer},
};
use forkwood_trees::{BlockNumber, Code, Error, Parent, Proposal, ProposalId, Result};
use futures::TryFutureExt;
use parking_lot::Mutex;
use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

impl Client {
    /// [`Client::on_first`] for a call that changes nothing, and reads `at` or else the tip.
    pub(crate) async fn on_first_with<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        at: Option<Parent>,
        purpose: Purpose,
        call: impl Fn(Turn) -> F,
    ) -> Result<T> {
        if let Some(Parent::Proposal(id)) = at {
            return match self.on_reader_of(id, purpose, &call).await {
                Err(lost)
                    if matches!(lost.code, Code::ForkNotFound | Code::BlockPruned)
                        && self.asks_archives =>
                {
                    Box::pin(self.on_archives_with_proposal(id, &call)).await.unwrap_or(Err(lost))
                }
                outcome => outcome,
            };
        }
        // Going there at once saves the round trip of a refusal.
        if self.is_archived(at)
            && let Some(Ok(answer)) = on_archives(self.archives(), Duration::ZERO, &call).await
        {
            return Ok(answer);
        }
        let outcome = self.on_first(purpose, &call).await.map_err(|failed| failed.error);
        let (block, pruned) = match (self.block_for_archives(at), outcome) {
            (Some(block), Err(error)) if error.code == Code::BlockPruned => (block, error),
            (_, outcome) => return outcome,
        };
        let answer = self.on_any_archive(&call).await.unwrap_or(Err(pruned))?;
        self.cluster.archived_below.fetch_max(block.0.saturating_add(1), Relaxed);
        Ok(answer)
    }

    /// A committed proposal's id names its block for as long as an archive has that. `None` if it
    /// is not committed, or none has.
    async fn on_archives_with_proposal<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        id: ProposalId,
        call: &impl Fn(Turn) -> F,
    ) -> Option<Result<T>> {
        let request = proto::ProposalId::from(id);
        let described = self.ask::<proto::Proposal>("GetProposal", &request).await;
        Proposal::try_from(described.ok()?).ok()?.block?;
        let as_of_its_block = |turn| {
            call(turn).map_err(|failure| match failure {
                Failure::Refused(Error { code: Code::ForkNotFound, message }) => {
                    Failure::Refused(Code::BlockPruned.because(message))
                }
                failure => failure,
            })
        };
        let outcome = self.on_any_archive(&as_of_its_block).await;
        outcome.filter(|it| !it.as_ref().is_err_and(|error| error.code == Code::BlockPruned))
    }

    /// [`on_archives`], once the other servers have failed.
    async fn on_any_archive<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        call: &impl Fn(Turn) -> F,
    ) -> Option<Result<T>> {
        self.seek_archives().await;
        on_archives(
            self.archives(),
            Duration::from_millis(self.cluster.dialer.config.retry_ms),
            call,
        )
        .await
    }

    /// Whether this block, or a later one, has had to be read from an archive.
    pub(crate) fn is_archived(&self, at: Option<Parent>) -> bool {
        let below = BlockNumber(self.cluster.archived_below.load(Relaxed));
        self.block_for_archives(at).is_some_and(|block| block < below)
    }

    fn block_for_archives(&self, at: Option<Parent>) -> Option<BlockNumber> {
        match at {
            Some(Parent::Block(block)) if self.asks_archives => Some(block),
            _ => None,
        }
    }

    /// Looks for archives again, since one may have joined or left since the list was fetched.
    async fn seek_archives(&self) {
        let client = self.clone();
        // On a task, or the lock would stay with a caller that is not being polled.
        let seeking = run_to_end(async move {
            let mut sought = client.cluster.sought_archives.lock().await;
            if sought.is_none_or(|at| at.elapsed() > SHORT_LIST_LIFE) {
                let _keeps_the_old_list =
                    client.refresh_servers_within(Duration::ZERO, Freshness::InTouch).await;
                *sought = Some(Instant::now());
            }
            Ok(())
        });
        let _unless_the_runtime_ends = seeking.await;
    }

    fn archives(&self) -> Vec<Arc<Link>> {
        self.links().into_iter().filter(|link| link.is_archive.load(Relaxed)).collect()
    }
}

/// Makes a call on the archives, or gives `None` if there are none. Archives start at
/// different blocks, so each is asked.
async fn on_archives<T, F: Future<Output = Result<T, Failure>>>(
    mut archives: Vec<Arc<Link>>,
    timeout: Duration,
    call: &impl Fn(Turn) -> F,
) -> Option<Result<T>> {
    let mut outcome = None;
    while !archives.is_empty() {
        let failed_last = Mutex::new(0);
        let noting = |turn: Turn| {
            // Not the last to be asked: a try on a silent archive goes on beside the next.
            let (id, failed_last) = (turn.link.server.id, &failed_last);
            call(turn).inspect_err(move |_| *failed_last.lock() = id)
        };
        match first_answer(|_| archives.clone(), Purpose::Call, timeout, noting).await {
            Ok(answer) => return Some(Ok(answer)),
            Err(failed) if failed.error.code == Code::BlockPruned => {
                archives.retain(|link| link.server.id != *failed_last.lock());
                outcome = Some(Err(failed.error));
            }
            Err(failed) => return Some(Err(of_an_archive(failed.error))),
        }
    }
    outcome
}

fn of_an_archive(error: Error) -> Error {
    error.code.because(format!("only an archive can have that block: {}", error.message))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ClientConfig, Server, connection::Dialer};
    use std::sync::OnceLock;
    use tokio::sync::SetOnce;

    #[tokio::test]
    async fn a_slow_archive_that_lacks_a_block_does_not_speak_for_the_one_that_raced_it() {
        let dialer = Dialer::new(&ClientConfig::default()).unwrap();
        let link = |id| Link::new(Server { id, ..Server::default() }, dialer.clone());
        let (slow, is_raced) = (OnceLock::new(), SetOnce::new());
        let call = async |turn: Turn| {
            if *slow.get_or_init(|| turn.link.server.id) == turn.link.server.id {
                turn.link.health.note_silence();
                is_raced.wait().await;
                return Err(Failure::Refused(Code::BlockPruned.because("it starts later")));
            }
            if is_raced.set(()).is_ok() {
                std::future::pending::<()>().await;
            }
            Ok(())
        };
        assert_eq!(on_archives(vec![link(1), link(2)], Duration::ZERO, &call).await, Some(Ok(())));
    }
}
