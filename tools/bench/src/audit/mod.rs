//! Checking sampled answers after the run, by executing their blocks again on a reference.
//!
//! The reference needs no copy of the state. It asks the cluster for the leaves and paths that a
//! block touches in its base, checks that they hash to the base's roots, and goes on from there.

mod plain;
mod sponge;
mod spot;
mod tree;

pub use spot::spot_check;

use crate::recipe::{Origin, Recipe, STATE_TREES};
use crate::sample::Sample;
use crate::{Execution, Workload, rng::SeededRng, tally::Tally, transfers::Block};
use anyhow::bail;
use forkwood_client::Client;
use forkwood_trees::{
    Answer, BlockNumber, Code, Field, Header, LeafIndex, Read, Result, TreeId, TreeSpec, Write,
};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tree::{Evidence, PartialTree};

/// Blocks are executed again until they hold this many leaves, which takes some seconds.
const LEAF_BUDGET: u64 = 200_000;
/// Counted against the budget for each block, however small.
const MIN_LEAVES_PER_BLOCK: u64 = 1000;
/// An audit of fewer answers proves nothing, unless the run had hardly more.
const LEAST_ANSWERS: u64 = 100;
const READS_PER_REQUEST: usize = 1000;
const REQUESTS_AT_ONCE: usize = 8;

/// How much the reference checked.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Audited {
    pub answers: u64,
    /// Blocks, committed or not, and past states that those answers came from.
    pub views: u64,
    /// Views whose base had been pruned.
    pub views_unreadable: u64,
    /// Why other views could not be checked. Each fails the run.
    pub failures: Vec<String>,
    /// The run fails with fewer `answers`.
    pub least_answers: u64,
    /// Leaves of new blocks that were proved against their roots, over all servers.
    pub spot_checked_leaves: u64,
}

/// Checks as many samples as the budget allows, and counts the wrong ones in `tally`.
pub async fn audit(
    client: &Client,
    (workload, origin): (&Workload, &Arc<Origin>),
    samples: Vec<Sample>,
    committed: &BTreeSet<u64>,
    oldest_readable: BlockNumber,
    mut rng: SeededRng,
    tally: &mut Tally,
) -> Audited {
    let least_answers = (samples.len() as u64 / 2).clamp(1, LEAST_ANSWERS);
    // Taking the kinds in turn keeps the many losing blocks from crowding out the others.
    let mut kinds: [BTreeMap<_, Vec<Sample>>; 4] = Default::default();
    for sample in samples {
        let Recipe { base, id, detour, .. } = sample.recipe;
        let kind = match detour {
            None if committed.contains(&id) => 0,
            _ if sample.recipe.txs == 0 => 1,
            None => 2,
            Some(_) => 3,
        };
        kinds[kind].entry((base, id, detour)).or_default().push(sample);
    }
    let mut kinds = kinds.map(|views| views.into_values().collect::<Vec<_>>());
    let mut audited = Audited { least_answers, ..Audited::default() };
    let mut leaves = 0;
    for views in &mut kinds {
        let pruned = views.extract_if(.., |view| view[0].recipe.base < oldest_readable);
        audited.views_unreadable += pruned.count() as u64;
    }
    for kind in [0, 1, 2, 3, 0, 1].into_iter().cycle() {
        if leaves >= LEAF_BUDGET || kinds.iter().all(Vec::is_empty) {
            break;
        }
        let count = kinds[kind].len();
        if count == 0 {
            continue;
        }
        // The newest block first, since its base is the likeliest to be readable.
        let place = if leaves == 0 { count - 1 } else { rng.below(count as u64) as usize };
        let view = kinds[kind].swap_remove(place);
        let recipe = view[0].recipe;
        let checked = async {
            let base = client.header(recipe.base).await?;
            let steps = steps_of(client, (workload, origin), &base, view).await?;
            Result::<_>::Ok((steps.len() as u64, audit_view(client, origin, base, steps).await?))
        };
        match checked.await {
            Ok((answers, faults)) => {
                audited.answers += answers;
                faults.into_iter().for_each(|fault| tally.found_wrong(fault));
            }
            Err(error) if error.code == Code::BlockPruned => {
                audited.views_unreadable += 1;
                leaves += MIN_LEAVES_PER_BLOCK / 10;
                continue;
            }
            Err(error) => {
                audited.failures.push(format!("block {}: {error}", recipe.base));
                leaves += LEAF_BUDGET / 4;
                continue;
            }
        }
        audited.views += 1;
        let added = STATE_TREES.map(|tree| recipe.leaves_before(tree, recipe.txs));
        leaves += added.iter().sum::<u64>().max(MIN_LEAVES_PER_BLOCK);
    }
    audited
}

/// The samples of one recipe in order, each with what was written since the one before.
async fn steps_of(
    client: &Client,
    (workload, origin): (&Workload, &Arc<Origin>),
    base: &Header,
    mut samples: Vec<Sample>,
) -> Result<Vec<(Write, Sample)>> {
    let Sample { recipe, execution, .. } = samples[0];
    if execution == Execution::Transfers {
        let block = Block::new(origin.clone(), recipe, workload.revert_share());
        let (values, mut write) = plain::execute(client, base, &block, &samples[0]).await?;
        let before = values.into_iter().map(|sample| (Write::default(), sample));
        let after = samples.into_iter().map(|sample| (std::mem::take(&mut write), sample));
        return Ok(before.chain(after).collect());
    }
    samples.sort_by_key(|sample| sample.txs);
    let mut written = 0;
    let mut write_up_to = |txs| recipe.write(origin, std::mem::replace(&mut written, txs)..txs);
    Ok(samples.into_iter().map(|sample| (write_up_to(sample.txs), sample)).collect())
}

/// What is wrong among these steps.
async fn audit_view(
    client: &Client,
    origin: &Origin,
    base: Header,
    steps: Vec<(Write, Sample)>,
) -> Result<Vec<String>> {
    let block = base.number;
    let mut given = Vec::new();
    for (tree, spec) in origin.genesis.iter() {
        let (mut keys, mut indices) = (Vec::new(), BTreeSet::new());
        for (write, sample) in &steps {
            let items = write.trees.iter().filter(|(to, _)| *to == tree && spec.kind.is_indexed());
            keys.extend(items.flat_map(|(_, items)| items).map(|item| item.key));
            match &sample.read {
                Read::Leaf { tree: of, index } | Read::Path { tree: of, index } if *of == tree => {
                    indices.insert(index.0);
                }
                Read::LowLeaf { tree: of, key } if *of == tree => keys.push(*key),
                Read::Find { tree: of, values: more, .. }
                | Read::Values { tree: of, keys: more }
                    if *of == tree =>
                {
                    keys.extend(more)
                }
                _ => {}
            }
        }
        keys.sort_unstable();
        keys.dedup();
        given.push((spec.clone(), evidence(client, &base, tree, spec, keys, indices).await?));
    }

    let check = move || -> anyhow::Result<Vec<String>> {
        let trees = given.into_iter().zip(&base.trees);
        let trees = trees.map(|((spec, evidence), state)| {
            let proven = PartialTree::proven(&spec, *state, evidence);
            proven.map_err(|fault| fault.context(spec.name))
        });
        let mut trees = trees.collect::<anyhow::Result<Vec<_>>>()?;
        let mut faults = Vec::new();
        for (write, Sample { txs, read, answer, .. }) in steps {
            for (tree, items) in write.trees {
                items.into_iter().try_for_each(|item| trees[tree.at()].write(item))?;
            }
            let right = match &read {
                Read::Roots => Answer::Roots(trees.iter_mut().map(PartialTree::state).collect()),
                Read::Leaf { tree, .. }
                | Read::Path { tree, .. }
                | Read::LowLeaf { tree, .. }
                | Read::Values { tree, .. }
                | Read::Find { tree, .. } => trees[tree.at()].answer(&read)?,
                _ => bail!("{read:?} is never sampled"),
            };
            if answer != right {
                faults.push(format!(
                    "after {txs} transactions on block {block}, {read:?} gave {answer:?}, not {right:?}"
                ));
            }
        }
        Ok(faults)
    };
    let checked = tokio::task::spawn_blocking(check).await.expect("the reference does not panic");
    Ok(checked.unwrap_or_else(|fault| vec![format!("block {block}: {fault:#}")]))
}

/// The leaves and paths in `base` of these indices, of these keys and of the first free index.
async fn evidence(
    client: &Client,
    base: &Header,
    tree: TreeId,
    spec: &TreeSpec,
    keys: Vec<Field>,
    mut indices: BTreeSet<u64>,
) -> Result<Vec<Evidence>> {
    let look_up = |key| match spec.kind.is_indexed() {
        true => Read::LowLeaf { tree, key },
        false => Read::Find { tree, values: vec![key], from: LeafIndex(0) },
    };
    for answer in read_all(client, base, keys.into_iter().map(look_up).collect()).await? {
        match answer {
            Answer::LowLeaf(low) => indices.extend([low.index.0]),
            Answer::Find(found) => indices.extend(found.into_iter().flatten().map(|at| at.0)),
            _ => {}
        }
    }
    let size = base.trees[tree.at()].size;
    indices.retain(|&index| index < size);
    indices.insert(size.min(spec.capacity() - 1));
    let reads = indices.iter().map(|&index| LeafIndex(index));
    let reads = reads.flat_map(|index| [Read::Leaf { tree, index }, Read::Path { tree, index }]);
    let mut answers = read_all(client, base, reads.collect()).await?.into_iter();
    let evidence = |index| match (answers.next(), answers.next()) {
        (Some(Answer::Leaf(leaf)), Some(Answer::Path(path))) => Evidence { index, leaf, path },
        // The reference refuses an empty path.
        _ => Evidence { index, leaf: None, path: Vec::new() },
    };
    Ok(indices.into_iter().map(evidence).collect())
}

async fn read_all(client: &Client, base: &Header, reads: Vec<Read>) -> Result<Vec<Answer>> {
    let requests: Vec<_> = reads.chunks(READS_PER_REQUEST).map(<[Read]>::to_vec).collect();
    let requests = stream::iter(requests).map(|reads| client.read(base.number, reads));
    requests.buffered(REQUESTS_AT_ONCE).flat_map(stream::iter).try_collect().await
}
