//! Pins outlive moves, and one that the floor has passed harms no other view.

use super::rounds::nullifiers;
use super::{BARE, Site, growing};
use crate::history::History;
use forkwood_store::Snapshot;
use forkwood_trees::{AttemptId, BlockNumber, Code, Field, Read};

impl Site {
    /// The floor rises without regard to the bare server, which then catches up.
    async fn pass_over_until(&mut self, end: usize) {
        let passed = self.stores.remove(&BARE).unwrap();
        self.run_to(end).await;
        while self.history.step_with(&passed, &self.history).await.unwrap() {}
        self.stores.insert(BARE, passed);
        self.tell_stores().await;
    }
}

async fn refusal(pin: &Snapshot) -> Option<Code> {
    pin.read(&[Read::Sizes]).await.remove(0).err().map(|error| error.code)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_pin_that_was_passed_over_ends_and_does_not_keep_its_server_from_reading() {
    let mut site = Site::with_copies(growing(28, 20).await, 12, &[11]).await;
    site.run_to(4).await;
    let pinned = site.stores[&BARE].snapshot(site.stores[&BARE].tip().number).unwrap();
    site.pass_over_until(20).await;
    site.check().await;
    assert_eq!(refusal(&pinned).await, Some(Code::BlockPruned));
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_commit_that_finds_the_block_under_its_proposal_gone_says_that_the_fork_is_lost() {
    let mut site = Site::with_copies(growing(28, 20).await, 12, &[11]).await;
    site.run_to(4).await;
    let mut fork = site.stores[&BARE].fork(None).unwrap();
    fork.run_one(nullifiers(0..9)).await.unwrap();
    fork.seal().await.unwrap();
    fork.run_one(nullifiers(9..20)).await.unwrap();
    site.pass_over_until(20).await;
    let refusal = fork.commit_command(AttemptId(1), vec![]).await.err();
    assert_eq!(refusal.map(|error| error.code), Some(Code::ForkNotFound));
    drop(fork);
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_pin_that_is_in_order_does_not_shield_a_later_one_that_was_passed_over() {
    // Blocks 1 to 3, then 4 to 8 that are each dropped, then 9 and 10.
    let mut history = History::new(29, 20_000, 0, 1, Field::from_noise).await;
    for block in 1..=10 {
        history.push_empty_block().await;
        if (4..=8).contains(&block) {
            history.push_rewind().await;
        }
    }
    let mut site = Site::with_copies(history, 12, &[11]).await;
    site.run_to(4).await;
    let pin = |site: &Site, block| site.stores[&BARE].snapshot(BlockNumber(block));
    let [dropped, old] = [4, 2].map(|block| pin(&site, block).unwrap());
    site.run_to(13).await;
    assert!(pin(&site, 4).is_err() && pin(&site, 2).is_ok());
    site.pass_over_until(15).await;
    assert_eq!([refusal(&old).await, refusal(&dropped).await], [Some(Code::BlockPruned), None]);
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_holder_serves_a_pin_that_is_older_than_it_is_though_its_donor_has_restarted() {
    let mut site = Site::with_copies(growing(42, 20).await, 12, &[12]).await;
    site.run_to(4).await;
    let pinned = site.stores[&BARE].snapshot(site.stores[&BARE].tip().number).unwrap();
    site.run_to(20).await;
    site.fleet.stop(12).await;
    site.fleet.start(12).await;
    site.fleet.seed(11, &[]).await;
    for extent in site.all_extents() {
        site.fleet.take(11, extent, &[12]).await;
    }
    site.run_to(20).await;
    site.fleet.stop(12).await;
    let (reads, expected) = site.history.expected(pinned.header().number, 17).await;
    assert!(pinned.read(&reads).await == expected);
    site.check().await;
    drop(pinned);
    site.run_to(20).await;
    assert_eq!(site.fleet.floor.drop_to, site.stores[&BARE].chain().oldest.number);
    site.end().await;
}
