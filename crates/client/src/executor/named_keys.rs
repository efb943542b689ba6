//! A key list that a proposal carries only by name.
//!
//! A list is about a megabyte, which a proposer would have to get to every validator before any
//! could start. Their own servers have it by then, and are many. Even from there the keys are
//! three quarters of what a validator is sent, so it asks only for their fingerprints.

use super::base::BaseReader;
use super::fingerprinted::Part;
use super::key_list::MAX_SHORT_READS;
use super::lists::{KEYS_PER_READ, TreeKeys};
use super::parent::ParentCell;
use super::writer::Writer;
use super::{ExecutorView, KeyList};
use crate::servers::{Purpose, rank};
use crate::{Client, wire};
use forkwood_trees::{Answer, KeysDigest, Parent, Read, Result, SharedKeys, TreeId, TreeKind};
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

/// A name has, for each part of the list, its tree, its count of keys and their hash.
const PART_BYTES: usize = 1 + 4 + 32;
/// How long a list may be on its way to a validator's own server.
const ON_ITS_WAY: Duration = Duration::from_millis(100);
const ON_ITS_WAY_PER_KEY: Duration = Duration::from_micros(4);
/// The other servers are asked until so many times that has passed.
const PATIENCE: u32 = 4;
const PAUSE: Duration = Duration::from_millis(5);

impl ExecutorView {
    /// [`try_publish_keys`](Self::try_publish_keys) that gives only the list's name, for
    /// [`load_named`](Self::load_named). That is 37 bytes for each tree and 65,536 keys, in a form
    /// that all clients share.
    pub fn publish_named_keys(&self) -> Result<Vec<u8>> {
        let part = |(tree, keys): &TreeKeys| {
            let KeysDigest { hash, count } = KeysDigest::of(keys);
            [&[tree.0][..], &count.to_be_bytes(), &hash].concat()
        };
        Ok(self.try_publish_keys()?.0.iter().flat_map(part).collect())
    }

    /// [`load`](Self::load) for a list that was published by name. If no server has it within about
    /// a second, or longer for a large one, it loads nothing.
    ///
    /// The view knows the list's keys by [fingerprints](forkwood_trees::Salt) with a secret salt of
    /// its own. A listed key always reads right. Whoever chooses the keys, the chance that any other
    /// is taken for a listed one is below 2^-63 for each 65,536 of those.
    pub async fn load_named(&self, name: &[u8]) {
        let (base, mut keys) = (&self.0.base, KeyList::default());
        let (parent, mut parts) = (base.parent(), parts_of(name, base.block_keys()));
        parts.retain(|(tree, _)| base.kind(*tree).is_ok_and(TreeKind::is_indexed));
        if let Ok(writer) = self.writer()
            && let Ok(at) = parent.wait().await
        {
            let search = Search::new(at, &parts);
            let rest = base.load_fingerprinted(writer, &parent, &search, &parts).await;
            let loaded = parts.iter().filter(|part| !rest.contains(part));
            self.reserve_writes(loaded.map(|(tree, digest)| (*tree, digest.count as usize)));
            if !rest.is_empty() {
                base.count_round_trip(0);
                keys = base.client().find_keys(&search, &rest).await;
            }
        }
        self.load(&keys).await;
    }
}

/// Where a list is looked for, and since when.
struct Search {
    at: Parent,
    keys: usize,
    started: Instant,
}

impl Search {
    fn new(at: Parent, parts: &[(TreeId, KeysDigest)]) -> Self {
        let keys = parts.iter().map(|(_, digest)| digest.count as usize).sum();
        Self { at, keys, started: Instant::now() }
    }

    fn on_its_way(&self) -> Duration {
        ON_ITS_WAY + ON_ITS_WAY_PER_KEY * self.keys as u32
    }
}

impl BaseReader {
    /// Loads `parts` from the fork's own server, and gives back those that it cannot. Their keys
    /// must then be found elsewhere, and be sent to it.
    async fn load_fingerprinted(
        &self,
        writer: &Writer,
        parent: &Arc<ParentCell>,
        search: &Search,
        parts: &[(TreeId, KeysDigest)],
    ) -> Vec<(TreeId, KeysDigest)> {
        let trees = self.genesis().trees.len();
        let Some(salt) = self.with_cache_of(parent, |it| it.salt_for(search.keys, trees)) else {
            return Vec::new();
        };
        let ask = |&(tree, keys): &(TreeId, KeysDigest)| Asked {
            part: (tree, keys),
            reads: [
                Read::Fingerprints { tree, keys, salt: salt.clone() },
                named_values(&(tree, keys)),
            ],
            answers: [Ok(Answer::KeysUnknown), Ok(Answer::KeysUnknown)],
        };
        let mut asked = Vec::from_iter(parts.iter().map(ask));
        self.count_round_trip(0);
        loop {
            let beside = Purpose::Beside(self.fork_server.load(Relaxed));
            let purpose = if writer.is_open() { beside } else { Purpose::Fork };
            let [fingerprints, values] = [0, 1].map(|half| {
                let lacking = asked.iter().filter(|it| it.lacks(half));
                Vec::from_iter(lacking.map(|it| it.reads[half].clone()))
            });
            // They are asked for apart, since the values may have to wait for the block.
            let answers = futures::join!(
                async {
                    match fingerprints.is_empty() {
                        true => Vec::new(),
                        false => self.client().read_for(purpose, search.at, fingerprints).await,
                    }
                },
                self.ask_shared(writer, search.at, values)
            );
            for (half, answers) in [(0, answers.0), (1, answers.1)] {
                let lacking = asked.iter_mut().filter(|it| it.lacks(half));
                lacking.zip(answers).for_each(|(it, answer)| it.answers[half] = answer);
            }
            let is_coming =
                |it: &Asked| it.answers.iter().all(Result::is_ok) && (it.lacks(0) || it.lacks(1));
            if !asked.iter().any(is_coming) || search.started.elapsed() >= search.on_its_way() {
                break;
            }
            sleep(PAUSE).await;
        }
        let (mut whole, mut rest) = (Vec::new(), Vec::new());
        for Asked { part: (tree, digest), answers, .. } in asked {
            match answers {
                [Ok(Answer::Fingerprints(fingerprints)), Ok(Answer::Values(values))]
                    if [fingerprints.len(), values.len()] == [digest.count as usize; 2] =>
                {
                    whole.push(Part { tree, fingerprints, values });
                }
                _ => rest.push((tree, digest)),
            }
        }
        let keys = whole.iter().map(|part| part.values.len()).sum();
        if self.with_cache_of(parent, |cache| cache.add_named(&salt, whole)) == Some(false) {
            return parts.to_vec();
        }
        self.count_loaded(keys);
        rest
    }
}

/// One part of a list. Its halves are the fingerprints and the values.
struct Asked {
    part: (TreeId, KeysDigest),
    reads: [Read; 2],
    answers: [Result<Answer>; 2],
}

impl Asked {
    fn lacks(&self, half: usize) -> bool {
        matches!(self.answers[half], Ok(Answer::KeysUnknown))
    }
}

fn named_values(&(tree, digest): &(TreeId, KeysDigest)) -> Read {
    Read::SharedValues { tree, keys: SharedKeys::Named(digest) }
}

/// Leaves out what no builder could have named.
fn parts_of(name: &[u8], mut room: usize) -> Vec<(TreeId, KeysDigest)> {
    let most = room / KEYS_PER_READ + MAX_SHORT_READS;
    let part = |&[tree, a, b, c, d, ref hash @ ..]: &[u8; PART_BYTES]| {
        let count = u32::from_be_bytes([a, b, c, d]);
        room = room.checked_sub(count as usize).filter(|_| count as usize <= KEYS_PER_READ)?;
        Some((TreeId(tree), KeysDigest { hash: *hash, count }))
    };
    name.as_chunks().0.iter().take(most).map_while(part).collect()
}

impl Client {
    /// The parts that some server has.
    async fn find_keys(&self, search: &Search, parts: &[(TreeId, KeysDigest)]) -> KeyList {
        let (&Search { at, started, .. }, on_its_way) = (search, search.on_its_way());
        let mut found: Vec<Option<TreeKeys>> = vec![None; parts.len()];
        let mut links = self.links();
        rank(&mut links, Purpose::Fork);
        let mut in_turn = links.iter().cycle().skip(1);
        loop {
            if started.elapsed() < on_its_way {
                self.get_keys(at, parts, &mut found).await;
            } else if let Some(link) = in_turn.next() {
                let other = self.on(link.server.id);
                _ = timeout(on_its_way, other.get_keys(at, parts, &mut found)).await;
            }
            if found.iter().all(Option::is_some) || started.elapsed() > PATIENCE * on_its_way {
                return KeyList(found.into_iter().flatten().collect());
            }
            sleep(PAUSE).await;
        }
    }

    /// Asks for the parts that have yet to be `found`.
    async fn get_keys(
        &self,
        at: Parent,
        parts: &[(TreeId, KeysDigest)],
        found: &mut [Option<TreeKeys>],
    ) {
        let lacking = Vec::from_iter(parts.iter().zip(found).filter(|(_, found)| found.is_none()));
        let reads = lacking.iter().map(|(part, _)| named_values(part)).collect();
        let answers = self.read_by(wire::GET_KEYS_PATH, Purpose::Fork, at, reads).await;
        for (((tree, _), found), answer) in lacking.into_iter().zip(answers) {
            if let Ok(Answer::Values(keys)) = answer {
                *found = Some((*tree, keys.iter().flatten().copied().collect()));
            }
        }
    }
}
