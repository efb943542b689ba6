//! Keys as the lists that reads take, and the answers to those as each key's value.

use super::index::Key;
use forkwood_trees::{Answer, Code, Field, Read, Result, TreeId, Values};
use std::sync::Arc;

/// The keys of one read, which are well within what a request may hold.
pub(super) const KEYS_PER_READ: usize = 1 << 16;

/// Some keys of one tree.
pub(super) type TreeKeys = (TreeId, Arc<[Field]>);

pub(super) fn lists_of(keys: &[Key]) -> Vec<TreeKeys> {
    by_tree(keys.iter().map(|key| (key.tree, key.field)))
}

pub(super) fn read_of((tree, keys): &TreeKeys) -> Read {
    Read::Values { tree: *tree, keys: keys.to_vec() }
}

pub(super) fn values_in(answer: Answer, keys: &[Field]) -> Result<Values> {
    match answer {
        Answer::Values(values) if values.len() == keys.len() => Ok(values),
        _ => Err(Code::Unavailable.because("the server's answer does not fit the keys")),
    }
}

/// Each key's value, from the answers to the `lists` of those keys.
pub(super) fn in_order_of(
    keys: &[Key],
    lists: &[TreeKeys],
    answers: Vec<Result<Answer>>,
) -> Result<Vec<Option<Field>>> {
    let trees = lists.iter().map(|(tree, _)| tree.at() + 1).max().unwrap_or(0);
    let mut by_tree = vec![Vec::new(); trees];
    for ((tree, keys), answer) in lists.iter().zip(answers) {
        by_tree[tree.at()].extend_from_slice(&values_in(answer?, keys)?);
    }
    let mut by_tree: Vec<_> = by_tree.into_iter().map(Vec::into_iter).collect();
    Ok(keys.iter().flat_map(|key| by_tree[key.tree.at()].next()).collect())
}

/// Each tree's keys in their order, in lists that one read can hold.
pub(super) fn by_tree(keys: impl Iterator<Item = (TreeId, Field)>) -> Vec<TreeKeys> {
    let mut lists: Vec<(TreeId, Vec<Field>)> = Vec::new();
    for (tree, key) in keys {
        match lists.iter_mut().find(|(id, keys)| *id == tree && keys.len() < KEYS_PER_READ) {
            Some((_, keys)) => keys.push(key),
            None => lists.push((tree, vec![key])),
        }
    }
    lists.into_iter().map(|(tree, keys)| (tree, keys.into())).collect()
}
