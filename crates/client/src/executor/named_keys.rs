//! A key list that a proposal carries only by name.
//!
//! A list is about a megabyte, which a proposer would have to get to every validator before any
//! could start. Their own servers have it by then, and are many.

use super::key_list::MAX_SHORT_READS;
use super::lists::{KEYS_PER_READ, TreeKeys};
use super::{ExecutorView, KeyList};
use crate::servers::{Purpose, rank};
use crate::{Client, wire};
use forkwood_trees::{Answer, KeysDigest, Parent, Read, Result, SharedKeys, TreeId};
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

    /// [`load`](Self::load) for a list that was published by name, which takes one more round trip.
    /// If no server has it within about a second, or longer for a large one, it loads nothing.
    pub async fn load_named(&self, name: &[u8]) {
        let base = &self.0.base;
        let mut keys = KeyList::default();
        if self.writer().is_ok()
            && let Ok(at) = base.parent().wait().await
            && let parts @ [_, ..] = &parts_of(name, base.block_keys())[..]
        {
            base.count_round_trip(0);
            keys = base.client().find_keys(at, parts).await;
        }
        self.load(&keys).await;
    }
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
    async fn find_keys(&self, at: Parent, parts: &[(TreeId, KeysDigest)]) -> KeyList {
        let count: u32 = parts.iter().map(|(_, digest)| digest.count).sum();
        let (started, on_its_way) = (Instant::now(), ON_ITS_WAY + ON_ITS_WAY_PER_KEY * count);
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
        let read = |&(&(tree, digest), _): &(&_, _)| Read::SharedValues {
            tree,
            keys: SharedKeys::Named(digest),
        };
        let reads = lacking.iter().map(read).collect();
        let answers = self.read_by(wire::GET_KEYS_PATH, Purpose::Fork, at, reads).await;
        for (((tree, _), found), answer) in lacking.into_iter().zip(answers) {
            if let Ok(Answer::Values(keys)) = answer {
                *found = Some((*tree, keys.iter().flatten().copied().collect()));
            }
        }
    }
}
