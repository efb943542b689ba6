//! Key lists: what a builder has read, which its validators then fetch in one round trip.
//!
//! A list is asked for on the fork, since the servers that take validators' forks are the ones that
//! have its answer. While the fork is still opening, it is asked for on such a server.

use super::base::BaseReader;
use super::lists::{KEYS_PER_READ, TreeKeys};
use super::parent::ParentCell;
use super::writer::Writer;
use super::{ExecutorView, Mode};
use crate::{requests::cut_into_requests, servers::Purpose, turns::Turn, wire};
use forkwood_trees::{
    Answer, Field, KeysDigest, Op, Parent, Read, Result, SharedKeys, TreeId, TreeKind,
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// A genesis has at most this many trees, and each tree's last read may be short.
pub(super) const MAX_SHORT_READS: usize = 64;

type Form = fn(&Arc<[Field]>) -> SharedKeys;

/// Keys by tree, with nothing about their values. A proposal can carry it for the validators.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyList(pub Vec<(TreeId, Arc<[Field]>)>);

impl KeyList {
    /// The number of keys over all trees.
    pub fn key_count(&self) -> usize {
        self.0.iter().map(|(_, keys)| keys.len()).sum()
    }
}

impl ExecutorView {
    /// The keys that real reads have needed from the base, for a proposal to carry. The view of a
    /// dry run has none.
    ///
    /// Where [`try_keys_read`](Self::try_keys_read) would fail, the list is empty, and the view's
    /// next publish, seal or commit is refused with that reason.
    pub fn keys_read(&self) -> KeyList {
        self.try_keys_read().unwrap_or_else(|refusal| {
            // Nobody hears of it from this call, so it stands against the next block.
            self.writer().into_iter().for_each(|it| drop(it.note_refusal(refusal.clone())));
            KeyList::default()
        })
    }

    /// Like [`keys_read`](Self::keys_read), but `invalid_argument` if the view has read more keys
    /// since its last seal than [a list may have](super::MAX_BLOCK_KEYS). The view goes on.
    pub fn try_keys_read(&self) -> Result<KeyList> {
        self.lister().map_or(Ok(Vec::new()), BaseReader::keys_read).map(KeyList)
    }

    /// [`keys_read`](Self::keys_read) for a proposer, whose keys are no secret any more. It also
    /// sends them, in the background, to the servers that take validators. Those look them up while
    /// the proposal travels, and no validator has to send them. Call it before you wait for
    /// [`publish`](Self::publish), so that they arrive in time.
    pub fn publish_keys(&self) -> KeyList {
        let keys = self.keys_read();
        self.0.base.announce(&keys);
        keys
    }

    /// Like [`publish_keys`](Self::publish_keys), but fails as
    /// [`try_keys_read`](Self::try_keys_read) does.
    pub fn try_publish_keys(&self) -> Result<KeyList> {
        self.try_keys_read().inspect(|keys| self.0.base.announce(keys))
    }

    /// Fetches the keys of a **public** list, such as a proposal's. A server looks each such list
    /// up once, and a client takes a second round trip to send it only if the server lacks it. The
    /// view then expects its writes to be the proposer's: it holds them back, and sends digests.
    ///
    /// The view keeps them until its next seal. A list that is wrong, partial or longer than a
    /// builder can make, or that cannot be fetched, costs only time. A client that may build makes
    /// no list public by this.
    pub async fn load(&self, keys: &KeyList) {
        if let Ok(writer) = self.writer() {
            self.expect_published(writer);
            let lists = self.0.base.cut_into_reads(keys);
            self.0.base.load(writer, lists.clone()).await;
            self.reserve_writes(lists.iter().map(|(tree, keys)| (*tree, keys.len())));
            writer.note_wait();
        }
    }

    /// A block writes most of the keys that it reads, which are so many for each part of its list.
    pub(super) fn reserve_writes(&self, parts: impl Iterator<Item = (TreeId, usize)> + Clone) {
        for (tree, _) in parts.clone() {
            let keys = parts.clone().filter(|it| it.0 == tree).map(|it| it.1).sum();
            self.0.local.lock().overlay.reserve(tree, keys);
        }
    }

    /// Lists keys on which an answer of the fork depends, since a witness must have them too.
    pub(super) fn note_needed(&self, tree: TreeId, keys: impl IntoIterator<Item = Field>) {
        if let Some(base) = self.lister() {
            base.note_needed(tree, keys);
        }
    }

    /// A dry run shares its view's reader, but neither adds to that one's list nor shows it.
    fn lister(&self) -> Option<&BaseReader> {
        matches!(self.0.mode, Mode::Real { .. }).then_some(&self.0.base)
    }
}

impl BaseReader {
    /// Sends a key list to one server, which passes it on. Nobody waits for this, since a server
    /// that misses it is sent the list by a validator.
    fn announce(&self, list: &KeyList) {
        if list.0.is_empty() {
            return;
        }
        for (ops, weight) in cut_into_requests(reads_of(&list.0, listed).map(Op::Read).collect()) {
            let (client, parent) = (self.client().clone(), self.parent());
            tokio::spawn(async move {
                // A list is kept for its parent, which has no name while its seal is under way.
                let parent = parent.wait().await.ok()?;
                let request = wire::encode_reads(parent, &ops, weight.request_bytes);
                let send = |turn: Turn| {
                    let request = request.clone();
                    async move { turn.connection().await?.unary(wire::PUBLISH_KEYS_PATH, request).await }
                };
                client.on_first_with(Some(parent), Purpose::Fork, send).await.ok()
            });
        }
    }

    /// Cuts a list as its builder did, since servers know each part by its digest. Whatever no
    /// builder would have listed is left out.
    fn cut_into_reads(&self, list: &KeyList) -> Vec<TreeKeys> {
        let (mut reads, mut room) = (Vec::new(), self.block_keys());
        let most_reads = room / KEYS_PER_READ + MAX_SHORT_READS;
        let is_indexed = |(tree, _): &&TreeKeys| self.kind(*tree).is_ok_and(TreeKind::is_indexed);
        for (tree, keys) in list.0.iter().take(most_reads).filter(is_indexed) {
            for part in keys[..keys.len().min(room)].chunks(KEYS_PER_READ) {
                room -= part.len();
                let is_whole = part.len() == keys.len();
                reads.push((*tree, if is_whole { keys.clone() } else { part.into() }));
            }
        }
        reads
    }

    async fn load(&self, writer: &Writer, lists: Vec<TreeKeys>) {
        // After a refused seal, the fork would answer for the base before it.
        let parent = &self.parent();
        let Ok(at) = parent.wait().await else { return };
        self.keep_for_block(lists.iter().map(|(_, keys)| keys.len()).sum());
        let by_digest = |keys: &Arc<[Field]>| SharedKeys::Named(KeysDigest::of(keys));
        let unknown = self.load_shared(writer, parent, at, lists, by_digest).await;
        if !self.client().may_build() {
            self.load_shared(writer, parent, at, unknown, listed).await;
        } else if !unknown.is_empty() {
            self.read_lists(parent, at, &unknown).await;
        }
    }

    /// Asks for key lists in the given `form`, and gives back those that it could not load.
    async fn load_shared(
        &self,
        writer: &Writer,
        parent: &Arc<ParentCell>,
        at: Parent,
        mut lists: Vec<TreeKeys>,
        form: Form,
    ) -> Vec<TreeKeys> {
        if lists.is_empty() {
            return lists;
        }
        self.count_round_trip(0);
        let reads = reads_of(&lists, form).collect();
        let mut answers = self.ask_shared(writer, at, reads).await.into_iter();
        lists.retain(|(tree, keys)| {
            let answer = answers.next().expect("each read has a result");
            let is_loaded =
                answer.and_then(|answer| self.remember(parent, *tree, keys, answer)).is_ok();
            if is_loaded {
                self.count_loaded(keys.len());
            }
            !is_loaded
        });
        lists
    }

    /// Runs reads of [`Read::SharedValues`].
    pub(super) async fn ask_shared(
        &self,
        writer: &Writer,
        at: Parent,
        reads: Vec<Read>,
    ) -> Vec<Result<Answer>> {
        if reads.is_empty() {
            return Vec::new();
        }
        let places = (0..reads.len()).collect();
        let answers = match writer.is_open() {
            true => writer.ask(reads.into_iter().map(Op::Read).collect(), places).await,
            false => self.client().read_for(Purpose::Fork, at, reads).await,
        };
        self.unless_header_is_false(answers).await
    }
}

fn listed(keys: &Arc<[Field]>) -> SharedKeys {
    SharedKeys::Listed(keys.clone())
}

fn reads_of(lists: &[TreeKeys], form: Form) -> impl Iterator<Item = Read> {
    lists.iter().map(move |(tree, keys)| Read::SharedValues { tree: *tree, keys: form(keys) })
}
