//! A fork never reads later data, after its sibling has won or its base has been pruned.

use crate::rig::{Rig, WINDOW, commit, three_voters};
use anyhow::Result;
use forkwood_chaos::load::Traffic;
use forkwood_trees::{Field, Item, LeafIndex, Op, Read, TreeId, Write};

const KEYS: u64 = 128;
const SPACING: u64 = 1 << 20;

/// Updates every slot, and links a new nullifier behind every old one.
fn rewrite_every_leaf(round: u64) -> Vec<Op> {
    let slots = (0..KEYS).map(|slot| Item { key: slot.into(), value: (round + 1).into() });
    let keys = (1..=KEYS).map(|key| Field::from(key * SPACING + (SPACING - round) % SPACING));
    vec![Write::default().with(TreeId::PUBLIC_DATA, slots).with(TreeId::NULLIFIERS, keys).into()]
}

fn read_every_leaf() -> Vec<Op> {
    let reads = (0..2 * KEYS + 8).flat_map(|at| {
        let (index, key) = (LeafIndex(at), Field::from((at + 1) * SPACING - 1));
        [TreeId::NULLIFIERS, TreeId::PUBLIC_DATA].map(|tree| match at % 8 {
            0 => Read::Path { tree, index },
            1 => Read::LowLeaf { tree, key },
            _ => Read::Leaf { tree, index },
        })
    });
    reads.chain([Read::Roots]).map(Op::Read).collect()
}

/// Returns how many of the three losers outlived the rewrites. The checker judges their answers.
async fn losers_that_survive(pin_budget_bytes: Option<u64>) -> Result<usize> {
    let rig = Rig::configured(three_voters(), |config| {
        config.limits.pin_budget_bytes = pin_budget_bytes;
    });
    let rig = rig.await?;
    let base = commit(&rig.probe, rewrite_every_leaf(0)).await?;
    let mut losers = Vec::new();
    for server in rig.probe.each_server() {
        losers.push(server.fork(Some(base.number)).await?);
    }
    let mut alive = 0;
    for round in 1..8 * WINDOW {
        let use_losers = futures::future::join_all(losers.iter_mut().map(|loser| {
            loser.submit([Traffic::new(5, round).block(2), read_every_leaf()].concat())
        }));
        let (block, lives) =
            tokio::join!(commit(&rig.probe, rewrite_every_leaf(round)), use_losers);
        block?;
        alive = lives.into_iter().filter(|&lives| lives).count();
    }
    rig.finish(None).await?;
    Ok(alive)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_loser_in_use_keeps_its_own_view_past_the_window() -> Result<()> {
    assert_eq!(losers_that_survive(None).await?, 3);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_loser_over_the_pin_budget_gets_an_error_and_no_later_data() -> Result<()> {
    assert_eq!(losers_that_survive(Some(50_000)).await?, 0);
    Ok(())
}
