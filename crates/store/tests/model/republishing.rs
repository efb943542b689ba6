//! A fork that is published again sends only what is new, and every server ends with the same block.

use crate::draw::Draw;
use crate::fleet::Fleet;
use crate::net::eventually;
use crate::publishing::{committer, fork_of, reader};
use crate::seeds;
use crate::world::{Pair, World};
use forkwood_store::peers::publication::Content;
use forkwood_store::peers::{Request, decode};
use forkwood_store::{Command, NoPeers, Options};
use forkwood_trees::{AttemptId, Field, Genesis, Item, Op, Read, ServerId, TreeId, Write};
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

const ORIGIN: ServerId = ServerId(2);

/// A builder's server and another, with one holder if the base is spread.
struct Servers {
    worlds: [World; 2],
    fleet: Fleet,
    builder: Pair,
    ops: Vec<Op>,
    /// The bytes of the origin's replies.
    sent: Arc<AtomicUsize>,
    /// On a spread base, a publication that extends none may be fetched as a layer, and not run.
    layers_sent: Arc<AtomicU64>,
    /// The publications that the other server has heard of, and those whose steps were offered.
    heard: Arc<Mutex<Vec<u128>>>,
    offered: Arc<Mutex<Vec<u128>>>,
}

impl Servers {
    async fn new(genesis: &Genesis, is_spread: bool) -> Self {
        let options = || Options { top_only: is_spread, ..Options::default() };
        let worlds = [(); 2].map(|()| World::with(genesis, 2, options()));
        let mut fleet = Fleet::new(genesis, 12);
        (ORIGIN.0..).zip(&worlds).for_each(|(id, it)| fleet.net.join(ServerId(id), it.store()));
        if is_spread {
            fleet.seed(1, &fleet.extents_at(&worlds[0].store().tip())).await;
            worlds.iter().for_each(|world| world.store().set_routes(fleet.level, fleet.routes()));
        }
        let (sent, layers_sent) = (Arc::new(AtomicUsize::new(0)), Arc::new(AtomicU64::new(0)));
        let (counted, layers) = (sent.clone(), layers_sent.clone());
        let [heard, offered] = <[Arc<Mutex<Vec<u128>>>; 2]>::default();
        let (announcements, offers) = (heard.clone(), offered.clone());
        *fleet.net.watch.lock() = Some(Arc::new(move |request| match decode(request) {
            Ok(Request::Announce(announcement)) => announcements.lock().push(announcement.id),
            Ok(Request::Offer(id, Content::Steps | Content::NewSteps)) => offers.lock().push(id),
            _ => {}
        }));
        *fleet.net.tap.lock() = Some(Arc::new(move |server, request, reply| {
            counted.fetch_add(if server == ORIGIN { reply.len() } else { 0 }, Relaxed);
            // The other server has checked the only share, and so needs nothing else.
            let is_frame = matches!(decode(request), Ok(Request::Offer(_, Content::Frame)));
            layers.fetch_add(is_frame.into(), Relaxed);
            reply
        }));
        let builder = fork_of(&worlds[0], committer("builder"));
        Self { worlds, fleet, builder, ops: Vec::new(), sent, layers_sent, heard, offered }
    }

    async fn run(&mut self, op: Op) {
        self.builder.run(std::slice::from_ref(&op)).await;
        self.ops.push(op);
    }

    /// Gives the bytes that the other server needed for the publication.
    async fn publish(&mut self) -> usize {
        let runs = || self.worlds[1].store().stats().previews + self.layers_sent.load(Relaxed);
        let (before, nth) = (runs(), self.heard.lock().len());
        // A write makes sure that there is something to publish.
        self.builder.run(&[Write::default().into(), Op::Publish]).await;
        let is_offered =
            || self.heard.lock().get(nth).is_some_and(|it| self.offered.lock().contains(it));
        eventually("it has been run", async || runs() > before && is_offered()).await;
        self.sent.swap(0, Relaxed)
    }

    async fn validate(&self) {
        for world in &self.worlds {
            let mut validator = fork_of(world, reader());
            for op in &self.ops {
                validator.run(&[op.clone(), Read::Roots.into()]).await;
            }
        }
    }

    /// The other server must have the very steps that are logged, and the layer.
    async fn commit(mut self) {
        let whole = self.builder.fork.propose(AttemptId(1), vec![]).await.unwrap();
        let mut restored = whole.clone();
        let id = self.worlds[0].store().abridge(&mut restored).unwrap();
        let restore = async || self.worlds[1].store().restore_steps(&mut restored, id).is_some();
        eventually("the steps have arrived", restore).await;
        assert!(restored == whole);
        let commit = Command::Commit(whole);
        for world in &mut self.worlds {
            world.store().apply(vec![1], &commit, &NoPeers).await.unwrap().unwrap();
            world.record(&mut self.builder.state, vec![]);
            assert_eq!(world.store().stats().proofs_failed, 0);
        }
        let layers = self.worlds.each_ref().map(|world| world.store().layer_bytes(world.tip()));
        assert!(layers[0] == layers[1]);
        self.fleet.net.dissolve().await;
    }
}

/// With enough leaves for each sub-block to need a proof of its own.
fn seeded() -> Genesis {
    let mut genesis = Genesis::default();
    genesis.trees.iter_mut().for_each(|tree| tree.height = 15);
    let keys = BTreeSet::from_iter((10_000..12_000).map(Field::from_noise));
    for tree in [TreeId::NULLIFIERS, TreeId::PUBLIC_DATA] {
        genesis.trees[tree.at()].prefill = 2048;
        genesis.trees[tree.at()].leaves = keys.iter().copied().map(Item::from).collect();
    }
    genesis
}

fn sub_block(nth: u64) -> Op {
    let keys = (1 + 20 * nth..21 + 20 * nth).map(Field::from_noise);
    let slots = keys.clone().map(|key| Item { key, value: key });
    Write::default().with(TreeId::NULLIFIERS, keys).with(TreeId::PUBLIC_DATA, slots).into()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_what_is_new_is_sent_except_to_a_server_that_missed_the_rest() {
    for is_spread in [false, true] {
        let (mut servers, mut sent) = (Servers::new(&seeded(), is_spread).await, Vec::new());
        for nth in 0..10 {
            servers.run(sub_block(nth)).await;
            sent.push(servers.publish().await);
            if nth == 7 {
                let store = servers.worlds[1].store();
                store.kept_work().iter().for_each(|work| store.drop_kept(work));
            }
        }
        assert!(sent.remove(8) > 2 * sent[2], "{sent:?}");
        assert!(sent[3..].iter().all(|bytes| *bytes < sent[2] * 5 / 4), "{sent:?}");
        servers.validate().await;
        servers.publish().await;
        servers.commit().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_fork_can_be_published_faster_than_it_is_run() {
    for is_spread in [false, true] {
        let mut servers = Servers::new(&seeded(), is_spread).await;
        let ops = Vec::from_iter((0..40).flat_map(|nth| [sub_block(nth), Op::Publish]));
        servers.builder.run(&ops).await;
        servers.ops.extend((0..40).map(sub_block));
        servers.validate().await;
        // Those arrive in any order, and a server keeps the last two that it has heard of. The
        // commit names the older of two with the same steps, so that one must come after them all.
        eventually("all have been announced", async || servers.heard.lock().len() == 40).await;
        servers.run(sub_block(40)).await;
        servers.publish().await;
        servers.publish().await;
        servers.commit().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn any_fork_can_be_published_again_with_its_padding_and_reverts() {
    for seed in seeds(0..12) {
        let mut draw = Draw::new(seed);
        draw.padded = seed % 3 == 1;
        let mut servers = Servers::new(&draw.genesis(), seed % 2 == 1).await;
        for _ in 0..12 {
            for _ in 0..draw.below(8) {
                servers.run(draw.op(&servers.builder.state)).await;
            }
            servers.publish().await;
        }
        servers.validate().await;
        servers.publish().await;
        servers.commit().await;
    }
}
