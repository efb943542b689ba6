//! Validators wait for a published block that is on its way, and nobody else does.

use super::Site;
use crate::history::History;
use crate::net::eventually;
use bytes::Bytes;
use forkwood_store::peers::publication::{Content, Offer, SliceId};
use forkwood_store::peers::{Lane, Request, decode, encode};
use forkwood_store::{Command, Fork, NoPeers, Owner, Store};
use forkwood_trees::{
    Answer, AttemptId, BlockNumber, Field, Item, Op, Read, Result, TreeId, Write,
};
use futures::future::join_all;
use parking_lot::Mutex;
use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Semaphore, watch};
use tokio::time::{sleep, timeout};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const ORIGIN: u64 = 1;
const RUNNER: u64 = 2;
const WRITES: u64 = 12;
const KEYS_PER_WRITE: u64 = 50;

type Answers = Vec<Result<Answer>>;

fn value(write: u64) -> Field {
    Field::from_noise(9_000_000 + write)
}

fn write(number: u64) -> Write {
    let keys = |range: Range<u64>| {
        range.map(move |key| Field::from_noise(5_000_000 + 1000 * number + key))
    };
    let slots = keys(100..101).map(|key| Item { key, value: value(number) });
    let nullifiers = keys(0..KEYS_PER_WRITE).chain([Field::ZERO]);
    let write = Write::default().with(TreeId::NOTES, keys(200..210));
    write.with(TreeId::NULLIFIERS, nullifiers).with(TreeId::PUBLIC_DATA, slots)
}

fn block() -> Vec<Write> {
    (0..WRITES).map(write).collect()
}

/// The block, with one item of one write changed. No sample of its keys shows that.
fn block_but(number: usize, tree: TreeId, change: impl Fn(&mut Vec<Item>)) -> Vec<Write> {
    let mut writes = block();
    change(&mut writes[number].trees.iter_mut().find(|list| list.0 == tree).unwrap().1);
    writes
}

fn only_slots(mut writes: Vec<Write>) -> Vec<Write> {
    writes.iter_mut().for_each(|it| it.trees.retain(|list| list.0 == TreeId::PUBLIC_DATA));
    writes
}

fn fork_of(store: &Store, owner: Owner) -> Fork {
    let mut fork = store.fork(None).unwrap();
    fork.set_owner(owner).unwrap();
    fork
}

fn reader(name: impl ToString) -> Owner {
    Owner::Reader(name.to_string())
}

/// Sends so many writes a request, and asks for the roots in each.
async fn send(fork: &mut Fork, writes: &[Write], per_request: usize) -> Answers {
    let mut answers = Vec::new();
    for writes in writes.chunks(per_request) {
        let ops = writes.iter().cloned().map(Op::from).chain([Read::Roots.into()]);
        answers.extend(fork.run(&Vec::from_iter(ops)).await);
    }
    answers
}

#[derive(Debug, PartialEq)]
struct Counts {
    /// The validators that had an answer before the proofs came.
    ahead: usize,
    later_rounds: u64,
}

const WAITED: Counts = Counts { ahead: 0, later_rounds: 0 };

/// Two fork servers with no leaves, between which a block's transfers can be held up.
struct Pair {
    site: Site,
    is_held: watch::Sender<bool>,
    racers: Mutex<Vec<Fork>>,
}

impl Pair {
    async fn new(seed: u64) -> Self {
        let history = History::new(seed, 20_000, 0, 1, Field::from_noise).await;
        let mut site = Site::of(history, 12, [(ORIGIN, true), (RUNNER, true)]);
        site.fleet.seed(3, &site.all_extents()).await;
        site.run_to(0).await;
        site.check_all().await;
        let (is_held, gate) = watch::channel(false);
        *site.fleet.net.hook.lock() = Some(Arc::new(move |_, lane| {
            let mut gate = gate.clone();
            Box::pin(async move {
                let _the_test_may_have_ended = gate.wait_for(|is| !is || lane != Lane::Bulk).await;
                Ok(())
            })
        }));
        Self { site, is_held, racers: Mutex::default() }
    }

    fn runner(&self) -> &Store {
        &self.site.stores[&RUNNER]
    }

    fn keys_searched(&self) -> u64 {
        self.site.sum(|it| it.keys_searched)
    }

    async fn expected(&self, writes: &[Write], per_request: usize) -> Answers {
        send(&mut self.site.history.reference.fork(None).unwrap(), writes, per_request).await
    }

    /// Returns once the origin has its proof, and so asks the holders nothing more.
    async fn publish(&self, name: &str, writes: &[Write]) -> (Fork, Command) {
        let mut builder = fork_of(&self.site.stores[&ORIGIN], Owner::Builder(name.into()));
        send(&mut builder, writes, writes.len()).await;
        builder.publish().await.unwrap();
        let candidate = builder.propose(AttemptId(1), vec![]).await.unwrap();
        (builder, Command::Commit(candidate))
    }

    async fn until_announced(&self, publications: usize) -> Vec<u128> {
        let ids = async || self.runner().publications_for_mirror(&[]).await;
        eventually("it has heard of them", async || ids().await.len() == publications).await;
        ids().await.into_iter().map(|(id, _)| id).collect()
    }

    /// Waits until the runner has the steps, and holds up the proofs. It has had no validator yet,
    /// so it has not asked for those.
    async fn hold_proofs(&self, publications: usize) {
        for id in self.until_announced(publications).await {
            let steps = encode(&Request::Offer(id, Content::Steps));
            self.runner().answer_mirror("test", steps, &Semaphore::new(1)).await.unwrap();
        }
        self.is_held.send_replace(true);
    }

    /// Has the two readers that do not wait begin the block, so that the next one does.
    async fn start_racers(&self) {
        for name in ["first", "second"] {
            let mut fork = fork_of(self.runner(), reader(name));
            send(&mut fork, &only_slots(vec![write(0)]), 1).await;
            self.racers.lock().push(fork);
        }
    }

    async fn end(self) {
        drop(self.racers);
        self.site.end().await;
    }

    /// Has validators of these owners retrace `writes`, and lets the proofs go after `meanwhile`.
    async fn validate(
        &self,
        owners: impl IntoIterator<Item = Owner>,
        (writes, per_request): (&[Write], usize),
        meanwhile: impl Future<Output = ()>,
    ) -> Counts {
        let expected = self.expected(writes, per_request).await;
        let (rounds, begun) = (|| self.runner().stats().holder_rounds, Cell::new(0));
        let validate = async |owner| {
            let (mut fork, (first, rest)) =
                (fork_of(self.runner(), owner), writes.split_at(per_request));
            let mut answers = send(&mut fork, first, per_request).await;
            begun.set(begun.get() + 1);
            answers.extend(send(&mut fork, rest, per_request).await);
            assert_eq!(answers, expected);
        };
        let releasing = async {
            // Time for any validator that does not wait to get ahead.
            sleep(Duration::from_millis(100)).await;
            meanwhile.await;
            let at_release = (begun.get(), rounds());
            self.is_held.send_replace(false);
            at_release
        };
        let validating = join_all(owners.into_iter().map(validate));
        let (_, (ahead, before)) = tokio::join!(validating, releasing);
        Counts { ahead, later_rounds: rounds() - before }
    }

    async fn commit(&self, commit: &Command) {
        for store in self.site.stores.values() {
            store.apply(vec![1], commit, &NoPeers).await.unwrap().unwrap();
        }
        let layer = |id| self.site.stores[&id].layer_bytes(BlockNumber(1)).unwrap();
        assert!(layer(ORIGIN) == layer(RUNNER));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn readers_with_short_requests_and_identities_of_their_own_look_up_no_key() {
    let pair = Pair::new(90).await;
    let (builder, commit) = pair.publish("builder", &block()).await;
    pair.hold_proofs(1).await;
    pair.start_racers().await;
    let searched = pair.keys_searched();
    let counts = pair.validate((0..8).map(reader), (&block(), 1), async {}).await;
    assert_eq!((counts, pair.keys_searched() - searched), (WAITED, 0));
    pair.commit(&commit).await;
    drop(builder);
    pair.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn no_fork_waits_that_differs_in_any_step_nor_a_builder_with_the_same_start() {
    let [notes, keys, slots] = [TreeId::NOTES, TreeId::NULLIFIERS, TreeId::PUBLIC_DATA];
    let other = Field::from_noise(8_000_000);
    // Each has sent the writes before its request when the block is published.
    let others = [
        (Owner::Builder("rival".into()), block(), 0..1),
        (Owner::Builder("long".into()), block_but(11, keys, |it| it[7].key = other), 0..12),
        (reader("key"), block_but(0, keys, |it| it[1].key = other), 0..1),
        (reader("note"), block_but(0, notes, |it| it[9].key = other), 0..1),
        (reader("value"), block_but(0, slots, |it| it[0].value = other), 0..1),
        (reader("padding"), block_but(0, keys, |it| it.push(Item::EMPTY)), 0..1),
        (reader("earlier"), block_but(1, slots, |it| it[0].value = other), 2..3),
        (reader("earlier padding"), block_but(0, keys, |it| it.swap(49, 50)), 2..3),
    ];
    for (owner, writes, request) in others {
        let pair = Pair::new(91).await;
        let (mut fork, mut reference) = (
            fork_of(pair.runner(), owner.clone()),
            pair.site.history.reference.fork(None).unwrap(),
        );
        for fork in [&mut fork, &mut reference] {
            send(fork, &writes[..request.start], 1).await;
        }
        let expected = send(&mut reference, &writes[request.clone()], request.len()).await;
        let builder = pair.publish("builder", &block()).await;
        pair.hold_proofs(1).await;
        pair.start_racers().await;
        // Had it waited, the validator that came before it would have given up first.
        let meanwhile = async {
            assert_eq!(send(&mut fork, &writes[request.clone()], request.len()).await, expected);
        };
        assert_eq!(pair.validate([reader(1)], (&block(), 1), meanwhile).await, WAITED, "{owner:?}");
        drop((builder, fork, reference));
        pair.end().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_reader_that_began_before_the_announcement_waits_from_its_next_sample() {
    let (pair, block) = (Pair::new(92).await, block());
    let mut fork = fork_of(pair.runner(), reader("early"));
    let mut answers = send(&mut fork, &block[..2], 1).await;
    let builder = pair.publish("builder", &block).await;
    pair.hold_proofs(1).await;
    pair.start_racers().await;
    let searched = pair.keys_searched();
    let validating = pair.validate([], (&block, 1), async {});
    answers.extend(tokio::join!(send(&mut fork, &block[2..], 1), validating).0);
    assert_eq!(pair.keys_searched(), searched);
    assert_eq!(answers, pair.expected(&block, 1).await);
    drop((builder, fork));
    pair.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_committer_that_says_that_it_builds_nothing_waits_as_a_reader_does() {
    let (pair, block) = (Pair::new(98).await, block());
    let builder = pair.publish("builder", &block).await;
    pair.hold_proofs(1).await;
    pair.start_racers().await;
    let mut fork = fork_of(pair.runner(), Owner::Builder("validator".into()));
    fork.expect_no_building();
    let searched = pair.keys_searched();
    let validating = pair.validate([], (&block, 1), async {});
    let (answers, _) = tokio::join!(send(&mut fork, &block, 1), validating);
    assert_eq!(pair.keys_searched(), searched);
    assert_eq!(answers, pair.expected(&block, 1).await);
    drop((builder, fork));
    pair.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn of_blocks_with_one_sketch_each_reader_waits_for_its_own() {
    let pair = Pair::new(93).await;
    let rival = block_but(0, TreeId::PUBLIC_DATA, |it| it[0].value = 1.into());
    let builders = [pair.publish("a", &block()).await, pair.publish("b", &rival).await];
    pair.hold_proofs(2).await;
    pair.start_racers().await;
    let (searched, block) = (pair.keys_searched(), block());
    let validate = |writes| pair.validate([reader(1)], (writes, 1), async {});
    tokio::join!(validate(&block), validate(&rival));
    assert_eq!(pair.keys_searched(), searched);
    drop(builders);
    pair.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_long_request_does_not_sit_out_the_publication_of_a_silent_origin() {
    let pair = Pair::new(95).await;
    // Had the runner checked the block, it would need nothing more of the origin.
    let (hook, held) = (&pair.site.fleet.net.hook, pair.site.fleet.net.hook.lock().take().unwrap());
    *hook.lock() = Some(Arc::new(move |to, lane| match (to.0, lane) {
        (RUNNER, Lane::Bulk) => Box::pin(std::future::pending()),
        _ => held(to, lane),
    }));
    let builder = pair.publish("builder", &block()).await;
    pair.hold_proofs(1).await;
    let silent = &pair.site.fleet.net.silent;
    *silent.lock() = Some(forkwood_trees::ServerId(ORIGIN));
    let whole = WRITES as usize;
    let answers = send(&mut fork_of(pair.runner(), reader(1)), &block(), whole).await;
    assert_eq!(answers, pair.expected(&block(), whole).await);
    // The publication has not expired, so readers wait for it once its origin is heard again.
    *silent.lock() = None;
    pair.start_racers().await;
    assert_eq!(pair.validate([reader(2)], (&block(), 1), async {}).await, WAITED);
    drop(builder);
    pair.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_reader_gets_its_answers_though_the_steps_or_the_proofs_never_come() {
    for has_steps in [false, true] {
        let pair = Pair::new(94).await;
        pair.is_held.send_replace(!has_steps);
        let builder = pair.publish("builder", &block()).await;
        pair.until_announced(1).await;
        if has_steps {
            pair.hold_proofs(1).await;
        }
        pair.start_racers().await;
        let answers = send(&mut fork_of(pair.runner(), reader(1)), &block(), 1).await;
        assert_eq!(answers, pair.expected(&block(), 1).await);
        if has_steps {
            // It has not sat out the publication's life, so the next reader still waits.
            assert_eq!(pair.validate([reader(2)], (&block(), 1), async {}).await, WAITED);
        }
        drop(builder);
        pair.end().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn steps_open_before_their_root_is_known_and_harm_nobody_if_it_is_not_the_announced_one() {
    let pair = Pair::new(95).await;
    *pair.site.fleet.net.tap.lock() = Some(Arc::new(|_, request, reply| {
        let Ok(Request::Offer(publication, content @ Content::Steps)) = decode(request) else {
            return reply;
        };
        let Ok(Offer::Whole(sealed)) = decode(&reply) else { panic!("the steps are few") };
        let mut reply = sealed[..sealed.len() - 8].to_vec();
        let at = reply.windows(32).position(|it| it == value(5).as_bytes()).unwrap();
        reply[at..at + 32].copy_from_slice(value(99).as_bytes());
        let seed = xxh3_64(&encode(&SliceId { publication, content, number: 0 }));
        reply.extend(xxh3_64_with_seed(&reply, seed).to_le_bytes());
        encode(&Offer::Whole(reply.into()))
    }));
    // The run ends with the first tree that fails, whether the others have opened or not.
    let spoiled = only_slots(block_but(5, TreeId::PUBLIC_DATA, |it| it[0].value = value(99)));
    let block = only_slots(block());
    let (builder, commit) = pair.publish("builder", &block).await;
    pair.hold_proofs(1).await;
    pair.start_racers().await;
    // The runner proves its own disk before it gives that root: one round for the groups, and one
    // for their siblings.
    let counts = pair.validate([reader(1)], (&spoiled, 1), async {}).await;
    assert_eq!(counts, Counts { later_rounds: 2, ..WAITED });
    for per_request in [1, WRITES as usize] {
        pair.validate([reader(2), Owner::Builder("3".into())], (&block, per_request), async {})
            .await;
    }
    pair.commit(&commit).await;
    assert_eq!((pair.runner().stats().previews, pair.runner().stats().proofs_failed), (0, 0));
    drop(builder);
    pair.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn nothing_opens_on_a_proof_that_was_spoiled_on_its_way() {
    let pair = Pair::new(96).await;
    *pair.site.fleet.net.tap.lock() = Some(Arc::new(|_, request, reply| {
        let Ok(Request::Slice(SliceId { content: Content::Opening, .. })) = decode(request) else {
            return reply;
        };
        let mut reply = reply.to_vec();
        let last_sibling = reply.len() - 9;
        reply[last_sibling] ^= 1;
        Bytes::from(reply)
    }));
    let (builder, commit) = pair.publish("builder", &block()).await;
    pair.hold_proofs(1).await;
    pair.start_racers().await;
    let searched = pair.keys_searched();
    pair.validate([reader(1)], (&block(), 1), async {}).await;
    assert!(pair.keys_searched() - searched >= WRITES * KEYS_PER_WRITE);
    pair.commit(&commit).await;
    drop(builder);
    pair.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn two_readers_go_their_own_way_until_their_server_has_more() {
    let (pair, block) = (Pair::new(97).await, block());
    let builder = pair.publish("builder", &block).await;
    pair.hold_proofs(1).await;
    let mut forks = [1, 2].map(|name| fork_of(pair.runner(), reader(name)));
    for fork in &mut forks {
        send(fork, &block[..2], 1).await;
    }
    // Had they waited, they would have no patience left for this.
    let going_on = async {
        join_all(forks.iter_mut().map(|fork| send(fork, &block[2..], 1))).await;
    };
    let mut third = fork_of(pair.runner(), reader(3));
    let (searched, mut waiting) = (pair.keys_searched(), Box::pin(send(&mut third, &block, 1)));
    assert!(timeout(Duration::from_millis(200), &mut waiting).await.is_err());
    tokio::join!(waiting, going_on, pair.validate([], (&[], 1), async {}));
    assert_eq!(pair.keys_searched(), searched);
    drop((builder, forks, third));
    pair.end().await;
}
