//! Each rule of proposals by itself: ids and twins, secrecy, depth, leases, pins and memory.

use crate::net::{Net, eventually};
use crate::world::{Pair, World};
use forkwood_store::{AdmitCopy, CopyRoom, Fork, Options, Owner, Share, Store};
use forkwood_trees::{
    Answer, BlockNumber, Code, Field, Genesis, LeafIndex, MAX_PROPOSAL_DEPTH, Op, ProposalId, Read,
    Result, ServerId, SharedKeys, TreeId, Write,
};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

pub fn nullifiers(keys: Range<u64>) -> Op {
    Write::default().with(TreeId::NULLIFIERS, keys.map(Field::from_noise)).into()
}

pub fn committer(name: &str) -> Owner {
    Owner::Builder(name.into())
}

pub async fn seal(pair: &mut Pair, keys: Range<u64>) -> ProposalId {
    pair.run(&[nullifiers(keys)]).await;
    pair.fork.seal().await.unwrap().id
}

pub async fn commit(store: &Store, id: ProposalId) -> Result<u64, Code> {
    let committed = async { store.proposal(id).await?.commit(vec![]).await };
    committed.await.map(|block| block.number.0).map_err(|error| error.code)
}

pub async fn fork_as(store: &Store, id: ProposalId, owner: Owner) -> Result<Fork, Code> {
    let found = store.proposal_for(id, owner, &Share::default()).await;
    found.and_then(|proposal| proposal.fork()).map_err(|error| error.code)
}

pub async fn publish(store: &Store, id: ProposalId) {
    let share = Share::default();
    store.proposal(id).await.unwrap().publish(&share).await.unwrap();
}

#[tokio::test]
async fn a_child_loses_when_its_parent_s_twin_is_committed() {
    let world = World::new(&Genesis::default(), 8);
    let (mut first, mut twin) = (world.fork_tip(), world.fork_tip());
    let (parent, child) = (seal(&mut first, 1..50).await, seal(&mut first, 50..90).await);
    let (other, other_child) = (seal(&mut twin, 1..50).await, seal(&mut twin, 50..90).await);
    assert_eq!(commit(world.store(), other_child).await, Err(Code::StaleBase));
    assert_eq!(commit(world.store(), other).await, Ok(1));
    for loser in [parent, child] {
        assert_eq!(commit(world.store(), loser).await, Err(Code::StaleBase));
    }
    assert_eq!(commit(world.store(), other_child).await, Ok(2));
    first.read_all().await;
    twin.read_all().await;
}

#[tokio::test]
async fn a_proposal_commits_once_whatever_is_rewound_archived_or_restarted() {
    let mut world = World::new(&Genesis::default(), 8);
    let mut pair = world.fork_tip();
    let first = seal(&mut pair, 1..9).await;
    assert_eq!(commit(world.store(), first).await, Ok(1));
    world.record(&mut pair.state, vec![]);
    let second = seal(&mut pair, 9..20).await;
    assert_eq!(commit(world.store(), second).await, Ok(2));
    world.record(&mut pair.state, vec![]);
    world.rewind(BlockNumber(2), BlockNumber(1)).await;
    for _ in 0..3 {
        assert_eq!(commit(world.store(), first).await, Ok(1));
        assert_eq!(commit(world.store(), second).await, Err(Code::StaleBase));
        world.store().prune().await.unwrap();
        world.restart();
    }
    let mut again = fork_as(world.store(), first, Owner::Local).await.unwrap();
    assert_eq!(world.store().commit(&mut again, vec![]).await.unwrap().number, BlockNumber(3));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_proposal_is_secret_until_it_is_published_and_later_writes_stay_so() {
    let (worlds, net) = ([0, 1].map(|_| World::new(&Genesis::default(), 8)), Net::default());
    (1..).zip(&worlds).for_each(|(id, world)| net.join(ServerId(id), world.store()));
    let (home, mut pair) = (worlds[0].store(), worlds[0].fork_tip());
    pair.fork.set_owner(committer("builder")).unwrap();
    let [first, second] = [seal(&mut pair, 1..9).await, seal(&mut pair, 9..20).await];
    let (state, third) = (pair.state.clone(), seal(&mut pair, 20..30).await);
    let strangers = || [Owner::Reader("reader".into()), committer("rival")];
    assert!(fork_as(home, first, committer("builder")).await.is_ok());
    for (world, stranger) in worlds.iter().flat_map(|it| strangers().map(|who| (it, who))) {
        assert_eq!(fork_as(world.store(), first, stranger).await.err(), Some(Code::ForkNotFound));
    }

    publish(home, second).await;
    for (world, stranger) in worlds.iter().flat_map(|it| strangers().map(|who| (it, who))) {
        assert!(fork_as(world.store(), first, stranger.clone()).await.is_ok());
        let refused = fork_as(world.store(), third, stranger.clone()).await;
        assert_eq!(refused.err(), Some(Code::ForkNotFound));
        let fork = fork_as(world.store(), second, stranger).await.unwrap();
        let mut guess = Pair { fork, state: state.clone() };
        let before = guess.fork.holdings();
        guess.run(&[nullifiers(20..30)]).await;
        let builder_s = pair.fork.holdings();
        let new =
            guess.fork.holdings().into_iter().filter(|it| !before.iter().any(|b| b.id == it.id));
        assert!(new.into_iter().any(|it| builder_s.iter().all(|other| other.id != it.id)));
        guess.read_all().await;
    }
    net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_committers_copy_does_not_wait_with_a_reader_that_has_no_memory() {
    let reader_waits = Arc::new(tokio::sync::Notify::new());
    let told = reader_waits.clone();
    let admit: AdmitCopy = Arc::new(move |claim| {
        told.notify_one();
        match claim.builds {
            true => Box::pin(async { Ok(Box::new(drop) as CopyRoom) }),
            false => Box::pin(std::future::pending()),
        }
    });
    let options = Options { admit_copy: Some(admit), ..Options::for_memory(1 << 30) };
    let worlds = [World::new(&Genesis::default(), 8), World::with(&Genesis::default(), 8, options)];
    let id = seal(&mut worlds[0].fork_tip(), 1..9).await;
    publish(worlds[0].store(), id).await;
    let net = Net::default();
    (1..).zip(&worlds).for_each(|(id, world)| net.join(ServerId(id), world.store()));
    let for_committer = async {
        reader_waits.notified().await;
        let report = worlds[1].store().published_proposals();
        assert_eq!(report.dropped, [id], "a roll call would miss the copy that is under way");
        let forked = fork_as(worlds[1].store(), id, committer("next"));
        tokio::time::timeout(Duration::from_secs(60), forked).await
    };
    tokio::select! {
        _ = fork_as(worlds[1].store(), id, Owner::Reader("full".into())) => unreachable!(),
        forked = for_committer => assert!(forked.expect("it waits with the reader").is_ok()),
    }
    net.dissolve().await;
}

#[tokio::test]
async fn proposals_chain_64_deep_and_each_commit_makes_room_for_one_more() {
    let world = World::new(&Genesis::default(), 4);
    let (mut pair, mut ids) = (world.fork_tip(), Vec::new());
    for at in 0..MAX_PROPOSAL_DEPTH as u64 {
        ids.push(seal(&mut pair, 1 + 3 * at..4 + 3 * at).await);
    }
    assert_eq!(pair.fork.seal().await.unwrap_err().code, Code::InvalidArgument);
    pair.read_all().await;
    assert_eq!(commit(world.store(), ids[0]).await, Ok(1));
    ids.push(seal(&mut pair, 1000..1003).await);
    for (id, number) in ids.into_iter().zip(1..) {
        assert_eq!(commit(world.store(), id).await, Ok(number));
    }
    world.store().prune().await.unwrap();
    pair.read_all().await;
    let block = world.store().commit(&mut pair.fork, vec![]).await.unwrap();
    assert_eq!(block.trees, pair.state.roots());
}

#[tokio::test]
async fn a_pipeline_holds_only_its_uncommitted_writes_and_pins_nothing() {
    let world = World::new(&Genesis::default(), 4);
    let (mut fork, mut pending) = (world.store().fork(None).unwrap(), Vec::new());
    let mut held_bytes = Vec::new();
    for block in 0..60 {
        fork.run_one(nullifiers(1 + 100 * block..101 + 100 * block)).await.unwrap();
        pending.push(fork.seal().await.unwrap().id);
        if pending.len() > 2 {
            commit(world.store(), pending.remove(0)).await.unwrap();
        }
        held_bytes.push(fork.holdings().iter().map(|holding| holding.bytes).sum::<u64>());
    }
    assert!(held_bytes[59] < 2 * held_bytes[5], "{held_bytes:?}");
    eventually("the committed ones are freed", async || {
        let stats = world.store().stats();
        (stats.proposals, stats.pins) == (2, 0) && stats.fork_bytes < 2 * held_bytes[59]
    })
    .await;
}

#[tokio::test]
async fn each_identity_s_lease_keeps_a_proposal_until_it_ends() {
    let world = World::new(&Genesis::default(), 4);
    let (store, mut pair, reader) = (world.store(), world.fork_tip(), Owner::Reader("r".into()));
    let id = seal(&mut pair, 1..9).await;
    publish(store, id).await;
    drop((pair, fork_as(store, id, reader.clone()).await.unwrap()));
    store.release_proposal(id, &Owner::Local);
    let leases = store.proposal_leases();
    assert!(leases.len() == 1 && leases[0].owner == reader && !leases[0].holdings.is_empty());
    store.release_proposal(id, &reader);
    eventually("it is freed", async || store.stats().proposals == 0).await;
    assert_eq!(commit(store, id).await, Err(Code::ForkNotFound));

    let options = Options { lease: Duration::from_secs(1), ..Options::default() };
    let world = World::with(&Genesis::default(), 4, options);
    let id = world.store().fork(None).unwrap().seal().await.unwrap().id;
    eventually("its lease ends", async || world.store().stats().proposals == 0).await;
    assert_eq!(commit(world.store(), id).await, Err(Code::ForkNotFound));
}

#[tokio::test]
async fn proposals_that_lost_do_not_stall_pruning() {
    let options = Options { pin_deadline: Duration::ZERO, ..Options::default() };
    let mut world = World::with(&Genesis::default(), 2, options);
    let mut loser = world.fork_tip();
    seal(&mut loser, 1..9).await;
    let id = seal(&mut loser, 9..20).await;
    for _ in 0..4 {
        assert!(world.commit(&mut world.fork_tip()).await);
    }
    eventually("the base is folded", async || world.store().stats().folded == BlockNumber(3)).await;
    let read = Read::Leaf { tree: TreeId::NULLIFIERS, index: LeafIndex(0) };
    assert_eq!(loser.fork.run_one(read).await.unwrap_err().code, Code::ForkNotFound);
    assert_eq!(commit(world.store(), id).await, Err(Code::ForkNotFound));
}

#[tokio::test]
async fn the_shared_values_of_a_proposal_are_not_those_of_its_block() {
    let world = World::new(&Genesis::default(), 4);
    let keys = SharedKeys::Listed([Field::from_noise(1)].into());
    let read = Read::SharedValues { tree: TreeId::NULLIFIERS, keys };
    let mut pair = world.fork_tip();
    assert_eq!(pair.fork.run_one(read.clone()).await, Ok(Answer::Values([None].into())));
    seal(&mut pair, 1..2).await;
    let present = Answer::Values([Some(Field::ZERO)].into());
    assert_eq!(pair.fork.run_one(read.clone()).await, Ok(present));
    assert_eq!(world.fork_tip().fork.run_one(read).await, Ok(Answer::Values([None].into())));
}
