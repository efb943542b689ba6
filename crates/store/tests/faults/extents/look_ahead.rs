//! Queued requests share their rounds, and none depends on that.

use super::publishing::fork_as;
use super::rounds::{REQUESTS, nullifiers, request};
use super::{BARE, READ, Site};
use crate::history::History;
use crate::net::eventually;
use bytes::Bytes;
use forkwood_store::peers::Lane;
use forkwood_store::{Fork, Options, Share};
use forkwood_trees::{Answer, Field, LeafIndex, Op, Read, Result, TreeId};
use futures::FutureExt;
use parking_lot::Mutex;
use std::future::{pending, ready};
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

/// Runs requests as a server does when they are all queued.
struct Pipeline {
    fork: Fork,
    requests: Vec<Vec<Op>>,
    share: Share,
    answers: Vec<Vec<Result<Answer>>>,
    /// What the requests have reported.
    rounds: u64,
    spare_bytes: u64,
    reserved: Mutex<Vec<Weak<u64>>>,
}

impl Pipeline {
    fn new(fork: Fork, requests: Vec<Vec<Op>>) -> Self {
        let (share, answers, reserved) = Default::default();
        Self { fork, requests, share, answers, rounds: 0, spare_bytes: u64::MAX, reserved }
    }

    async fn run(&mut self, places: Range<usize>) {
        for place in places {
            let (share, timeline) = self.share.timed(Instant::now());
            let queued = |nth: usize| self.requests.get(place + 1 + nth).cloned();
            let reserve = |bytes| {
                let memory = (bytes <= self.spare_bytes).then(|| Arc::new(bytes));
                memory.inspect(|it| self.reserved.lock().push(Arc::downgrade(it)))
            };
            self.fork.look_ahead(&share, &self.requests[place], queued, reserve);
            self.answers.push(self.fork.run_as(&share, self.requests[place].clone()).await);
            self.rounds += timeline.split(Instant::now()).rounds.count;
        }
    }

    /// Runs the rest, and compares all answers with those of a whole base that sees no queue.
    async fn finish(mut self, mut reference: Fork) -> u64 {
        self.run(self.answers.len()..self.requests.len()).await;
        for (place, ops) in self.requests.iter().enumerate() {
            assert_eq!(self.answers[place], reference.run(ops).await, "request {place}");
        }
        assert_eq!(self.reserved_bytes(), 0);
        self.rounds
    }

    fn reserved_bytes(&self) -> u64 {
        self.reserved.lock().iter().filter_map(Weak::upgrade).map(|bytes| *bytes).sum()
    }
}

impl Site {
    /// Holder 3 has the notes and holder 4 the rest. The first 8 of its 16 commands have run.
    async fn by_tree(seed: u64) -> Self {
        let history = History::new(seed, 30_000, 16, 500, Field::from_noise).await;
        let mut site = Self::new(history, 12);
        let (notes, rest): (Vec<_>, _) =
            site.all_extents().into_iter().partition(|it| it.tree == TreeId::NOTES);
        site.fleet.seed(3, &notes).await;
        site.fleet.seed(4, &rest).await;
        site.run_to(8).await;
        site.slow_down(Duration::from_millis(100));
        site
    }

    fn rounds(&self) -> u64 {
        self.stores[&BARE].stats().holder_rounds
    }

    /// With a fork of the same block on the whole base.
    fn pipeline(&self, requests: Vec<Vec<Op>>) -> (Pipeline, Fork) {
        let fork = self.stores[&BARE].fork(None).unwrap();
        let reference = self.history.reference.fork(Some(fork.base().number)).unwrap();
        (Pipeline::new(fork, requests), reference)
    }

    /// Each also reads what the one before it and the one after it write. Some are reverted, and
    /// each is refused when it comes again, unless it was reverted.
    async fn requests(&self, times: u64) -> Vec<Vec<Op>> {
        let mut requests = Vec::new();
        for place in 0..times * REQUESTS {
            let number = place % REQUESTS;
            let mut ops = request(&self.history.reference, Field::from_noise, number).await;
            for first_key in [999_900 + 100 * number, 1_000_100 + 100 * number] {
                let key = Field::from_noise(first_key);
                ops.push(Read::LowLeaf { tree: TreeId::NULLIFIERS, key }.into());
            }
            ops.extend([Op::Checkpoint, Op::Revert].into_iter().nth(place as usize % 7));
            requests.push(ops);
        }
        requests
    }
}

fn writes(places: Range<u64>) -> Vec<Vec<Op>> {
    places.map(|place| vec![nullifiers(40 * place..40 * (place + 1))]).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn hundreds_of_queued_requests_take_a_few_rounds_and_effect_in_order() {
    let site = Site::by_tree(80).await;
    let (pipeline, reference) = site.pipeline(site.requests(8).await);
    let before = site.rounds();
    let rounds = pipeline.finish(reference).await;
    assert!(rounds <= 30, "{rounds} rounds for 320 requests");
    assert_eq!(rounds, site.rounds() - before, "the requests report every round");
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn answers_that_expire_with_the_layers_are_fetched_again_together() {
    let mut site = Site::by_tree(81).await;
    site.commit_to(16).await;
    let (mut pipeline, reference) = site.pipeline(site.requests(2).await);
    pipeline.run(0..10).await;
    let folded = site.stores[&BARE].stats().folded;
    site.run_to(16).await;
    assert!(site.stores[&BARE].stats().folded > folded);
    pipeline.rounds = 0;
    let rounds = pipeline.finish(reference).await;
    assert!((2..=15).contains(&rounds), "{rounds} rounds for 70 requests");
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_look_ahead_that_hangs_holds_up_no_request_before_the_one_that_it_hangs_for() {
    let site = Site::by_tree(82).await;
    let leaf = |tree, index| vec![Op::from(Read::Leaf { tree, index: LeafIndex(index) })];
    *site.fleet.net.hook.lock() = Some(Arc::new(|holder, _| match holder.0 {
        3 => pending().boxed(),
        _ => ready(Ok(())).boxed(),
    }));
    let earlier = (0..8).map(|index| leaf(TreeId::NULLIFIERS, 1000 * index));
    let (mut pipeline, mut reference) =
        site.pipeline(earlier.chain([leaf(TreeId::NOTES, 7)]).collect());
    // A round would give the holder up in the end. On a runtime that nothing drives, it cannot.
    let stuck = tokio::runtime::Builder::new_current_thread().build().unwrap();
    {
        let (_on_it, Pipeline { fork, share, requests, .. }) = (stuck.enter(), &mut pipeline);
        fork.look_ahead(share, &requests[0], |nth| requests.get(nth + 1).cloned(), Some);
    }
    pipeline.run(0..8).await;
    assert_eq!(pipeline.answers.concat(), reference.run(&pipeline.requests[..8].concat()).await);
    assert_eq!(pipeline.rounds, 8);
    drop((pipeline, reference));
    stuck.shutdown_background();
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn on_a_wide_copy_requests_wait_for_their_look_ahead_but_not_for_ever() {
    let mut site = super::wide::wide_site(Field::from_noise).await;
    site.run_to(16).await;
    let (mut pipeline, reference) = site.pipeline(writes(0..40));
    let (stuck, began) =
        (tokio::runtime::Builder::new_current_thread().build().unwrap(), Instant::now());
    {
        let (_on_it, Pipeline { fork, share, requests, .. }) = (stuck.enter(), &mut pipeline);
        fork.look_ahead(share, &requests[0], |nth| requests.get(nth + 1).cloned(), Some);
    }
    pipeline.run(0..2).await;
    assert!(began.elapsed() >= Duration::from_millis(200));
    assert_eq!(pipeline.finish(reference).await, 40);
    stuck.shutdown_background();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn look_aheads_that_fail_change_no_answer_and_are_not_repeated() {
    let site = Site::by_tree(83).await;
    site.slow_down(Duration::from_millis(10));
    let failures = Arc::new(AtomicU64::new(0));
    let counted = failures.clone();
    // Only a look-ahead makes so long a message.
    *site.fleet.net.tap.lock() = Some(Arc::new(move |_, request, reply| {
        let fails = request[0] == READ && request.len() > 5000;
        counted.fetch_add(fails.into(), Relaxed);
        if fails { Bytes::new() } else { reply }
    }));
    let (pipeline, reference) = site.pipeline(site.requests(2).await);
    assert!(pipeline.finish(reference).await >= 80);
    assert!((1..=4).contains(&failures.load(Relaxed)), "{failures:?} messages failed");
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_look_ahead_stays_within_the_fork_s_budget_and_the_spare_memory() {
    const BUDGET_BYTES: u64 = 2 << 20;
    let mut site = Site::by_tree(84).await;
    site.restart_with(BARE, Options { fork_budget_bytes: BUDGET_BYTES, ..site.options(BARE) })
        .await;
    site.tell_stores().await;
    let (mut pipeline, reference) = site.pipeline(site.requests(1).await);
    let mut most_bytes = 0;
    for place in 0..REQUESTS as usize {
        pipeline.run(place..place + 1).await;
        most_bytes = most_bytes.max(pipeline.reserved_bytes());
    }
    assert!((BUDGET_BYTES / 2..=BUDGET_BYTES).contains(&most_bytes), "{most_bytes}");
    assert!(pipeline.finish(reference).await < REQUESTS / 2);

    let (mut pipeline, reference) = site.pipeline(site.requests(1).await);
    pipeline.spare_bytes = 0;
    assert_eq!(pipeline.finish(reference).await, REQUESTS);
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_key_of_a_published_block_is_asked_for_and_a_fork_that_leaves_it_looks_again() {
    let site = Site::by_tree(85).await;
    let mut builder = fork_as(&site.stores[&BARE], "builder");
    builder.run(&writes(0..30).concat()).await;
    builder.publish().await.unwrap();
    let searched = site.sum(|it| it.keys_searched);
    let (mut pipeline, reference) = site.pipeline([writes(0..20), writes(100..160)].concat());
    pipeline.run(0..20).await;
    assert_eq!(site.sum(|it| it.keys_searched), searched);
    let rounds = pipeline.finish(reference).await;
    assert!(rounds <= 15, "{rounds} rounds for 60 new writes");
    drop(builder);
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_keys_of_a_block_that_is_only_announced_are_not_looked_ahead_to() {
    let site = Site::by_tree(86).await;
    let mut builder = fork_as(&site.stores[&super::WHOLE], "builder");
    builder.run(&writes(0..30).concat()).await;
    // The announcement gets through, and the request for the steps hangs.
    let calls = Arc::new(AtomicU64::new(0));
    let counted = calls.clone();
    *site.fleet.net.hook.lock() = Some(Arc::new(move |_, lane| {
        let hangs = lane != Lane::Reads && counted.fetch_add(1, Relaxed) > 0;
        if hangs { pending().boxed() } else { ready(Ok(())).boxed() }
    }));
    builder.publish().await.unwrap();
    eventually("it has been announced", async || calls.load(Relaxed) > 1).await;
    let searched = site.sum(|it| it.keys_searched);
    let (mut pipeline, _) = site.pipeline(writes(0..30));
    pipeline.run(0..5).await;
    assert_eq!(site.sum(|it| it.keys_searched) - searched, 5 * 40);
    drop((builder, pipeline));
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn another_client_s_rounds_do_not_show_which_keys_a_builder_has_queued() {
    let site = Site::by_tree(87).await;
    let store = &site.stores[&BARE];
    let mut builder = Pipeline::new(fork_as(store, "builder"), writes(0..30));
    builder.run(0..10).await;
    let probe = async |key: u64| {
        let items = vec![Field::from_noise(4_000_000 + key).into()];
        let witness = forkwood_trees::WitnessKind::Sequential;
        let insert = Op::Insert { tree: TreeId::NULLIFIERS, items, witness };
        let mut rounds = Vec::new();
        for op in [insert, nullifiers(key..key + 1)] {
            let before = site.rounds();
            fork_as(store, "rival").run_one(op).await.unwrap();
            rounds.push(site.rounds() - before);
        }
        rounds
    };
    let mut while_queued = Vec::new();
    for key in 1000..1005 {
        while_queued.push(probe(key).await);
    }
    builder.fork.forget_look_aheads();
    assert_eq!(builder.reserved_bytes(), 0);
    for (key, rounds) in (1000..).zip(while_queued) {
        assert_eq!(probe(key).await, rounds);
    }
    drop(builder);
    site.end().await;
}
