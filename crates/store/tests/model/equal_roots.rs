//! Forks with equal roots share hashes, but a witness has the writes of its own fork alone.

use crate::net::{Net, eventually};
use crate::publishing::{committer, fork_of, reader};
use crate::world::World;
use forkwood_store::{Command, Fork, NoPeers, Owner, Share, Store};
use forkwood_trees::{AttemptId, BlockNumber, Field, ForkHasher, Genesis, Item, Parent};
use forkwood_trees::{ProposalId, Read, ServerId, TreeId, WitnessOf, Write};
use forkwood_witness::{Replay, steps::Step};

/// Slots of the map, and their values.
type Slots = &'static [(u64, u64)];

const IN_THE_BASE: Slots = &[(7, 1)];
const SET_AND_RESET: Slots = &[(7, 666), (7, 1)];
/// A fork's writes, and a rival's that give the same roots.
const RIVALS: [(Slots, Slots); 5] = [
    (&[], SET_AND_RESET),
    (SET_AND_RESET, &[]),
    (SET_AND_RESET, &[(7, 667), (7, 1)]),
    (&[(5, 30)], &[(5, 30), (7, 666), (7, 1)]),
    (&[(5, 10), (6, 20), (5, 30)], &[(5, 25), (6, 20), (5, 30)]),
];

fn items(slots: Slots) -> impl Iterator<Item = Item> {
    slots.iter().map(|&(key, value)| Item { key: Field::from_noise(key), value: value.into() })
}

fn write(slots: Slots) -> Write {
    Write::default().with(TreeId::PUBLIC_DATA, items(slots))
}

async fn hashed_fork(world: &World, owner: Owner, slots: Slots) -> Fork {
    let mut fork = world.store().fork(None).unwrap();
    fork.set_owner(owner).unwrap();
    fork.run_one(write(slots)).await.unwrap();
    fork.run_one(Read::Roots).await.unwrap();
    fork
}

async fn publish_proposal(world: &World, fork: &mut Fork) -> ProposalId {
    let id = fork.seal().await.unwrap().id;
    world.store().proposal(id).await.unwrap().publish(&Share::default()).await.unwrap();
    id
}

async fn apply(worlds: &[World], command: Command) -> BlockNumber {
    for world in worlds {
        world.store().apply(vec![], &command, &NoPeers).await.unwrap().unwrap();
    }
    worlds[0].store().tip().number
}

/// Two servers at block 1.
async fn cluster() -> ([World; 2], Net) {
    let (worlds, net) = ([0, 1].map(|_| World::new(&Genesis::default(), 4)), Net::default());
    worlds.iter().zip(1..).for_each(|(world, id)| net.join(ServerId(id), world.store()));
    let mut fork = fork_of(&worlds[0], committer("founder")).fork;
    fork.run_one(write(IN_THE_BASE)).await.unwrap();
    apply(&worlds, fork.commit_command(AttemptId(1), vec![]).await.unwrap()).await;
    (worlds, net)
}

async fn assert_writes(store: &Store, of: WitnessOf, parent: u64, slots: Slots) {
    let witness = store.witness(of.clone().into()).await.unwrap();
    let parent = store.header(BlockNumber(parent)).unwrap();
    let replay = Replay::start(&witness, store.genesis(), &parent.trees).unwrap();
    let steps = Vec::from_iter(replay.steps(TreeId::PUBLIC_DATA));
    assert_eq!(steps, Vec::from_iter(items(slots).map(Step::Item)), "{of:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_of_a_proposal_has_its_writes_whoever_else_has_reached_its_roots() {
    let rivals = [(reader(), false), (committer("rival"), false), (committer("rival"), true)];
    for (own, others) in RIVALS {
        for (owner, publishes) in rivals.clone() {
            let (worlds, net) = cluster().await;
            let mut rival = hashed_fork(&worlds[1], owner, others).await;
            if publishes {
                rival.publish().await.unwrap();
            }
            let mut fork = hashed_fork(&worlds[0], committer("builder"), own).await;
            let id = publish_proposal(&worlds[0], &mut fork).await;
            assert_writes(worlds[1].store(), WitnessOf::Proposal(id), 1, own).await;

            let copy = worlds[1].store().proposal(id).await.unwrap();
            let commit = copy.commit_command(AttemptId(2), vec![]).await.unwrap();
            let block = apply(&worlds, commit).await;
            assert_writes(worlds[0].store(), WitnessOf::Block(block), 1, own).await;
            net.dissolve().await;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_fork_is_logged_with_its_own_writes_though_a_rival_has_published_its_roots() {
    for (own, others) in RIVALS {
        let (worlds, net) = cluster().await;
        let mut rival = hashed_fork(&worlds[0], committer("rival"), others).await;
        rival.publish().await.unwrap();
        rival.commit_command(AttemptId(2), vec![]).await.unwrap();
        let mut fork = hashed_fork(&worlds[0], committer("builder"), own).await;
        // A repeat finds the layer that was kept for both forks.
        let first = fork.propose(AttemptId(3), vec![]).await.unwrap();
        let repeat = fork.propose(AttemptId(3), vec![]).await.unwrap();
        assert_eq!(first.steps, repeat.steps);
        let block = apply(&worlds, Command::Commit(repeat)).await;
        assert_writes(worlds[1].store(), WitnessOf::Block(block), 1, own).await;
        net.dissolve().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn writes_that_end_in_the_state_of_their_base_match_on_another_server() {
    let (worlds, net) = cluster().await;
    let mut fork = hashed_fork(&worlds[0], committer("builder"), SET_AND_RESET).await;
    fork.publish().await.unwrap();
    let store = worlds[1].store();
    eventually("it has been run", async || store.stats().previews == 1).await;
    let hasher = ForkHasher::new(store.genesis(), &store.tip().trees);
    let named = hasher.match_for([&write(SET_AND_RESET)]).unwrap();
    store.fork(None).unwrap().run_one(named).await.unwrap();
    net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_published_fork_of_a_committed_proposal_has_a_witness_under_both_names_of_its_base() {
    let (worlds, net) = cluster().await;
    let mut fork = hashed_fork(&worlds[0], committer("builder"), &[(1, 1)]).await;
    let id = publish_proposal(&worlds[0], &mut fork).await;
    let parent = worlds[0].store().proposal(id).await.unwrap();
    let block = apply(&worlds, parent.commit_command(AttemptId(2), vec![]).await.unwrap()).await;
    fork.run_one(write(&[(2, 2)])).await.unwrap();
    fork.publish().await.unwrap();
    let trees = fork.seal().await.unwrap().trees;
    for world in &worlds {
        for base in [Parent::Proposal(id), Parent::Block(block)] {
            let of = WitnessOf::Published { base, trees: trees.clone() };
            assert_writes(world.store(), of, block.0, &[(2, 2)]).await;
        }
    }
    net.dissolve().await;
}
