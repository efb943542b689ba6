//! A match gives a fork what the writes that it stands for would, or else changes nothing.

use crate::draw::Draw;
use crate::net::{Net, eventually};
use crate::publishing::{committer, fork_of, reader};
use crate::seeds;
use crate::world::{Pair, World};
use forkwood_store::Owner;
use forkwood_trees::{
    Code, Field, ForkHasher, Genesis, Item, Op, Read, ServerId, StepsHasher, TreeDigest, TreeId,
    WitnessKind, Write,
};

/// A fork that tries each of its writes as a match first.
struct Validator {
    pair: Pair,
    hasher: ForkHasher,
}

impl Validator {
    fn on(world: &World, genesis: &Genesis, owner: Owner) -> Self {
        let pair = fork_of(world, owner);
        Self { hasher: ForkHasher::new(genesis, &pair.fork.base().trees), pair }
    }

    /// Says whether the op has matched.
    async fn run(&mut self, op: &Op) -> bool {
        let Pair { fork, state } = &mut self.pair;
        let matched = match op.as_write().and_then(|write| self.hasher.match_for([write])) {
            Some(named) => Some(fork.run_one(named).await.map_err(|miss| miss.code)),
            None => None,
        };
        assert!(matches!(matched, None | Some(Ok(_) | Err(Code::InvalidArgument))));
        let has_matched = matches!(matched, Some(Ok(_)));
        let has_succeeded = has_matched || fork.run_one(op.clone()).await.is_ok();
        assert_eq!(has_succeeded, state.run(op).is_ok(), "{op:?}");
        if has_succeeded {
            self.hasher.note(op);
        }
        self.pair.run(&[Read::Roots.into()]).await;
        has_matched
    }
}

fn write(tree: TreeId, keys: std::ops::Range<u64>) -> Op {
    Write::default().with(tree, keys.map(Field::from_noise)).into()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn any_fork_gets_the_answers_of_its_writes_whichever_of_them_match() {
    let (mut matches, mut misses) = (0, 0);
    for seed in seeds(0..24) {
        let (mut draw, net) = (Draw::new(seed), Net::default());
        draw.padded = seed % 2 == 1;
        let genesis = draw.genesis();
        let worlds = [0, 1].map(|_| World::new(&genesis, 2));
        worlds.iter().zip(1..).for_each(|(world, id)| net.join(ServerId(id), world.store()));
        let (mut builder, mut ops) = (fork_of(&worlds[0], committer("builder")), Vec::new());
        for _ in 0..30 {
            ops.push(draw.op(&builder.state));
            builder.run(&ops[ops.len() - 1..]).await;
        }
        builder.run(&[Op::Publish]).await;
        eventually("it has been run", async || worlds[1].store().stats().previews == 1).await;
        for world in &worlds {
            let mut validator = Validator::on(world, &genesis, committer("validator"));
            for op in &ops {
                let has_items = op.as_write().is_some_and(|write| write.item_count() > 0);
                let count = if validator.run(op).await { &mut matches } else { &mut misses };
                *count += u32::from(has_items);
            }
            let reads = draw.reads(&validator.pair.state, 40).into_iter().map(Op::Read);
            validator.pair.run(&Vec::from_iter(reads)).await;
        }
        net.dissolve().await;
    }
    assert!(matches > 0 && misses > 0, "{matches} and {misses}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_the_start_of_what_is_published_matches() {
    let genesis = Genesis::default();
    let world = World::new(&genesis, 2);
    let keys = |keys| write(TreeId::NULLIFIERS, keys);
    let matches = async |ops: &[Op]| {
        let (mut validator, mut matched) = (Validator::on(&world, &genesis, reader()), Vec::new());
        for op in ops {
            matched.push(validator.run(op).await);
        }
        matched
    };
    let mut builder = fork_of(&world, committer("builder"));
    builder.run(&[keys(0..100), Op::Checkpoint, keys(5000..5010), Op::Revert]).await;
    builder.run(&[keys(100..2100)]).await;
    assert_eq!(matches(&[keys(0..100)]).await, [false], "it is still secret");

    builder.run(&[Op::Publish, keys(2100..2110)]).await;
    let cuts = [keys(0..7), keys(7..2048), keys(2048..2049), keys(2049..2100), keys(2100..2110)];
    assert_eq!(matches(&cuts).await, [true, true, true, true, false]);
    assert_eq!(matches(&[keys(0..100), keys(5000..5010)]).await, [true, false]);
    assert_eq!(matches(&[keys(1..100)]).await, [false]);
    assert_eq!(matches(&[write(TreeId::NOTES, 0..100)]).await, [false]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_match_drops_no_step_of_its_fork_and_is_atomic() {
    let (genesis, tree) = (Genesis::default(), TreeId::PUBLIC_DATA);
    let world = World::new(&genesis, 2);
    let item = |key| Item { key: Field::from_noise(key), value: Field::ZERO };
    let witness = WitnessKind::Batch { subtree_height: 0 };
    let update = Op::Insert { tree, items: vec![item(0)], witness };
    let mut builder = fork_of(&world, committer("builder"));
    builder.run(&[write(tree, 0..2), update.clone(), write(tree, 2..3), Op::Publish]).await;
    let digest = |tree: TreeId, steps: &[Item]| {
        let mut hasher = StepsHasher::new(tree, builder.fork.base().trees[tree.at()]);
        hasher.extend(steps.iter().copied());
        hasher.digest()
    };
    let matches = async |before: &[Op], digests: &[TreeDigest]| {
        let mut pair = fork_of(&world, reader());
        pair.run(before).await;
        let has_matched = pair.fork.run_one(Op::Match(digests.into())).await.is_ok();
        if !has_matched {
            pair.run(&[Read::Roots.into()]).await;
        }
        has_matched
    };
    let whole = digest(tree, &[item(0), item(1), item(0), Item::EMPTY, item(2)]);
    assert!(matches(&[], &[whole, digest(TreeId::NOTES, &[])]).await);
    assert!(matches(&[write(tree, 0..2), update.clone()], &[whole]).await);
    let unpadded = digest(tree, &[item(0), item(1), item(0), item(2)]);
    assert!(!matches(&[write(tree, 0..2), update], &[unpadded]).await);
    assert!(!matches(&[write(tree, 1..2)], &[whole]).await);
    assert!(!matches(&[write(tree, 0..2)], &[digest(tree, &[item(0)])]).await);
    assert!(!matches(&[write(tree, 0..2)], &[digest(tree, &[])]).await);
    for other in [TreeDigest { tree: TreeId(99), ..whole }, TreeDigest { steps: !0, ..whole }] {
        assert!(!matches(&[], &[whole, other]).await);
    }
}
