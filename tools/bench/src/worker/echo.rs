//! Validators that only repeat the requests of one that has executed the block. They cost a server
//! as much as any other, and the generator a small part of that.

use super::shared::Shared;
use crate::fork::{AnyFork, ForkKind};
use crate::message::Proposal;
use crate::outcome::Kind;
use crate::recipe::Recipe;
use crate::transfers::State;
use forkwood_client::{Client, ExecutorView, KeyList};
use forkwood_trees::{
    Answer, Code, Field, ForkHasher, Item, KeysDigest, Op, Read, Result, SharedKeys, TreeId,
    TreeState, Write,
};
use std::sync::Arc;
use tokio::sync::OnceCell;
use tokio::time::Instant;

/// One proposal and the requests for it, which the validators of a process share.
pub struct Recording {
    recipe: Recipe,
    keys: KeyList,
    name: Vec<u8>,
    named_keys: Vec<Op>,
    /// The block's match, and its write for a server that does not know that.
    writes: OnceCell<[Op; 2]>,
}

impl Recording {
    pub fn new(proposal: &Proposal) -> Arc<Self> {
        let (recipe, keys) = (proposal.recipe, proposal.keys.clone());
        let name = proposal.named_keys.clone();
        let named_keys = reads_of(&keys, |keys| SharedKeys::Named(KeysDigest::of(keys)));
        Arc::new(Self { recipe, keys, name, named_keys, writes: OnceCell::new() })
    }

    /// Loads the proposal's keys, in the form that it has them in.
    pub async fn load(&self, view: &ExecutorView) {
        match self.name.is_empty() {
            true => view.load(&self.keys).await,
            false => view.load_named(&self.name).await,
        }
    }

    /// Sends what an executor's view would, and gives the roots. The first to come executes.
    pub async fn echo(
        &self,
        shared: &Shared,
        client: &Client,
        fork: &AnyFork,
    ) -> Result<Vec<TreeState>> {
        let values = send(shared, fork, self.named_keys.clone()).await?;
        if values.contains(&Answer::KeysUnknown) {
            send(shared, fork, reads_of(&self.keys, |keys| SharedKeys::Listed(keys.clone())))
                .await?;
        }
        drop(values);
        let [named, whole] = self.writes.get_or_try_init(|| self.execute(shared, client)).await?;
        let answers = match send(shared, fork, vec![named.clone(), Read::Roots.into()]).await {
            Err(miss) if miss.code.is_about_content() => {
                send(shared, fork, vec![whole.clone(), Read::Roots.into()]).await
            }
            answers => answers,
        };
        match answers?.pop() {
            Some(Answer::Roots(roots)) => Ok(roots),
            _ => Err(Code::InvalidArgument.because("the fork gave no roots")),
        }
    }

    async fn execute(&self, shared: &Shared, client: &Client) -> Result<[Op; 2]> {
        let live = shared.fork(client, Some(self.recipe.base), ForkKind::View).await?;
        let AnyFork::View(view) = &*live.fork else { unreachable!("a view was asked for") };
        view.load(&self.keys).await;
        let mut state = Recorder { view, items: Vec::new(), checkpoints: Vec::new() };
        shared.transfers(self.recipe).execute(&mut state).await?;
        let of_tree = |tree: TreeId| {
            let items = state.items.iter().filter(|(its_tree, _)| *its_tree == tree);
            (tree, Vec::from_iter(items.map(|(_, item)| *item)))
        };
        let trees = client.genesis().iter().map(|(tree, _)| of_tree(tree));
        let write = Write { trees: trees.filter(|(_, items)| !items.is_empty()).collect() };
        let hasher = ForkHasher::new(client.genesis(), &live.fork.base().trees);
        Ok([hasher.match_for([&write]).expect("its trees are the genesis's"), write.into()])
    }
}

fn reads_of(keys: &KeyList, form: impl Fn(&Arc<[Field]>) -> SharedKeys) -> Vec<Op> {
    let read = |(tree, keys): &(TreeId, _)| Read::SharedValues { tree: *tree, keys: form(keys) };
    keys.0.iter().map(read).map(Op::from).collect()
}

async fn send(shared: &Shared, fork: &AnyFork, ops: Vec<Op>) -> Result<Vec<Answer>> {
    let request = shared.meter().begin(Kind::Request, Instant::now());
    let answers: Result<Vec<_>> = fork.submit(ops).await.into_iter().collect();
    request.end(answers.as_ref().err());
    answers
}

/// A view, and the items that were written to it and not reverted.
struct Recorder<'a> {
    view: &'a ExecutorView,
    items: Vec<(TreeId, Item)>,
    checkpoints: Vec<usize>,
}

impl State for Recorder<'_> {
    async fn get(&mut self, tree: TreeId, key: Field) -> Result<Option<Field>> {
        self.view.get(tree, key).await
    }

    fn put(&mut self, tree: TreeId, key: Field, value: Field) -> Result<()> {
        self.view.put(tree, key, value).map(|()| self.items.push((tree, Item { key, value })))
    }

    fn insert(&mut self, tree: TreeId, key: Field) -> Result<()> {
        self.view.insert(tree, key).map(|()| self.items.push((tree, key.into())))
    }

    fn append(&mut self, tree: TreeId, leaf: Field) -> Result<()> {
        self.view.append(tree, leaf).map(|()| self.items.push((tree, leaf.into())))
    }

    fn checkpoint(&mut self) -> Result<()> {
        self.view.checkpoint().map(|_| self.checkpoints.push(self.items.len()))
    }

    fn revert(&mut self) -> Result<()> {
        self.view.revert()?;
        self.items.truncate(self.checkpoints.pop().expect("the view had a checkpoint"));
        Ok(())
    }

    fn keep(&mut self) -> Result<()> {
        self.view.keep().map(|_| _ = self.checkpoints.pop())
    }
}
