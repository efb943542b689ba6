//! Refuses a removal that would shed data, since the operator may destroy a server that has left.

use crate::{
    Losses,
    peer::{Lane, Request},
    state::node::Node,
};
use forkwood_trees::{BlockNumber, Code, Result, ServerId};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use std::{ops::RangeInclusive, time::Duration};

const TIMEOUT: Duration = Duration::from_secs(2);

/// What a server stores that not every other does.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Holdings {
    archived: Vec<RangeInclusive<BlockNumber>>,
    is_archive_damaged: bool,
    has_orders: bool,
}

impl Holdings {
    pub fn of(node: &Node) -> Result<Self> {
        let (store, mut own) = (node.applier.store()?, Self::default());
        if let Some(archive) = store.archive() {
            (own.archived, own.is_archive_damaged) = (archive.blocks, archive.damage.is_some());
            own.has_orders = archive.has_orders;
        }
        Ok(own)
    }
}

/// Fails unless the `staying` have all that `leaver` has, but for the `accepted` losses.
pub async fn check(
    node: &Node,
    leaver: ServerId,
    staying: Vec<ServerId>,
    accepted: Losses,
) -> Result<()> {
    let position = node.applier.position();
    // A follower is listed before it has said whether it is an archive.
    let may_archive =
        position.followers.contains_key(&leaver) || position.archives.contains(&leaver);
    if !may_archive {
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

    let (has, archived) = match (&answer, position.registry.archived_from.get(&leaver)) {
        (None, _) => {
            let all = position.archives.contains(&leaver).then_some(BlockNumber(0)..=window_start);
            ("does not answer, and may have", Vec::from_iter(all))
        }
        (Some(shown), Some(first)) if !shown.archived.iter().any(|it| it.contains(first)) => {
            ("has had, maybe on a volume that is not mounted now,", vec![*first..=window_start])
        }
        (Some(shown), _) => ("has", shown.archived.clone()),
    };
    let lost = first_block_lost(&archived, &staying).filter(|block| *block < window_start);
    if let Some(block) = lost.filter(|_| !accepted.history) {
        return refuse(format!(
            "{has} old blocks that no other sound archive shows, such as block {block}; wait until \
             another has copied them, or give them up for good with --drop-history"
        ));
    }
    let has_old_blocks = archived.iter().any(|range| *range.start() < window_start);
    if has_old_blocks && !accepted.history && !staying.iter().any(|it| it.has_orders) {
        let why = "may be the last that can give old blocks' witnesses; wait until another archive \
                   has fetched what those need, or give them up for good with --drop-history";
        return refuse(why.into());
    }
    Ok(())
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

#[cfg(test)]
mod tests {
    use super::*;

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
