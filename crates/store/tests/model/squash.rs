//! Each rule of squashing by itself. `proposals.rs` draws squashes on whole and spread bases.

use crate::draw::Draw;
use crate::seeds;
use crate::world::{Pair, World};
use forkwood_store::{Command, NoPeers, Store};
use forkwood_trees::{
    AttemptId, BlockNumber, ChainVersion, Code, Field, Genesis, Height, Item, MAX_METADATA_BYTES,
    MAX_PROPOSAL_DEPTH, Op, ProposalId, Read, TreeId, Write,
};
use std::ops::Range;

fn nullifiers(keys: Range<u64>) -> Op {
    Write::default().with(TreeId::NULLIFIERS, keys.map(Field::from_noise)).into()
}

async fn seal(pair: &mut Pair, op: Op) -> ProposalId {
    pair.run(&[op]).await;
    pair.fork.seal().await.unwrap().id
}

/// Three proposals in a row on the tip, and the fork that sealed them.
async fn three(world: &World) -> ([ProposalId; 3], Pair) {
    let (mut pair, mut ids) = (world.fork_tip(), [ProposalId(0); 3]);
    for (id, at) in ids.iter_mut().zip(1..) {
        *id = seal(&mut pair, nullifiers(10 * at..10 * at + 7)).await;
    }
    (ids, pair)
}

async fn squash_command(store: &Store, id: ProposalId) -> Command {
    let attempt = AttemptId(rand::random());
    store.proposal(id).await.unwrap().squash_command(attempt, vec![]).await.unwrap()
}

async fn apply(store: &Store, command: Command) -> Result<u64, Code> {
    let verdict = store.apply(vec![], &command, &NoPeers).await.unwrap();
    verdict.map(|block| block.number.0).map_err(|error| error.code)
}

async fn squash(store: &Store, id: ProposalId) -> Result<u64, Code> {
    let verdict = async { store.proposal(id).await?.commit_squashed(vec![]).await };
    verdict.await.map(|block| block.number.0).map_err(|error| error.code)
}

async fn commit(store: &Store, id: ProposalId) -> Result<u64, Code> {
    let verdict = async { store.proposal(id).await?.commit(vec![]).await };
    verdict.await.map(|block| block.number.0).map_err(|error| error.code)
}

/// A candidate's steps begin with the digest of its layer.
async fn squashes_to_the_bytes_of_one_fork(world: &mut World, ops: Vec<Op>) {
    let (mut whole, mut cut, mut last) = (world.fork_tip(), world.fork_tip(), None);
    whole.run(&ops).await;
    for op in ops {
        last = Some(seal(&mut cut, op).await);
    }
    let command = squash_command(world.store(), last.unwrap()).await;
    let steps = command.candidate().unwrap().steps.clone();
    apply(world.store(), command).await.unwrap();
    assert!(steps == whole.fork.propose(AttemptId(1), vec![]).await.unwrap().steps);
    world.record(&mut cut.state, vec![]);
    world.read_all_blocks().await;
    assert_eq!(world.store().stats().blocks_rehashed, 0);
}

#[tokio::test]
async fn a_squash_has_the_layer_and_the_steps_of_one_fork_with_all_the_writes() {
    for seed in seeds(0..24) {
        let mut draw = Draw::new(seed);
        draw.padded = seed % 2 == 1;
        let mut world = World::new(&draw.genesis(), 2);
        for _ in 0..3 {
            let (mut state, mut ops) = (world.fork_tip().state, Vec::new());
            for _ in 0..2 + draw.below(6) {
                ops.push(match draw.below(6) {
                    0 => Read::Roots.into(),
                    1 | 2 => draw.insert(&state, 12),
                    _ => draw.write(&state, 20).into(),
                });
                let _it_may_be_refused = state.run(&ops[ops.len() - 1]);
            }
            squashes_to_the_bytes_of_one_fork(&mut world, ops).await;
            world.store().prune().await.unwrap();
        }
    }
}

#[tokio::test]
async fn slots_that_are_written_back_and_groups_of_padding_are_left_out() {
    let slots = |keys: Range<u64>, value: u64| -> Op {
        let slot = |key| Item { key: Field::from_noise(key), value: value.into() };
        Write::default().with(TreeId::PUBLIC_DATA, keys.map(slot)).into()
    };
    let padding = || Write::default().with(TreeId::NOTES, [Field::ZERO; 100]).into();
    let mut world = World::new(&Genesis::default(), 2);
    for ops in [
        vec![slots(1..40, 1), padding(), padding(), padding()],
        vec![slots(1..40, 2), slots(1..30, 3), slots(1..40, 1)],
        vec![slots(1..40, 2), slots(20..50, 1)],
    ] {
        squashes_to_the_bytes_of_one_fork(&mut world, ops).await;
    }
}

#[tokio::test]
async fn the_deepest_chain_is_squashed_and_its_fork_can_seal_again() {
    let world = World::new(&Genesis::default(), 8);
    let (mut pair, mut last) = (world.fork_tip(), None);
    for key in 1..=MAX_PROPOSAL_DEPTH as u64 {
        last = Some(seal(&mut pair, nullifiers(key..key + 1)).await);
    }
    assert_eq!(squash(world.store(), last.unwrap()).await, Ok(1));
    assert_eq!(squash(world.store(), seal(&mut pair, nullifiers(90..99)).await).await, Ok(2));
    pair.read_all().await;
}

#[tokio::test]
async fn only_the_last_id_names_the_block_and_its_children_go_on() {
    let world = World::new(&Genesis::default(), 8);
    let (store, ([first, last, child], mut pair)) = (world.store(), three(&world).await);
    assert_eq!(squash(store, last).await, Ok(1));
    assert_eq!([squash(store, last).await, commit(store, last).await], [Ok(1); 2]);
    for (id, block, height) in [(first, None, 1), (last, Some(BlockNumber(1)), 1), (child, None, 2)]
    {
        let told = store.proposal(id).await.unwrap().describe();
        assert_eq!((told.block, told.height), (block, Height(height)));
    }
    assert_eq!(commit(store, child).await, Ok(2));
    assert_eq!(store.commit(&mut pair.fork, vec![]).await.unwrap().height, Height(3));
}

#[tokio::test]
async fn the_absorbed_and_their_other_children_are_stale_for_good_and_read_as_before() {
    let mut world = World::new(&Genesis::default(), 8);
    let mut pair = world.fork_tip();
    let first = seal(&mut pair, nullifiers(1..9)).await;
    let state = pair.state.clone();
    let on_first = async |world: &World| {
        let fork = world.store().proposal(first).await.unwrap().fork().unwrap();
        Pair { fork, state: state.clone() }
    };
    let (mut early, mut other) = (on_first(&world).await, on_first(&world).await);
    let sibling = seal(&mut other, nullifiers(50..59)).await;
    // It has the roots of `first`, which must not count.
    let last = seal(&mut pair, Read::Roots.into()).await;
    assert_eq!(squash(world.store(), last).await, Ok(1));
    world.record(&mut pair.state, vec![]);

    for is_rewound in [false, true] {
        if is_rewound {
            world.rewind(BlockNumber(1), BlockNumber(0)).await;
            assert_eq!(squash(world.store(), last).await, Err(Code::StaleBase));
        }
        for id in [first, sibling] {
            assert_eq!(commit(world.store(), id).await, Err(Code::StaleBase));
            assert_eq!(squash(world.store(), id).await, Err(Code::StaleBase));
        }
        for pair in [&mut early, &mut other, &mut on_first(&world).await] {
            let refusal = world.store().commit(&mut pair.fork, vec![]).await.unwrap_err();
            assert_eq!(refusal.code, Code::StaleBase);
            pair.read_all().await;
        }
    }

    let proposal = world.store().proposal(first).await.unwrap();
    let late = proposal.commit_command(AttemptId(7), vec![]).await.unwrap();
    let given_up = apply(world.store(), Command::GiveUp { proposal: first }).await;
    assert_eq!(given_up, Err(Code::ForkNotFound));
    assert_eq!(world.store().proposal(first).await.err().unwrap().code, Code::ForkNotFound);
    pair.read_all().await;
    assert!(commit(world.store(), sibling).await.is_err());
    for pair in [&mut early, &mut other] {
        world.store().commit(&mut pair.fork, vec![]).await.unwrap_err();
    }
    drop((proposal, pair, early, other));
    world.store().prune().await.unwrap();
    world.restart();
    assert_eq!(apply(world.store(), late).await, Err(Code::StaleBase));
    let refusal = world.store().check_not_absorbed(first).await.unwrap_err();
    assert!(refusal.message.contains("squashed into block 1"), "{refusal}");
}

#[tokio::test]
async fn a_guarded_commit_that_loses_to_its_own_proposal_is_told_that_block() {
    for place in [0, 2] {
        let world = World::new(&Genesis::default(), 8);
        let (store, (ids, _pair)) = (world.store(), three(&world).await);
        let version = Some(store.chain().version);
        let guarded = async || squash_command(store, ids[place]).await.if_version(version);
        for racer in [guarded().await, guarded().await] {
            assert_eq!(apply(store, racer).await, Ok(1));
        }
        assert_eq!(apply(store, guarded().await).await, Ok(1));
    }
}

#[tokio::test]
async fn a_squash_needs_the_parent_of_the_oldest_as_the_tip_and_a_refusal_absorbs_nothing() {
    let world = World::new(&Genesis::default(), 8);
    let (store, ([first, _, last], _pair)) = (world.store(), three(&world).await);
    let ([twin, ..], _other) = three(&world).await;
    let guarded = squash_command(store, last).await.if_version(Some(ChainVersion(77)));
    assert_eq!(apply(store, guarded).await, Err(Code::StaleBase));
    let too_long = vec![0; MAX_METADATA_BYTES + 1];
    let refusal = store.proposal(last).await.unwrap().commit_squashed(too_long).await.unwrap_err();
    assert_eq!(refusal.code, Code::InvalidArgument);

    assert_eq!(commit(store, twin).await, Ok(1));
    assert_eq!(squash(store, last).await, Err(Code::StaleBase));
    store.rewind(BlockNumber(1), BlockNumber(0)).await.unwrap();
    assert_eq!(commit(store, first).await, Ok(2));
    store.rewind(BlockNumber(2), BlockNumber(0)).await.unwrap();
    // An ancestor that has been committed is not squashed, even if its block is dropped.
    assert_eq!(squash(store, last).await, Err(Code::StaleBase));
}

#[tokio::test]
async fn ancestors_that_the_log_commits_first_are_left_out_under_the_same_attempt() {
    for overtaker in 0..2 {
        let world = World::new(&Genesis::default(), 8);
        let (store, (ids, mut pair)) = (world.store(), three(&world).await);
        let submit = async |command: Command| {
            assert_eq!(squash(store, ids[overtaker]).await, Ok(1));
            store.apply(vec![], &command, &NoPeers).await.unwrap()
        };
        let last = store.proposal(ids[2]).await.unwrap();
        let block = last.squash_through(AttemptId(7), vec![], submit).await.unwrap();
        assert_eq!((block.number.0, block.parent.0, &block.trees), (2, 1, &pair.state.roots()));
        assert_eq!(store.verdict(AttemptId(7)).await, Ok(Some(Ok(block))));
        assert_eq!(store.is_absorbed(ids[overtaker]).await, Ok(false));
        assert_eq!(store.is_absorbed(ids[1 - overtaker]).await, Ok(true));
    }
}

#[tokio::test]
async fn what_the_log_has_after_a_squash_of_a_descendant_loses() {
    let world = World::new(&Genesis::default(), 8);
    let (store, (ids, _pair)) = (world.store(), three(&world).await);
    let late = [squash_command(store, ids[0]).await, squash_command(store, ids[1]).await];
    let again = squash_command(store, ids[2]).await;
    assert_eq!([squash(store, ids[2]).await, apply(store, again).await], [Ok(1); 2]);
    store.rewind(BlockNumber(1), BlockNumber(0)).await.unwrap();
    for command in late {
        assert_eq!(apply(store, command).await, Err(Code::StaleBase));
    }
}

#[tokio::test]
async fn an_ancestor_that_was_given_up_refuses_the_squash() {
    for lost in 0..3 {
        let world = World::new(&Genesis::default(), 8);
        let (store, (ids, _pair)) = (world.store(), three(&world).await);
        let on_its_way = squash_command(store, ids[2]).await;
        let give_up = Command::GiveUp { proposal: ids[lost] };
        assert_eq!(apply(store, give_up).await, Err(Code::ForkNotFound));
        assert_eq!(apply(store, on_its_way).await, Err(Code::ForkNotFound));
        assert_eq!(squash(store, ids[2]).await, Err(Code::ForkNotFound));
        assert_eq!(store.tip().number, BlockNumber(0));
        assert_eq!(commit(store, ids[0]).await.is_ok(), lost > 0);
    }
}

#[tokio::test]
async fn an_entry_that_names_the_wrong_ancestors_is_built_from_its_steps() {
    let mut world = World::new(&Genesis::default(), 8);
    let (ids, mut pair) = three(&world).await;
    let mut command = squash_command(world.store(), ids[2]).await;
    let Command::Squash(_, squash) = &mut command else { panic!("it has ancestors") };
    squash.absorbed.reverse();
    // This takes the place of the layer that was merged above.
    squash_command(world.store(), ids[1]).await;
    assert_eq!(apply(world.store(), command).await, Ok(1));
    assert_eq!(world.store().stats().blocks_rehashed, 1);
    world.record(&mut pair.state, vec![]);
    world.read_all_blocks().await;
}
