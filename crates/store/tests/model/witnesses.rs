//! A witness answers as the model does, with no store, and its writes give its block's roots.

use crate::draw::Draw;
use crate::naive::State;
use crate::net::Net;
use crate::seeds_of_every_hash;
use crate::world::{World, agree};
use forkwood_store::{Command, NoPeers, Options, Store};
use forkwood_trees::{Answer, AttemptId, BlockNumber, Code, Field, Genesis, Item, Op, Read};
use forkwood_trees::{ServerId, TreeId, WitnessKind, WitnessOf, WitnessRequest, Write};
use forkwood_witness::{PartialState, Replay, steps::Step};
use std::sync::Arc;
use tempfile::{TempDir, tempdir};

/// Every key of an indexed tree that `ops` name, those of refused and reverted writes too.
fn keys_of(genesis: &Genesis, ops: &[Op]) -> Vec<(TreeId, Arc<[Field]>)> {
    let mut trees = vec![Vec::new(); genesis.trees.len() + 1];
    for op in ops {
        let mut add = |tree: &TreeId, items: &[Item]| {
            trees[tree.at()].extend(items.iter().map(|item| item.key));
        };
        match op {
            Op::Write(write) => write.trees.iter().for_each(|(tree, items)| add(tree, items)),
            Op::Insert { tree, items, .. } => add(tree, items),
            Op::Read(Read::LowLeaf { tree, key }) => trees[tree.at()].push(*key),
            Op::Read(
                Read::Get { tree, keys, .. }
                | Read::Values { tree, keys }
                | Read::Multiproof { tree, keys }
                | Read::Find { tree, values: keys, .. },
            ) => trees[tree.at()].extend(keys),
            _ => {}
        }
    }
    let indexed = genesis.iter().filter(|(_, spec)| spec.kind.is_indexed());
    indexed.map(|(tree, _)| (tree, trees[tree.at()].as_slice().into())).collect()
}

/// Runs `ops` on the witness in a few calls. Only a read that is not by key may be lacking.
fn check_execution(witness: &[u8], genesis: &Genesis, mut model: State, ops: &[Op], step: usize) {
    let mut state = PartialState::verify(witness, genesis, &model.roots()).unwrap();
    for ops in ops.chunks(step) {
        let (mut answers, mut expected) = (Vec::new(), Vec::new());
        for (op, answer) in ops.iter().zip(state.run(ops)) {
            let may_lack = match op {
                Op::Read(Read::Leaf { .. } | Read::Path { .. } | Read::LeafBlock { .. }) => true,
                Op::Read(
                    Read::Find { tree, .. }
                    | Read::Get { tree, .. }
                    | Read::Multiproof { tree, .. },
                ) => genesis.tree(*tree).is_ok_and(|spec| !spec.kind.is_indexed()),
                _ => false,
            };
            if !(may_lack && answer.as_ref().is_err_and(|it| it.code == Code::Unavailable)) {
                answers.push(answer);
                expected.push(model.run(op));
            }
        }
        agree(&expected, answers, &expected);
    }
    assert_eq!(state.roots().unwrap(), model.roots());
}

/// Replays the witness's writes as a prover does, beside sequential inserts on the model.
fn check_replay(witness: &[u8], genesis: &Genesis, mut model: State, mut after: State) {
    let mut replay = Replay::start(witness, genesis, &model.roots()).unwrap();
    for (tree, _) in genesis.iter().filter(|(_, spec)| spec.kind.is_indexed()) {
        let unpadded = replay.steps(tree).map_while(|step| match step {
            Step::Item(item) => Some(item),
            Step::Padding(_) => None,
        });
        for items in Vec::from_iter(unpadded).chunks(3) {
            let op = Op::Insert { tree, items: items.into(), witness: WitnessKind::Sequential };
            let witnesses = Answer::Sequential(replay.insert(tree, items.len()).unwrap());
            assert_eq!(Ok(witnesses), model.run(&op));
        }
    }
    assert_eq!(replay.finish().unwrap(), after.roots());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_witness_of_a_fork_a_proposal_or_a_block_answers_as_the_model_does() {
    for seed in seeds_of_every_hash(0..12) {
        let mut draw = Draw::new(seed);
        draw.padded = seed % 4 == 3;
        let genesis = draw.genesis();
        let mut world = World::new(&genesis, 3);
        for round in 0..12 {
            let (base, mut pair) = (world.tip(), world.fork_tip());
            let (before, mut ops) = (pair.state.clone(), Vec::new());
            for _ in 0..draw.below(40) {
                ops.push(draw.op(&pair.state));
                pair.run(&ops[ops.len() - 1..]).await;
                if draw.chance(5) {
                    pair.fork.publish().await.unwrap();
                }
            }
            let trees = pair.state.roots();
            let request =
                |of| WitnessRequest { of, reads: keys_of(&genesis, &ops), with_writes: true };
            pair.fork.publish().await.unwrap();
            let of = WitnessOf::Published { base: base.into(), trees };
            let witness = world.store().witness(request(of)).await.unwrap();
            check_execution(&witness, &genesis, before.clone(), &ops, 1 + draw.below(40));
            check_replay(&witness, &genesis, before.clone(), pair.state.clone());

            if let Ok(proposal) = pair.fork.seal().await {
                let of = WitnessOf::Proposal(proposal.id);
                assert!(world.store().witness(request(of)).await.unwrap() == witness);
                world.store().proposal(proposal.id).await.unwrap().commit(vec![]).await.unwrap();
                world.record(&mut pair.state, vec![]);
            } else {
                assert!(world.commit(&mut pair).await);
            }
            let after = std::mem::replace(&mut pair.state, before.clone());
            drop(pair);
            world.store().prune().await.unwrap();
            if round % 3 == 0 {
                world.restart();
            }
            let block = WitnessOf::Block(world.tip());
            assert!(world.store().witness(request(block.clone())).await.unwrap() == witness);
            check_replay(
                &world.store().witness(block.into()).await.unwrap(),
                &genesis,
                before,
                after,
            );
        }
    }
}

/// Commits a block that sets one slot twice with another between, which no layer shows.
async fn commit_overwrites(stores: &[Store], block: u64) -> Vec<Step> {
    let item = |(key, value)| Item { key: Field::from(key), value: Field::from(value + block) };
    let items = [(9, 1), (1000 + block, 2), (3, 3), (9, 4)].map(item);
    let mut fork = stores[0].fork(None).unwrap();
    fork.run_one(Write::default().with(TreeId::PUBLIC_DATA, items)).await.unwrap();
    let commit = Command::Commit(fork.propose(AttemptId(block.into()), vec![]).await.unwrap());
    for store in stores {
        store.apply(vec![], &commit, &NoPeers).await.unwrap().unwrap();
    }
    items.map(Step::Item).into()
}

fn open(dir: &TempDir, history_blocks: u64, archive: bool) -> Store {
    let options = Options { archive, ..Options::for_memory(1 << 30) };
    if !dir.path().join("chain").exists() {
        Store::create(dir.path(), &Genesis::default(), history_blocks, &options, &|_| ()).unwrap();
    }
    Store::open(dir.path(), options).unwrap()
}

async fn order_at(store: &Store, block: u64) -> Result<Vec<Step>, (Code, String)> {
    let witness = store.witness(WitnessOf::Block(BlockNumber(block)).into()).await;
    let witness = witness.map_err(|error| (error.code, error.message))?;
    let trees = |block| store.header(BlockNumber(block)).unwrap().trees.clone();
    let replay = Replay::start(&witness, store.genesis(), &trees(block - 1)).unwrap();
    let steps = replay.steps(TreeId::PUBLIC_DATA).collect();
    assert_eq!(replay.finish().unwrap(), trees(block));
    Ok(steps)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_order_lasts_as_long_as_its_block_and_on_an_archive_for_good() {
    let (dirs, mut orders) = ([(); 2].map(|()| tempdir().unwrap()), Vec::new());
    let open_both = || [open(&dirs[0], 3, false), open(&dirs[1], 3, true)];
    let stores = open_both();
    for block in 1..=8 {
        orders.push(commit_overwrites(&stores, block).await);
    }
    for store in stores {
        store.prune().await.unwrap();
    }
    assert_eq!(dirs[0].path().join("orders").read_dir().unwrap().count(), 2);
    let [store, archive] = open_both();
    for (block, order) in (1..).zip(orders) {
        let in_window = order_at(&store, block).await.map_err(|(code, _)| code);
        assert_eq!(in_window, if block > 6 { Ok(order.clone()) } else { Err(Code::BlockPruned) });
        assert_eq!(order_at(&archive, block).await, Ok(order));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_order_that_is_lost_or_damaged_comes_from_a_peer_or_is_said_to_be_lacking() {
    let (dirs, net, mut orders) = ([(); 2].map(|()| tempdir().unwrap()), Net::default(), vec![]);
    let stores = dirs.each_ref().map(|dir| open(dir, 8, false));
    for block in 1..=4 {
        orders.push(commit_overwrites(&stores, block).await);
    }
    let file = |store: usize, block: u64| dirs[store].path().join(format!("orders/{block}"));
    let mut flipped = std::fs::read(file(0, 1)).unwrap();
    flipped[90] ^= 1;
    std::fs::write(file(0, 1), flipped).unwrap();
    std::fs::copy(file(0, 3), file(0, 2)).unwrap();
    for (store, block) in [(0, 3), (0, 4), (1, 4)] {
        std::fs::remove_file(file(store, block)).unwrap();
    }
    for (id, store) in (1..).zip(&stores) {
        net.join(ServerId(id), store);
    }
    for block in 1..=3 {
        assert_eq!(order_at(&stores[0], block).await.as_ref(), Ok(&orders[block as usize - 1]));
        assert_eq!(std::fs::read(file(0, block)).unwrap(), std::fs::read(file(1, block)).unwrap());
    }
    let (code, message) = order_at(&stores[0], 4).await.unwrap_err();
    assert!(code == Code::BlockPruned && message.contains("order of its writes was not kept"));
    net.dissolve().await;
}
