//! Proving a few leaves of each new block on every server.
//!
//! The audit executes only some blocks, and asks whichever server the client picks. This covers
//! every block and every server, at the cost of a hundred reads on each.

use super::{base::Base, tree::PartialTree};
use crate::recipe::{Origin, STATE_TREES};
use crate::rng::SeededRng;
use crate::{meter::Meter, outcome::Kind};
use forkwood_client::Client;
use forkwood_trees::{Header, Result};
use futures::future::join_all;
use std::collections::BTreeSet;

/// The leaves checked in each tree. As many again are drawn from the leaves that the block added.
const LEAVES_PER_TREE: usize = 8;

/// Counts the proofs that do not lead to `block`'s roots as wrong, and gives the leaves proved.
pub async fn spot_check(
    client: &Client,
    origin: &Origin,
    meter: &Meter,
    (parent, block): (&Header, &Header),
    mut rng: SeededRng,
) -> u64 {
    let asked = STATE_TREES.map(|tree| {
        let old = parent.trees[tree.at()].size;
        let new = block.trees[tree.at()].size;
        let pair = |_| [rng.below(new), old + rng.below(new.saturating_sub(old))];
        (tree, (0..LEAVES_PER_TREE).flat_map(pair).collect::<BTreeSet<_>>())
    });
    let ask = async |server: u64| {
        let fetch = async {
            let (client, mut given) = (client.on(server), Vec::new());
            for (tree, indices) in asked.clone() {
                let spec = &origin.genesis.trees[tree.at()];
                given.push(
                    Base::Block(&client, block).evidence(tree, spec, Vec::new(), indices).await?,
                );
            }
            Result::Ok(given)
        };
        Some((server, meter.measure(Kind::SpotCheck, fetch).await.ok()?))
    };
    let answers = join_all(client.servers().iter().map(|server| ask(server.id))).await;

    let (mut proved, mut leaves) = (None, 0);
    for (server, given) in answers.into_iter().flatten() {
        leaves += given.iter().flatten().count() as u64;
        // Only one set of answers can be right, so what equals a proved one needs no hashing.
        if proved.as_ref() == Some(&given) {
            continue;
        }
        let specs = origin.genesis.trees.clone();
        let states = block.trees.clone();
        let trees = given.clone();
        let prove = move || {
            let mut trees = specs.iter().zip(states).zip(trees);
            trees.try_for_each(|((spec, state), evidence)| {
                let proven = PartialTree::proven(spec, state, evidence);
                proven.map(drop).map_err(|fault| fault.context(spec.name.clone()))
            })
        };
        match tokio::task::spawn_blocking(prove).await.expect("the reference does not panic") {
            Ok(()) => proved = Some(given),
            Err(fault) => {
                let block = block.number;
                meter.tally().found_wrong(format!("server {server}, block {block}: {fault:#}"));
            }
        }
    }
    leaves
}
