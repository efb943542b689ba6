//! Which publications a server keeps.
//!
//! It keeps each publisher's newest two. Older rivals of those are *extras*, which have a small room
//! of their own, and are never the reason that a publication is refused. Nor are *spent* ones, whose
//! block or its rival has been committed: they all go when the spare memory has no room for a new one.

use super::{Announcement, Publication, Publications, discard};
use crate::drafts::Drafting;
use crate::forest::Forest;
use crate::view::View;
use forkwood_trees::{Code, Result};
use std::collections::HashMap;
use std::sync::{Arc, atomic::Ordering::Relaxed};

const NEWEST_PER_PUBLISHER: usize = 2;
/// Each may hold one of the places for staged layers.
const MAX_EXTRAS: usize = 16;

/// The memory that a publication takes.
#[derive(Clone, Copy)]
pub(super) struct Need {
    /// Its proof, its layer and its payload.
    pub bytes: u64,
    /// Its segments, once it is run. Hashing them takes about as much again.
    pub segments_bytes: u64,
}

impl Need {
    pub fn of(view: &View) -> Self {
        Self { bytes: view.change_counts().proof_bytes, segments_bytes: view.bytes() }
    }
}

impl From<&Announcement> for Need {
    fn from(&Announcement { bytes, segments_bytes, .. }: &Announcement) -> Self {
        Self { bytes, segments_bytes }
    }
}

/// Refuses a fork that could not be published even if it were alone on this server.
pub(crate) fn check_size(view: &View) -> Result<()> {
    let Need { bytes, segments_bytes } = Need::of(view);
    let (bytes, budget) = (bytes + 2 * segments_bytes, budget_bytes(&view.block.forest));
    if bytes <= budget {
        return Ok(());
    }
    Err(Code::InvalidArgument.because(format!(
        "the block needs {bytes} bytes to publish, and `forks_budget_bytes` is {budget}; split it"
    )))
}

/// Whether a spent publication is a large one, and the next forks run short.
pub(super) fn is_in_the_way(publication: &Publication, forest: &Forest) -> bool {
    let Announcement { bytes, segments_bytes, .. } = publication.announcement;
    publication.spent.get().is_some()
        && bytes + segments_bytes > forest.options.forks_spare_bytes / 4
        && !forest.has_room_for_forks(0.75)
}

fn budget_bytes(forest: &Forest) -> u64 {
    forest.options.budgets().forks_budget_bytes
}

impl Publications {
    /// Finds the memory for a new publication among the `live` ones, or counts and logs its refusal.
    pub(super) fn make_room(
        &self,
        live: &mut Vec<Arc<Publication>>,
        forest: &Forest,
        publisher: &str,
        need: Need,
    ) -> Result<()> {
        if Use::of(live, forest, |_| false).has_spare_room(forest, need) {
            return Ok(());
        }
        let is_spent = |it: &Publication| it.spent.get().is_some();
        let rest = Use::of(live, forest, is_spent);
        let is_alone =
            live.iter().all(|it| is_spent(it) || *it.announcement.publisher == *publisher);
        if rest.has_spare_room(forest, need) || rest.has_room_in_budget(forest, need, is_alone) {
            let spent = live.extract_if(.., |it| is_spent(it)).flat_map(discard);
            forest.drafts.forget(&Vec::from_iter(spent));
            return Ok(());
        }
        self.refusals.fetch_add(1, Relaxed);
        let (bytes, fork_bytes) = (need.bytes + need.segments_bytes, rest.fork_bytes);
        let why = "`forks_budget_bytes` has no room for a published block, so its validators here \
                   share no work";
        tracing::warn!(publisher, bytes, fork_bytes, "{why}");
        Err(Code::Overloaded.because(why))
    }
}

/// The memory of forks and publications, without the extras.
#[derive(Clone, Copy)]
struct Use {
    fork_bytes: u64,
    /// The publications' part of that, besides their segments.
    held: u64,
    /// The segments of those that have yet to be run.
    to_come: u64,
}

impl Use {
    fn of(live: &[Arc<Publication>], forest: &Forest, goes: impl Fn(&Publication) -> bool) -> Self {
        let (mut fork_bytes, mut held, mut to_come) = (forest.fork_bytes.load(Relaxed), 0, 0);
        for (newer, publication) in ranked(live) {
            let Announcement { bytes, segments_bytes, .. } = publication.announcement;
            let run_bytes = if publication.ends.borrow().is_empty() { 0 } else { segments_bytes };
            if newer < NEWEST_PER_PUBLISHER && !goes(publication) {
                (held, to_come) = (held + bytes, to_come + segments_bytes - run_bytes);
            } else {
                fork_bytes = fork_bytes.saturating_sub(bytes + run_bytes);
            }
        }
        Self { fork_bytes, held, to_come }
    }

    /// A publication must leave room for the forks. But validators that lack one each keep a block
    /// of their own, so a server that took none while it was short of memory would stay short.
    fn has_spare_room(&self, forest: &Forest, Need { bytes, .. }: Need) -> bool {
        let (Self { fork_bytes, held, to_come }, spare) = (*self, forest.options.forks_spare_bytes);
        if forest.would_have_memory_to_spare(fork_bytes) && fork_bytes + to_come <= spare {
            return bytes <= spare;
        }
        held + bytes <= spare / 4 && fork_bytes + bytes <= budget_bytes(forest)
    }

    /// A block may take what one of its validators would have taken. Rivals leave a quarter to the
    /// forks, and count the hashing of the others, since a server sets memory aside for only one.
    fn has_room_in_budget(&self, forest: &Forest, need: Need, is_alone: bool) -> bool {
        let most = if is_alone { budget_bytes(forest) } else { budget_bytes(forest) / 4 * 3 };
        self.fork_bytes + 2 * self.to_come + need.bytes + need.segments_bytes <= most
    }
}

/// Adds a publication to the `live` ones, and returns the drafts of those that had to make room.
pub(super) fn admit(
    live: &mut Vec<Arc<Publication>>,
    forest: &Forest,
    publication: Arc<Publication>,
) -> Vec<Arc<Drafting>> {
    live.push(publication);
    let mut ranked = Vec::from_iter(ranked(live).map(|(newer, it)| (newer, &it.announcement)));
    // So the publishers take turns.
    ranked.sort_by_key(|(newer, _)| *newer);
    let (newest, older) = ranked.split_at(ranked.partition_point(|it| it.0 < NEWEST_PER_PUBLISHER));
    let is_rival = |old: &Announcement| {
        newest.iter().any(|(_, it)| it.publisher == old.publisher && it.base == old.base)
            && ranked.iter().all(|(_, it)| it.extends != Some(old.id))
    };
    let (mut places, mut room_bytes) = (MAX_EXTRAS, forest.options.forks_spare_bytes / 4);
    let mut surplus = Vec::new();
    for (_, old) in older {
        let bytes = old.bytes + old.segments_bytes;
        if places > 0 && bytes <= room_bytes && is_rival(old) {
            (places, room_bytes) = (places - 1, room_bytes - bytes);
        } else {
            surplus.push(old.id);
        }
    }
    live.extract_if(.., |it| surplus.contains(&it.announcement.id)).flat_map(discard).collect()
}

/// Newest first, each after the number of newer ones that its publisher has.
fn ranked(live: &[Arc<Publication>]) -> impl Iterator<Item = (usize, &Arc<Publication>)> {
    let mut counts = HashMap::new();
    live.iter().rev().map(move |it| {
        (*counts.entry(&it.announcement.publisher).and_modify(|n| *n += 1).or_insert(0), it)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::publish::{Source, sketch, timing::Timing};
    use crate::testing::TestChain;
    use forkwood_sched::Share;
    use forkwood_state::options::Options;
    use forkwood_trees::ServerId;

    /// Tells whether there was room. Its segments would take twice its `bytes`.
    async fn hear(live: &mut Vec<Arc<Publication>>, view: &View, who: &str, bytes: u64) -> bool {
        let forest = &view.block.forest;
        let announcement = Announcement {
            id: rand::random(),
            origin: ServerId(1),
            publisher: who.into(),
            base: view.block.name(),
            extends: None,
            trees: Vec::new(),
            bytes,
            segments_bytes: 2 * bytes,
            sketch: sketch::of(view).await,
            digests: Vec::new(),
            relays: Vec::new(),
            shares: 0,
        };
        let (source, timing) = (Source::Here(HashMap::new()), Timing::start().into());
        let room = Publications::default().make_room(live, forest, who, (&announcement).into());
        let new = || Publication::new(forest, announcement, Share::default(), source, None, timing);
        room.map(|()| admit(live, forest, new())).is_ok()
    }

    #[tokio::test]
    async fn publications_that_come_at_once_leave_room_for_their_segments() {
        let (chain, mut live) = (TestChain::empty(Options::for_memory(1 << 30)), Vec::new());
        for publisher in ["a", "b", "c"] {
            hear(&mut live, &chain.start, publisher, 50 << 20).await;
        }
        // Each takes 150 MiB once it is run, and the first leaves a little of the 170 that are spare.
        assert_eq!(live.len(), 2);
    }

    #[tokio::test]
    async fn one_publisher_s_rivals_take_neither_another_s_room_nor_its_turn() {
        for (bytes, kept_of_ann) in [(1 << 10, 17), (3 << 20, 5)] {
            let (chain, mut live) = (TestChain::empty(Options::for_memory(1 << 30)), Vec::new());
            for publisher in [&["ann"; 40][..], &["bob"; 3], &["ann"; 40]].concat() {
                assert!(hear(&mut live, &chain.start, publisher, bytes).await);
            }
            let count = |who| live.iter().filter(|it| it.announcement.publisher == who).count();
            assert_eq!([count("ann"), count("bob")], [kept_of_ann, 3]);
            // With the extras, these would pass the 170 MiB that are spare.
            let _forks = chain.start.block.forest.charge(120 << 20);
            let is_freed = || chain.start.block.forest.fork_bytes.load(Relaxed) < 150 << 20;
            while !is_freed() {
                tokio::task::yield_now().await;
            }
            assert!(hear(&mut live, &chain.start, "cy", 50 << 20).await);
        }
    }
}
