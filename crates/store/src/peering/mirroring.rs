//! What a store gives a mirror, which is trusted with nothing, and how a mirror hears of publications.

use crate::Store;
use crate::proposals::keepers::Whereabouts;
use bytes::Bytes;
use forkwood_state::piece::Piece;
use forkwood_transfer::donors::Holdings;
use forkwood_transfer::peers::copy::{CopyRequest, session_of_mirror};
use forkwood_transfer::peers::publication::{Announcement, Content};
use forkwood_transfer::peers::{Request, decode, encode};
use forkwood_trees::{BlockNumber, Code, Denial, Error, Parent, ProposalId, Result, ServerId};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

/// What members are told, and a mirror must ask for.
#[derive(Serialize, Deserialize)]
pub(super) enum News {
    Publication(Box<Announcement>),
    Proposal(ProposalId, Parent),
}

impl Store {
    /// [`Store::answer`] for the mirror with this identity. It gets only what is committed or
    /// published, and changes nothing. A request that reads the disk first waits for one of `turns`.
    pub async fn answer_mirror(
        &self,
        identity: &str,
        request: Bytes,
        turns: &Semaphore,
    ) -> Result<Bytes> {
        let mut request = decode(&request)?;
        match &mut request {
            Request::Offer(id, content @ (Content::Steps | Content::NewSteps)) => {
                return Ok(encode(&self.inner.publications.offer_steps(*id, *content).await?));
            }
            Request::FindProposal(id) => {
                return Ok(encode(&match self.inner.whereabouts(*id).await? {
                    Whereabouts::Secret(_, run) => Whereabouts::Denied(Denial::Lacks(run)),
                    known => known,
                }));
            }
            Request::Holdings => return Ok(encode(&Holdings::of_base(&self.inner.forest.base))),
            Request::Copy(
                CopyRequest::Start(session)
                | CopyRequest::FoldedLayers { session, .. }
                | CopyRequest::Rest(session)
                | CopyRequest::File { session, .. }
                | CopyRequest::Order { session, .. }
                | CopyRequest::Return(session),
            ) => *session = session_of_mirror(identity),
            Request::Piece { piece, block } | Request::RelayPiece { piece, block, .. } => {
                self.check_has_piece(*piece, *block).await?;
            }
            Request::Copy(CopyRequest::HasPassed(_))
            | Request::Layer { .. }
            | Request::HasOrder(_)
            | Request::Order(_)
            | Request::ProposalSteps(_) => {}
            _ => return Err(not_for_mirrors()),
        }
        let _turn = turns.acquire().await;
        self.answer(encode(&request)).await
    }

    /// The code that reads a piece takes its place for granted.
    async fn check_has_piece(&self, piece: Piece, block: BlockNumber) -> Result<()> {
        let header = self.inner.look_up(|chain| chain.header(block)).fetch().await?;
        let sizes = [header, self.tip()].map(|it| it.trees.get(piece.tree.at()).map(|it| it.size));
        let lacks = || Code::InvalidArgument.because(format!("block {block} has no {piece}"));
        let mut rows = sizes.into_iter().flatten().map(|size| piece.row(size));
        rows.any(|row| !row.is_empty()).then_some(()).ok_or_else(lacks)
    }

    /// Waits for publications whose ids are not `known`. Gives each id, and what the mirror is to
    /// give to [`Store::hear_as_mirror`].
    pub async fn publications_for_mirror(&self, known: &[u128]) -> Vec<(u128, Bytes)> {
        tokio::select! {
            biased;
            news = self.inner.publications.news(known) => {
                news.into_iter().map(|it| (it.id, encode(&News::Publication(it.into())))).collect()
            }
            news = self.inner.bases.news(known) => {
                news.into_iter().map(|(id, base)| (id.0, encode(&News::Proposal(id, base)))).collect()
            }
        }
    }

    /// Fetches a publication's steps from `relay`, which has named it, and runs them.
    pub async fn hear_as_mirror(&self, relay: ServerId, news: Bytes) -> Result<()> {
        match decode(&news)? {
            News::Publication(it) => {
                let (origin, relays) = (relay, Vec::new());
                self.inner.hear_of(&Announcement { origin, relays, shares: 0, ..*it }).await
            }
            News::Proposal(id, base) => self.inner.pin_bases(&[(id, base)]).await,
        }
    }
}

fn not_for_mirrors() -> Error {
    Code::PermissionDenied.because("a mirror may not ask that")
}

#[cfg(test)]
mod tests {
    use super::*;
    use forkwood_forks::owner::Owner;
    use forkwood_state::options::Options;
    use forkwood_state::piece::Tier;
    use forkwood_transfer::peers::copy::LentFile;
    use forkwood_trees::{Field, TreeId, Write};

    async fn store_with_blocks(dir: &std::path::Path) -> Store {
        let options = Options::for_memory(1 << 30);
        Store::create(dir, &<_>::default(), 2, &options, &|_| ()).unwrap();
        let store = Store::open(dir, options).unwrap();
        for note in 1..=4 {
            let mut fork = store.fork(None).unwrap();
            fork.run_one(Write::default().with(TreeId::NOTES, [Field::from(note)])).await.unwrap();
            store.commit(&mut fork, Vec::new()).await.unwrap();
        }
        store
    }

    async fn ask(store: &Store, mirror: &str, request: Request) -> Result<Bytes> {
        store.answer_mirror(mirror, encode(&request), &Semaphore::new(1)).await
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn no_number_that_a_mirror_sends_harms_the_store() {
        let dir = tempfile::tempdir().unwrap();
        let (store, mut answered) = (store_with_blocks(dir.path()).await, 0);
        let numbers = [0, 1, 3, 4, 5, 1 << 20, 1 << 32, 1 << 52, 1 << 63, u64::MAX];
        for (a, b) in numbers.into_iter().flat_map(|a| numbers.map(|b| (a, b))) {
            let (block, session, file) = (BlockNumber(a), 0, LentFile::LayerBody(BlockNumber(a)));
            let mut requests = vec![
                Request::Layer { block, bytes: b..a },
                Request::Layer { block, bytes: a..b },
                Request::Order(block),
                Request::Copy(CopyRequest::Order { session, block }),
                Request::Copy(CopyRequest::Rest(session)),
                Request::Copy(CopyRequest::HasPassed(block)),
                Request::Copy(CopyRequest::FoldedLayers { session, after: block }),
                Request::Copy(CopyRequest::File { session, file, offset: b }),
                Request::Copy(CopyRequest::File { session, file: LentFile::Chain, offset: b }),
            ];
            for tree in [0, 1, 2, 4, 5, 255].map(TreeId) {
                for tier in [Tier::Stripe, Tier::Top] {
                    let piece = Piece { tree, tier, index: b };
                    requests.push(Request::Piece { piece, block });
                    requests.push(Request::RelayPiece { piece, block, asked: Vec::new() });
                }
            }
            for request in requests {
                answered += usize::from(ask(&store, "mirror", request).await.is_ok());
            }
        }
        assert!(answered > 200, "{answered}");
        assert!(store.inner.forest.base.damage.lock().is_empty());
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn mirrors_take_no_session_of_a_member_and_cannot_set_it_to_work() {
        let dir = tempfile::tempdir().unwrap();
        let store = store_with_blocks(dir.path()).await;
        let start = |session| Request::Copy(CopyRequest::Start(session));
        for session in 0..20 {
            ask(&store, "0", start(session)).await.unwrap();
        }
        for mirror in 1..20 {
            assert_eq!(ask(&store, &mirror.to_string(), start(0)).await.is_ok(), mirror < 4);
        }
        for session in 0..16 {
            store.answer(encode(&start(session))).await.unwrap();
        }
        let keep = Request::KeepProposal(forkwood_trees::ProposalId(1), "builder".into());
        for request in [Request::Suspect(None), Request::Offer(1, Content::Layer), keep] {
            assert_eq!(ask(&store, "0", request).await, Err(not_for_mirrors()));
        }
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_secret_proposal_is_like_none() {
        let dir = tempfile::tempdir().unwrap();
        let store = store_with_blocks(dir.path()).await;
        let mut fork = store.fork(None).unwrap();
        fork.set_owner(Owner::Builder("builder".into())).unwrap();
        let id = fork.seal().await.unwrap().id;
        let found = ask(&store, "mirror", Request::FindProposal(id)).await;
        let unknown = Request::FindProposal(forkwood_trees::ProposalId(id.0 ^ 1));
        assert_eq!(found.unwrap(), ask(&store, "mirror", unknown).await.unwrap());
        assert!(ask(&store, "mirror", Request::ProposalSteps(id)).await.is_err());
    }
}
