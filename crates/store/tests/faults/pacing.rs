//! Commits beside pins, and beside folding that is behind.

use crate::history::{History, applied, options, quick_options};
use crate::net::eventually;
use crate::past_blocks::archive;
use forkwood_disk::Simulator;
use forkwood_store::{Command, NoPeers, Options};
use forkwood_trees::{Code, Field, Read};
use std::time::Duration;
use tempfile::tempdir;
use tokio::time::timeout;

async fn empty_blocks(count: usize) -> History {
    let mut history = History::new(50, 100, 0, 1, Field::from_noise).await;
    for _ in 0..count {
        history.push_empty_block().await;
    }
    history
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_commit_waits_for_its_share_of_folding_and_not_for_all_that_a_pin_has_kept() {
    let (history, dir) = (empty_blocks(400).await, tempdir().unwrap());
    let disk = Simulator::new(dir.path()).unwrap();
    let options = Options { small_backlog_bytes: 0, ..options(disk.disk()) };
    let store = history.create(dir.path(), &options).unwrap();
    let pin = store.snapshot(store.tip().number).unwrap();
    history.run_to(&store, 300).await;
    disk.set_full_under(Some(&dir.path().join("base")));
    drop(pin);
    while history.step(&store).await == Ok(true) {}
    assert_eq!((applied(&store), store.stats().folded.0), (300 + 64, 0));

    disk.set_full_under(None);
    eventually("all is applied", async || history.step(&store).await == Ok(false)).await;
    history.check(&store, 7).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn small_blocks_go_on_for_longer_while_folding_is_stuck_and_not_for_ever() {
    let (history, dir) = (empty_blocks(700).await, tempdir().unwrap());
    let disk = Simulator::new(dir.path()).unwrap();
    let store = history.create(dir.path(), &options(disk.disk())).unwrap();
    disk.set_full_under(Some(&dir.path().join("base")));
    while history.step(&store).await == Ok(true) {}
    assert_eq!((store.chain().oldest.number.0, store.stats().folded.0), (513 + 64, 0));

    disk.set_full_under(None);
    eventually("all is applied", async || history.step(&store).await == Ok(false)).await;
    history.check(&store, 7).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_archive_goes_on_applying_while_no_leader_takes_its_announcement() {
    let (history, dir) = (empty_blocks(300).await, tempdir().unwrap());
    let options = Options { announces: true, small_backlog_bytes: 0, ..quick_options(dir.path()) };
    let store = history.create(dir.path(), &archive(options)).unwrap();
    let all = timeout(Duration::from_secs(60), history.run_to(&store, usize::MAX)).await;
    assert!(all.is_ok(), "it stands at {}", applied(&store));
    assert_eq!(store.stats().folded.0, 0);

    let (_, blocks) = store.blocks_to_announce().await.unwrap().unwrap();
    store.note_announced(&blocks);
    eventually("all is folded", async || store.stats().folded == store.chain().oldest.number).await;
    history.check(&store, 7).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_pin_keeps_only_so_many_layers_however_small_they_are() {
    let (history, dir) = (empty_blocks(30).await, tempdir().unwrap());
    let options = Options { pin_budget_layers: 20, ..quick_options(dir.path()) };
    let store = history.create(dir.path(), &options).unwrap();
    let pin = store.snapshot(store.tip().number).unwrap();
    history.run_to(&store, 22).await;
    assert!(pin.read(&[Read::Roots]).await[0].is_ok());
    history.run_to(&store, 30).await;
    eventually("all is folded", async || store.stats().folded == store.chain().oldest.number).await;
    assert_eq!(pin.read(&[Read::Roots]).await[0].as_ref().unwrap_err().code, Code::BlockPruned);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn layers_that_only_wait_their_turn_refuse_blocks_by_their_number_alone() {
    let history = empty_blocks(1100).await;
    for (pin_budget_layers, takes_blocks) in [(1000, true), (500, false)] {
        let dir = tempdir().unwrap();
        let disk = Simulator::new(dir.path()).unwrap();
        let options = Options { pin_budget_bytes: 1, pin_budget_layers, ..options(disk.disk()) };
        let store = history.create(dir.path(), &options).unwrap();
        let set_history = async |blocks| {
            let command = Command::SetHistory { blocks };
            store.apply(store.stamp(), &command, &NoPeers).await.unwrap().unwrap();
        };
        set_history(2000).await;
        history.run_to(&store, 1100).await;
        let _folding_waits = disk.hang_under(&dir.path().join("base"));
        set_history(4).await;
        // The pile is looked at ten times a second.
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        let is_so = async || store.check_takes_blocks().is_ok() == takes_blocks;
        eventually("it says whether it takes blocks", is_so).await;
    }
}
