//! Executing a block of transfers on plain maps, with none of the client's view.

use super::base::Base;
use crate::sample::Sample;
use crate::transfers::{Block, State};
use forkwood_trees::{Answer, Code, Field, Item, Read, Result, TreeId, Write};
use std::collections::{BTreeMap, BTreeSet};

type Key = (TreeId, Field);

struct PlainMaps<'a> {
    base: &'a BTreeMap<Key, Option<Field>>,
    /// Keys of the base that were read, and that `base` lacks.
    unknown: BTreeSet<Key>,
    written: BTreeMap<Key, Field>,
    items: Vec<(TreeId, Item)>,
    /// What was written since the checkpoint, if one is open. Transfers read nothing there.
    tentative: Option<Vec<(TreeId, Item)>>,
}

/// The block's one write, and the base's values that it rests on as samples for the reference.
pub async fn execute(
    base: &Base<'_>,
    block: &Block,
    like: &Sample,
) -> Result<(Vec<Sample>, Write)> {
    let (mut values, mut samples) = (BTreeMap::new(), Vec::new());
    // Each pass is right up to its first unknown key, so the passes end.
    loop {
        let (unknown, written, items) = Default::default();
        let mut maps = PlainMaps { base: &values, unknown, written, items, tentative: None };
        block.execute(&mut maps).await?;
        let PlainMaps { unknown, items, .. } = maps;
        if unknown.is_empty() {
            let trees = items.into_iter().map(|(tree, item)| (tree, vec![item])).collect();
            return Ok((samples, Write { trees }));
        }
        let read = |&(tree, key): &Key| Read::Values { tree, keys: vec![key] };
        let answers = base.read_all(unknown.iter().map(read).collect()).await?;
        for (key, answer) in unknown.into_iter().zip(answers) {
            let Answer::Values(given) = &answer else {
                return Err(Code::Unavailable.because("the server gave the wrong kind of answer"));
            };
            values.insert(key, given.first().copied().flatten());
            samples.push(Sample { txs: 0, read: read(&key), answer, ..*like });
        }
    }
}

impl PlainMaps<'_> {
    fn write(&mut self, tree: TreeId, item: Item) -> Result<()> {
        match &mut self.tentative {
            Some(tentative) => tentative.push((tree, item)),
            None => {
                self.written.insert((tree, item.key), item.value);
                self.items.push((tree, item));
            }
        }
        Ok(())
    }
}

impl State for PlainMaps<'_> {
    async fn get(&mut self, tree: TreeId, key: Field) -> Result<Option<Field>> {
        assert!(self.tentative.is_none(), "a transfer reads before its checkpoint");
        let written = self.written.get(&(tree, key)).map(|value| Some(*value));
        Ok(written.or_else(|| self.base.get(&(tree, key)).copied()).unwrap_or_else(|| {
            self.unknown.insert((tree, key));
            None
        }))
    }

    fn put(&mut self, tree: TreeId, key: Field, value: Field) -> Result<()> {
        self.write(tree, Item { key, value })
    }

    fn insert(&mut self, tree: TreeId, key: Field) -> Result<()> {
        self.write(tree, key.into())
    }

    fn append(&mut self, tree: TreeId, leaf: Field) -> Result<()> {
        self.write(tree, leaf.into())
    }

    fn checkpoint(&mut self) -> Result<()> {
        assert!(self.tentative.replace(Vec::new()).is_none(), "transfers nest no checkpoints");
        Ok(())
    }

    fn revert(&mut self) -> Result<()> {
        self.tentative = None;
        Ok(())
    }

    fn keep(&mut self) -> Result<()> {
        let mut kept = self.tentative.take().into_iter().flatten();
        kept.try_for_each(|(tree, item)| self.write(tree, item))
    }
}
