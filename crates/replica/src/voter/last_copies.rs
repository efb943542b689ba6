//! Refuses a removal that would shed data, since the operator may destroy a server that has left.

use crate::{
    Losses,
    node::Node,
    peer::{Lane, Request},
};
use forkwood_trees::{BlockNumber, Code, Result, ServerId};
use futures::future::join_all;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use std::{ops::RangeInclusive, time::Duration};

const TIMEOUT: Duration = Duration::from_secs(2);

/// What a server stores that not every other does.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Holdings {
    server: ServerId,
    copy: u16,
    /// The parts of a spread base that it has, and those that its settings give it.
    held: Vec<u16>,
    claimed: Vec<u16>,
    archived: Vec<RangeInclusive<BlockNumber>>,
    is_archive_damaged: bool,
}

impl Holdings {
    pub fn of(node: &Node) -> Result<Self> {
        let (store, mut own) = (node.applier.store()?, Self::default());
        if let Some(spread) = &node.config.store.spread {
            own.claimed = spread.holds.iter().map(|part| part.number()).collect();
            (own.copy, own.held) = (spread.copy, store.stats().parts);
        }
        if let Some(archive) = store.archive() {
            (own.archived, own.is_archive_damaged) = (archive.blocks, archive.damage.is_some());
        }
        Ok(Self { server: node.me.id, ..own })
    }

    /// A server that gives way to the leaver may delete the part at any moment.
    fn keeps(&self, part: u16, leaver: &Self) -> bool {
        let gives_way = self.copy == leaver.copy
            && leaver.claimed.contains(&part)
            && (!self.claimed.contains(&part) || leaver.server > self.server);
        self.held.contains(&part) && !gives_way
    }
}

/// Fails unless the `staying` have all that `leaver` has, but for the `accepted` losses.
pub async fn check(
    node: &Node,
    leaver: ServerId,
    staying: Vec<ServerId>,
    accepted: Losses,
) -> Result<()> {
    let (position, spread) = (node.applier.position(), node.config.store.spread.as_ref());
    // Beside a whole base, only a follower can be an archive or the holder of a growth.
    if spread.is_none() && !position.followers.contains_key(&leaver) {
        return Ok(());
    }
    let ask = async |id| match id == node.me.id {
        true => Holdings::of(node).ok(),
        false => node.links.call(id, Lane::Control, &Request::Holdings, TIMEOUT).await.ok(),
    };
    let window_start = node.applier.store()?.chain().oldest.number;
    let (answer, staying) = tokio::join!(ask(leaver), join_all(staying.into_iter().map(ask)));
    let staying = Vec::from_iter(staying.into_iter().flatten());
    let refuse = |why| Err(Code::InvalidArgument.because(format!("server {leaver} {why}")));

    let all = position.archives.contains(&leaver).then_some(BlockNumber(0)..=window_start);
    let archived = answer.as_ref().map_or(all.as_slice(), |it| &it.archived);
    let lost = first_block_lost(archived, &staying).filter(|block| *block < window_start);
    if let Some(block) = lost.filter(|_| !accepted.history) {
        let has = if answer.is_some() { "has" } else { "does not answer, and may have" };
        return refuse(format!(
            "{has} old blocks that no other sound archive shows, such as block {block}; wait until \
             another has copied them, or give them up for good with --drop-history"
        ));
    }
    let refusal = match (&answer, spread) {
        (Some(leaver), _) => parts_shed(leaver, &staying, spread.is_some(), accepted),
        (None, Some(spread)) if !accepted.parts => {
            parts_at_risk(spread.parts, spread.copies, &staying)
        }
        (None, _) => None,
    };
    refusal.map_or(Ok(()), refuse)
}

fn first_block_lost(
    archived: &[RangeInclusive<BlockNumber>],
    staying: &[Holdings],
) -> Option<BlockNumber> {
    let kept = || staying.iter().filter(|it| !it.is_archive_damaged).flat_map(|it| &it.archived);
    archived.iter().find_map(|range| {
        let mut block = *range.start();
        while let Some(cover) = kept().find(|cover| cover.contains(&block)) {
            block = BlockNumber(cover.end().0.checked_add(1)?);
        }
        range.contains(&block).then_some(block)
    })
}

/// No operator can accept the loss of a part's last copy, unless the base is still whole elsewhere.
fn parts_shed(
    leaver: &Holdings,
    staying: &[Holdings],
    is_spread: bool,
    accepted: Losses,
) -> Option<String> {
    let unkept = |counts: &dyn Fn(&Holdings) -> bool| {
        let is_kept = |part| staying.iter().any(|it| counts(it) && it.keeps(part, leaver));
        leaver.held.iter().copied().filter(|part| !is_kept(*part)).collect_vec()
    };
    let (copy, lost) = (leaver.copy, unkept(&|_| true));
    let shed = unkept(&|it| it.copy == copy);
    let cure = format!(
        "start a new server with `--copy {copy} --holds {}`, or add them to `holds` of an older \
         one of that copy, take them out of this one's and restart both; then wait until it has them",
        shed.iter().join(",")
    );
    if is_spread && !lost.is_empty() {
        return Some(format!("is the last holder of parts {lost:?} that answers; {cure}"));
    }
    (!shed.is_empty() && !accepted.parts).then(|| {
        format!(
            "is the only holder of parts {shed:?} in copy {copy}; {cure}. To leave them with one \
             copy fewer, give --drop-parts"
        )
    })
}

/// A silent server's copy may be lost already, and to remove it is a repair. But it may only be
/// stopped, and nobody can tell what it holds, so a majority of the copies must have every part.
fn parts_at_risk(parts: u16, copies: u16, staying: &[Holdings]) -> Option<String> {
    let copies_of = |part: &u16| {
        staying.iter().filter(|it| it.held.contains(part)).unique_by(|it| it.copy).count()
    };
    let short = (1..=parts).filter(|part| copies_of(part) <= usize::from(copies / 2)).collect_vec();
    (!short.is_empty()).then(|| {
        format!(
            "does not answer, and those that do have parts {short:?} in no majority of the copies; \
             start it, or give those parts to other servers first. To give up whatever it holds, \
             give --drop-parts"
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn holder(server: u64, copy: u16, has_claim: bool) -> Holdings {
        let (server, claimed) = (ServerId(server), Vec::from_iter(has_claim.then_some(1)));
        Holdings { server, copy, held: vec![1], claimed, ..Holdings::default() }
    }

    #[test]
    fn a_holder_that_gives_way_to_the_leaver_does_not_keep_the_part() {
        let is_lost = |leaver, stayer: Holdings| !stayer.keeps(1, &leaver);
        assert!(is_lost(holder(3, 1, true), holder(2, 1, true)));
        assert!(is_lost(holder(2, 1, true), holder(3, 1, false)));
        assert!(!is_lost(holder(2, 1, true), holder(3, 1, true)));
        assert!(!is_lost(holder(3, 1, false), holder(2, 1, true)));
        assert!(!is_lost(holder(3, 1, true), holder(2, 2, true)));
    }

    #[test]
    fn two_holders_in_one_copy_are_one_copy() {
        assert!(parts_at_risk(1, 3, &[holder(1, 1, true), holder(2, 1, true)]).is_some());
        assert!(parts_at_risk(1, 3, &[holder(1, 1, true), holder(2, 2, true)]).is_none());
    }

    #[test]
    fn the_sound_archives_together_must_have_every_block() {
        let archive = |first, last, is_archive_damaged| Holdings {
            archived: vec![BlockNumber(first)..=BlockNumber(last)],
            is_archive_damaged,
            ..Holdings::default()
        };
        let leaver = [BlockNumber(2)..=BlockNumber(9), BlockNumber(20)..=BlockNumber(30)];
        let lost = |staying: &[_]| first_block_lost(&leaver, staying).map(|block| block.0);
        assert_eq!(lost(&[archive(3, 30, false)]), Some(2));
        assert_eq!(lost(&[archive(0, 30, true)]), Some(2));
        assert_eq!(lost(&[archive(0, 9, false), archive(20, 29, false)]), Some(30));
        assert_eq!(lost(&[archive(7, 30, false), archive(0, 5, false)]), Some(6));
        assert_eq!(lost(&[archive(6, 30, false), archive(0, 5, false)]), None);
    }
}
