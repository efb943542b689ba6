//! An executor's view gives the answers and roots of a plain fork, in far fewer round trips.

use crate::support::*;
use forkwood_client::{
    AdminCommand, Client, ExecutorView, Fork, KeyList, ReplayableFork, ViewOptions,
};
use forkwood_server::credentials::Access;
use forkwood_trees::*;
use futures::future::try_join_all;
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::sync::Arc;

const SET: TreeId = TreeId::NULLIFIERS;
const MAP: TreeId = TreeId::PUBLIC_DATA;

async fn open(client: &Client, options: ViewOptions) -> (ExecutorView, u64) {
    let fork = ReplayableFork::open(client, None).await.unwrap();
    let server = fork.server();
    (ExecutorView::of(client, fork, options), server)
}

fn one(tree: TreeId, item: impl Into<Item>) -> Write {
    Write::default().with(tree, [item.into()])
}

/// A view, and a plain fork that is given the same calls one at a time.
struct Twins {
    view: ExecutorView,
    plain: Fork,
    random: StdRng,
    /// A proposal that is not published would be lost with its server.
    may_seal: bool,
    sealed: Vec<ProposalId>,
}

impl Twins {
    /// Few enough that keys come again, with zero and other prefilled ones among them.
    fn key(&mut self) -> Field {
        Field::from(self.random.random_range(0..60u64) * 50)
    }

    fn tree(&mut self) -> TreeId {
        if self.random.random() { SET } else { MAP }
    }

    async fn plain_value(&self, tree: TreeId, key: Field) -> Option<Field> {
        let low = self.plain.low_leaf(tree, key).await.unwrap();
        let leaf = self.plain.leaf(tree, low.index).await.unwrap().unwrap();
        low.present.then_some(leaf.value)
    }

    /// Some are refused, for a key that the set has or a checkpoint that is not open.
    fn op(&mut self) -> Op {
        let (tree, key) = (self.tree(), self.key());
        let value = Field::from(if tree == MAP { self.random.random_range(0..3) } else { 0 });
        let items = vec![Item { key, value }, self.key().into()];
        let index = LeafIndex(self.random.random_range(120..160));
        match self.random.random_range(0..11) {
            0 => Op::Insert { tree, items, witness: WitnessKind::Sequential },
            1 => Op::Insert { tree, items, witness: WitnessKind::Batch { subtree_height: 0 } },
            2 => Write::default().with(tree, items).with(TreeId::NOTES, [key]).into(),
            3 => one(TreeId::NOTES, Item { key, value }).into(),
            4 => Read::LowLeaf { tree, key }.into(),
            5 => Read::Leaf { tree, index }.into(),
            6 => Read::Path { tree, index }.into(),
            7 => Read::Roots.into(),
            8 => Op::Checkpoint,
            9 => Op::Revert,
            _ => Op::Keep,
        }
    }

    async fn same(&self, ops: Vec<Op>) -> Vec<Result<Answer, Code>> {
        let codes = |answers: Vec<Result<Answer>>| {
            Vec::from_iter(answers.into_iter().map(|answer| answer.map_err(|error| error.code)))
        };
        let answers = codes(self.view.submit(ops.clone()).await);
        assert_eq!(answers, codes(self.plain.submit(ops.clone()).await), "{ops:?}");
        answers
    }

    async fn step(&mut self) {
        let (key, view) = (self.key(), self.view.clone());
        let code = |depth: Result<u32>| depth.map_err(|error| error.code);
        match self.random.random_range(0..29) {
            0..5 => {
                let count = self.random.random_range(1..6);
                let keys: Vec<_> = (0..count).map(|_| (self.tree(), self.key())).collect();
                let values = try_join_all(keys.iter().map(|&(tree, key)| view.get(tree, key)));
                for ((tree, key), value) in keys.iter().zip(values.await.unwrap()) {
                    assert_eq!(value, self.plain_value(*tree, *key).await, "{key} in {tree}");
                }
            }
            5..9 => {
                let value = Field::from(self.random.random_range(0..3));
                let is_padding = Item { key, value }.is_empty();
                let refusal = view.put(MAP, key, value).err().map(|error| error.code);
                assert_eq!(refusal, is_padding.then_some(Code::InvalidArgument));
                let clears = is_padding && self.plain_value(MAP, key).await != Some(Field::ZERO);
                let written = self.plain.write(one(MAP, Item { key, value })).await;
                assert_eq!(
                    written.err().map(|it| it.code),
                    clears.then_some(Code::InvalidArgument)
                );
            }
            9..11 => {
                let is_new = key.is_zero() || view.get(SET, key).await.unwrap().is_none();
                assert_eq!(is_new, self.plain.write(one(SET, key)).await.is_ok());
                if is_new {
                    view.insert(SET, key).unwrap();
                }
            }
            11 => {
                view.append(TreeId::NOTES, key).unwrap();
                self.plain.write(one(TreeId::NOTES, key)).await.unwrap();
            }
            12 | 13 => assert_eq!(view.checkpoint(), self.plain.checkpoint().await),
            14 | 15 => assert_eq!(code(view.revert()), code(self.plain.revert().await)),
            16 => assert_eq!(code(view.keep()), code(self.plain.keep().await)),
            17 => assert_eq!(view.roots().await, self.plain.roots().await),
            18 => {
                let count = self.random.random_range(0..40);
                let keys: Arc<[Field]> = (0..count).map(|_| self.key()).collect();
                let tree = TreeId(self.random.random_range(0..7));
                view.load(&KeyList(vec![(tree, keys)])).await;
            }
            19 | 20 => {
                let tree = [SET, MAP, TreeId::NOTES][self.random.random_range(0..3)];
                let roots = self.plain.roots().await.unwrap();
                assert_eq!(view.tree_state(tree).await, Ok(roots[tree.at()]));
            }
            21 | 22 => {
                let tree = self.tree();
                let [Ok(Answer::LowLeaf(low))] =
                    self.same(vec![Read::LowLeaf { tree, key }.into()]).await[..]
                else {
                    panic!("no low leaf")
                };
                self.same(vec![Read::Leaf { tree, index: low.index }.into()]).await;
            }
            23..27 => {
                let ops = (0..self.random.random_range(1..5)).map(|_| self.op()).collect();
                self.same(ops).await;
            }
            27 if self.may_seal => match (view.seal().await, self.plain.seal().await) {
                (Ok(ours), Ok(theirs)) => {
                    assert_eq!(ours.trees, theirs.trees);
                    self.sealed.push(ours.id);
                }
                (ours, theirs) => assert_eq!(ours.unwrap_err().code, theirs.unwrap_err().code),
            },
            _ => {
                let scribble = |view: ExecutorView, &key| async move {
                    view.put(MAP, key, view.get(SET, key).await?.unwrap_or(Field::from(9)))?;
                    view.checkpoint()?;
                    view.insert(SET, key)
                };
                view.dry_run(&[key, self.key(), self.key()], scribble).await.unwrap();
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn any_sequence_gives_what_a_plain_fork_gives_whatever_fails() {
    let mut cluster = Cluster::configured(1, 2, |_| {}).await;
    let (client, mut killed) = (cluster.admin().await, 0);
    let mut seals = 0;
    for seed in 0..24 {
        println!("seed {seed}");
        let mut random = StdRng::seed_from_u64(seed);
        let options = ViewOptions {
            cached_keys: [1, 8, 1000][random.random_range(0..3)],
            items_per_write: [1, 7, 1000][random.random_range(0..3)],
            ..ViewOptions::default()
        };
        // Server 1 is the only voter, and keeps the plain fork. The others fail.
        let mut config = cluster.client_config(&format!("executor-{seed}"), Access::Committer);
        config.prefer = Some(client.servers()[1 + seed as usize % 2].address.clone());
        config.resume_ms = 300;
        let executor = Client::connect(&config).await.unwrap();
        let (view, server) = open(&executor, options).await;
        let plain = client.on(1).fork(Some(view.base().number)).await.unwrap();
        let mut twins = Twins { view, plain, random, may_seal: seed % 4 != 3, sealed: Vec::new() };
        let kill_at = (seed % 4 == 3 && server != 1).then(|| twins.random.random_range(0..150));
        for step in 0..150 {
            twins.step().await;
            if kill_at == Some(step) {
                cluster.stop(server).await;
                killed += 1;
            } else if twins.random.random_range(0..50) == 0 {
                cluster.proxy(server).cut();
            }
        }
        let roots = twins.plain.roots().await.unwrap();
        seals += twins.sealed.len();
        for id in twins.sealed {
            executor.commit_proposal(id, Vec::new()).await.unwrap();
        }
        assert_eq!(twins.view.commit(Vec::new()).await.unwrap().trees, roots);
        if kill_at.is_some() {
            cluster.start(server);
            until(async || client.status_of(server).await.is_ok_and(|it| it.ready)).await;
        }
    }
    assert!(killed >= 3, "only {killed} views lost their server");
    assert!(seals >= 10, "only {seals} seals");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refused_write_fails_every_later_call_and_the_commit() {
    let cluster = Cluster::of(1).await;
    let (client, spent) = (cluster.admin().await, Field::from(5));
    for items_per_write in [1, 1000] {
        let (view, _) = open(&client, ViewOptions { items_per_write, ..<_>::default() }).await;
        view.checkpoint().unwrap();
        view.insert(SET, spent).unwrap();
        view.revert().unwrap();
        assert_eq!(view.roots().await.unwrap(), view.base().trees, "a reverted write is not sent");

        view.insert(SET, spent).unwrap();
        _ = view.put(MAP, Field::from(500), Field::from(1));
        assert_eq!(view.commit(Vec::new()).await.unwrap_err().code, Code::DuplicateKey);
        assert_eq!(view.get(MAP, spent).await.unwrap_err().code, Code::DuplicateKey);
        assert_eq!(view.append(TreeId::NOTES, spent).unwrap_err().code, Code::DuplicateKey);
        assert_eq!(view.roots().await.unwrap_err().code, Code::DuplicateKey);
    }
    assert_eq!(client.tip().await.unwrap().number, BlockNumber(0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_commit_fails_behind_a_refusal_that_its_caller_has_not_heard_and_the_view_goes_on() {
    let cluster = Cluster::of(1).await;
    let view = ExecutorView::open(&cluster.admin().await, None).await.unwrap();
    let spend = view.submit(vec![one(SET, Field::from(5)).into()]);
    let (spent, block) = futures::join!(spend, view.commit(Vec::new()));
    assert_eq!(spent[0].as_ref().unwrap_err().code, Code::DuplicateKey);
    assert_eq!(block.unwrap_err().code, Code::InvalidArgument);

    view.append(TreeId::NOTES, Field::from(5)).unwrap();
    let block = view.commit(Vec::new()).await.unwrap();
    assert_eq!(
        block.trees[TreeId::NOTES.at()].size,
        view.base().trees[TreeId::NOTES.at()].size + 1
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_on_the_wrong_kind_of_tree_or_after_the_commit_changes_nothing() {
    let cluster = Cluster::of(1).await;
    let (view, key) = (ExecutorView::open(&cluster.admin().await, None).await.unwrap(), 500.into());
    let mut refused = vec![view.put(SET, key, key), view.insert(MAP, key), view.append(SET, key)];
    refused.push(view.get(TreeId::NOTES, key).await.map(drop));
    let low_leaf = Read::LowLeaf { tree: TreeId::NOTES, key };
    refused.push(view.submit(vec![low_leaf.into()]).await.remove(0).map(drop));
    let block = view.commit(Vec::new()).await.unwrap();
    refused.push(view.put(MAP, key, key));
    assert!(refused.into_iter().all(|it| it.unwrap_err().code == Code::InvalidArgument));
    assert_eq!(block.trees, view.base().trees);
    assert_eq!(view.commit(Vec::new()).await, Ok(block));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reverted_write_is_never_sent_and_a_bare_revert_fails_alone() {
    let cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    let view = ExecutorView::open(&client, None).await.unwrap();
    view.checkpoint().unwrap();
    // More than gather before writes leave, and a read that needs the server.
    (1000..6000).for_each(|key| view.insert(SET, key.into()).unwrap());
    assert_eq!(view.get(MAP, 500.into()).await, Ok(None));
    view.revert().unwrap();
    assert_eq!(view.revert().unwrap_err().code, Code::NoCheckpoint);
    assert_eq!(view.roots().await.unwrap(), view.base().trees);
    assert_eq!(counter(&client, 1, "writes").await, 0);
}

/// Slot `n` of 200 points to slot `1000 + n`.
async fn commit_pointers(client: &Client) -> Vec<Field> {
    let slots: Vec<_> = (200..400).map(Field::from).collect();
    let pointer = |key: &Field| Item { key: *key, value: Field::from(1000 + key.word(3)) };
    let fork = client.fork(None).await.unwrap();
    fork.write(Write::default().with(MAP, slots.iter().map(pointer))).await.unwrap();
    fork.commit(Vec::new()).await.unwrap();
    slots
}

/// Marks the slot that this one points to, and moves the pointer on.
async fn follow(view: ExecutorView, slot: &Field) -> Result<()> {
    let Some(target) = view.get(MAP, *slot).await? else { return Ok(()) };
    let marks = view.get(MAP, target).await?.unwrap_or_default();
    view.put(MAP, target, Field::from(marks.word(3) + 1))?;
    view.put(MAP, *slot, Field::from(target.word(3) + 1000))
}

async fn execute(view: &ExecutorView, transactions: &[Field]) -> Vec<TreeState> {
    for transaction in transactions {
        follow(view.clone(), transaction).await.unwrap();
    }
    view.roots().await.unwrap()
}

#[tokio::test]
async fn only_misses_cost_round_trips_and_a_dry_run_or_a_list_leaves_none() {
    let cluster = Cluster::of(1).await;
    let builder = cluster.client("builder", Access::Committer).await;
    let slots = commit_pointers(&builder).await;
    // Each slot's later transactions read keys that depend on what its earlier ones wrote.
    let transactions = slots.repeat(3);
    let cost = |view: &ExecutorView| (view.fetches().round_trips, view.fetches().misses);

    let cold = ExecutorView::open(&builder, None).await.unwrap();
    let roots = execute(&cold, &transactions).await;
    assert_eq!(cost(&cold), (800, 800));

    let together = ExecutorView::open(&builder, None).await.unwrap();
    try_join_all(slots[..100].iter().map(|slot| together.get(MAP, *slot))).await.unwrap();
    assert_eq!(cost(&together), (1, 100));

    let warm = ExecutorView::open(&builder, None).await.unwrap();
    warm.dry_run(&transactions, follow).await.unwrap();
    assert_eq!(execute(&warm, &transactions).await, roots);
    assert_eq!(cost(&warm), (2, 0));
    let keys = warm.keys_read();
    assert_eq!((keys.key_count(), &keys), (800, &cold.keys_read()));

    // The builder's reads left nothing on the server, so the first validator has to send the keys.
    for (name, round_trips) in [("first", 2), ("second", 1)] {
        let view = ExecutorView::open(&cluster.client(name, Access::Reader).await, None).await;
        let view = view.unwrap();
        view.load(&keys).await;
        assert_eq!(execute(&view, &transactions).await, roots);
        assert_eq!(cost(&view), (round_trips, 0));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_view_goes_on_behind_its_seal_and_a_validator_loads_each_list_on_the_parent() {
    let cluster = Cluster::of(3).await;
    let builder = cluster.client("builder", Access::Committer).await;
    let validator = cluster.client("validator", Access::Reader).await;
    let slots = commit_pointers(&builder).await;
    let view = ExecutorView::open(&builder, None).await.unwrap();
    let mut blocks = Vec::new();
    for _ in 0..3 {
        view.dry_run(&slots, follow).await.unwrap();
        for slot in &slots {
            follow(view.clone(), slot).await.unwrap();
        }
        blocks.push((view.keys_read(), view.seal()));
    }
    assert_eq!(view.fetches().misses, 0);

    let mut parent = None;
    for (keys, sealed) in blocks {
        let proposal = sealed.await.unwrap();
        assert_eq!(keys.key_count(), 400);
        let check = match parent.replace(proposal.id) {
            Some(id) => ExecutorView::open_proposal(&validator, id).await.unwrap(),
            None => ExecutorView::open(&validator, None).await.unwrap(),
        };
        check.load(&keys).await;
        assert_eq!((execute(&check, &slots).await, check.fetches().misses), (proposal.trees, 0));
        builder.publish_proposal(proposal.id).await.unwrap();
    }
    assert_eq!(view.proposal().map(|proposal| proposal.id), parent);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_view_whose_seal_is_refused_keeps_its_writes() {
    let cluster = Cluster::of(1).await;
    let options = ViewOptions { cached_keys: 1, ..<_>::default() };
    let (view, _) = open(&cluster.admin().await, options).await;
    let slots: Arc<[Field]> = (500..510).map(Field::from).collect();
    for slot in slots.iter() {
        view.put(MAP, *slot, *slot).unwrap();
    }
    let spend = view.submit(vec![one(SET, Field::from(5)).into()]);
    let (_, sealed) = futures::join!(spend, view.seal());
    assert_eq!(sealed.unwrap_err().code, Code::InvalidArgument);
    view.load(&KeyList(vec![(MAP, slots.clone())])).await;
    for slot in slots.iter() {
        assert_eq!(view.get(MAP, *slot).await, Ok(Some(*slot)));
    }
    assert_eq!(view.seal().await.unwrap().trees, view.roots().await.unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_view_reads_on_when_its_base_has_left_the_window() {
    let cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    let slots = commit_pointers(&client).await;
    let (view, _) = open(&client, ViewOptions { items_per_write: 1, ..<_>::default() }).await;
    view.put(MAP, slots[0], Field::from(7)).unwrap();
    // The fork has this write until the view's next request.
    view.checkpoint().unwrap();
    view.put(MAP, slots[1], Field::from(8)).unwrap();
    view.roots().await.unwrap();
    view.revert().unwrap();
    client.administer(AdminCommand::SetHistoryBlocks(1)).await.unwrap();
    until(async || {
        let fork = client.fork(None).await.unwrap();
        fork.write(one(MAP, Item { key: slots[1], value: Field::from(9) })).await.unwrap();
        fork.commit(Vec::new()).await.unwrap();
        client.read(view.base().number, vec![Read::Sizes]).await[0].is_err()
    })
    .await;
    let values = try_join_all(slots[..2].iter().map(|slot| view.get(MAP, *slot))).await;
    assert_eq!(values, Ok(vec![Some(Field::from(7)), Some(Field::from(1201))]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_proposer_s_keys_reach_every_server_without_a_validator_sending_them() {
    let cluster = Cluster::of(3).await;
    let builder = cluster.client("builder", Access::Committer).await;
    let slots = commit_pointers(&builder).await;
    let view = ExecutorView::open(&builder, None).await.unwrap();
    view.dry_run(&slots, follow).await.unwrap();
    execute(&view, &slots).await;
    let keys = SharedKeys::Named(KeysDigest::of(&view.publish_keys().0[0].1));
    let validator = cluster.client("validator", Access::Reader).await;
    for server in 1..=3 {
        until(async || {
            let read = Read::SharedValues { tree: MAP, keys: keys.clone() };
            let answers = validator.on(server).read(view.base().number, vec![read]).await;
            matches!(&answers[0], Ok(Answer::Values(values)) if values[0] == Some(1200.into()))
        })
        .await;
    }
}
