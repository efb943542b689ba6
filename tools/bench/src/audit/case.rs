//! One sampled view, with all that the reference needs to check it without the cluster.

use super::base::Base;
use super::plain;
use super::tree::{Evidence, PartialTree};
use crate::recipe::Origin;
use crate::{Execution, Workload, sample::Sample, transfers::Block};
use anyhow::bail;
use forkwood_trees::{Answer, Header, Read, Result, TreeSpec, Write};
use std::{collections::BTreeSet, sync::Arc};

pub struct Case {
    base: Header,
    steps: Vec<(Write, Sample)>,
    /// By tree.
    given: Vec<(TreeSpec, Vec<Evidence>)>,
}

impl Case {
    /// Reads what these samples of one recipe rest on. It hashes nothing.
    pub async fn gather(
        (workload, origin): (&Workload, &Arc<Origin>),
        base: &Base<'_>,
        samples: Vec<Sample>,
    ) -> Result<Self> {
        let steps = steps_of((workload, origin), base, samples).await?;
        let mut given = Vec::new();
        for (tree, spec) in origin.genesis.iter() {
            let (mut keys, mut indices) = (Vec::new(), BTreeSet::new());
            for (write, sample) in &steps {
                let items =
                    write.trees.iter().filter(|(to, _)| *to == tree && spec.kind.is_indexed());
                keys.extend(items.flat_map(|(_, items)| items).map(|item| item.key));
                match &sample.read {
                    Read::Leaf { tree: of, index } | Read::Path { tree: of, index }
                        if *of == tree =>
                    {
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
            given.push((spec.clone(), base.evidence(tree, spec, keys, indices).await?));
        }

        Ok(Self { base: base.header().clone(), steps, given })
    }

    pub fn answers(&self) -> u64 {
        self.steps.len() as u64
    }

    /// What is wrong among its answers.
    pub async fn check(self) -> Vec<String> {
        let block = self.base.number;
        let checked = tokio::task::spawn_blocking(|| self.execute()).await;
        let checked = checked.expect("the reference does not panic");
        checked.unwrap_or_else(|fault| vec![format!("block {block}: {fault:#}")])
    }

    fn execute(self) -> anyhow::Result<Vec<String>> {
        let Self { base, steps, given } = self;
        let block = base.number;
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
    }
}

/// The samples of one recipe in order, each with what was written since the one before.
async fn steps_of(
    (workload, origin): (&Workload, &Arc<Origin>),
    base: &Base<'_>,
    mut samples: Vec<Sample>,
) -> Result<Vec<(Write, Sample)>> {
    let Sample { recipe, execution, .. } = samples[0];
    if execution == Execution::Transfers {
        let block = Block::new(origin.clone(), recipe, workload.revert_share());
        let (values, mut write) = plain::execute(base, &block, &samples[0]).await?;
        let before = values.into_iter().map(|sample| (Write::default(), sample));
        let after = samples.into_iter().map(|sample| (std::mem::take(&mut write), sample));
        return Ok(before.chain(after).collect());
    }
    samples.sort_by_key(|sample| sample.txs);
    let mut written = 0;
    let mut write_up_to = |txs| recipe.write(origin, std::mem::replace(&mut written, txs)..txs);
    Ok(samples.into_iter().map(|sample| (write_up_to(sample.txs), sample)).collect())
}
