//! Up to 0.5.0 a squash could give servers different bodies for one block. Mending one from the
//! other must leave no later link astray.

use crate::history::{History, applied, flip, options, quick_options};
use crate::net::{Net, eventually};
use crate::past_blocks::archive;
use crate::proofs::{Offer, with_digest_of};
use bytes::Bytes;
use forkwood_disk::Disk;
use forkwood_store::layer::write::{TreeBody, body_of};
use forkwood_store::record::{self, NodeAt};
use forkwood_store::{NoPeers, Options, Store, layer::Layer, repair_store};
use forkwood_trees::{BlockNumber, Code, Field, Item, Read, ServerId, TreeId, Write};
use std::collections::BTreeMap;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use tempfile::{TempDir, tempdir};

const TREE: TreeId = TreeId::PUBLIC_DATA;
const SQUASHED: BlockNumber = BlockNumber(2);
const SLOTS: u64 = 600;

fn set(slots: impl Iterator<Item = u64>, value: u64) -> Vec<Item> {
    slots.map(|nth| Item { key: Field::from_noise(7_000_000 + nth), value: value.into() }).collect()
}

/// Block 2 sets some slots, block 3 leaves them alone, and block 4 sets them again.
async fn history(empty_blocks: usize) -> History {
    let mut history = History::new(1, 300, 0, 1, Field::from_noise).await;
    let some = || (100..SLOTS).step_by(23);
    for items in [set(0..SLOTS, 1), set(some(), 2), set(300..301, 3), set(some(), 4)] {
        history.push_items(TREE, items).await;
    }
    for _ in 0..empty_blocks {
        history.push_empty_block().await;
    }
    history
}

/// The body of block 2, with a group of block 1 that a sub-block had written back.
fn wide_body(history: &History) -> Bytes {
    let layer = |block| Layer::parse(history.reference.layer_bytes(block).unwrap()).unwrap();
    let (earlier, own) = (layer(BlockNumber(1)), layer(SQUASHED));
    let body = |tree: TreeId| {
        let kind = history.genesis.trees[tree.at()].kind;
        let added = earlier.added(tree).start >> record::group_level(kind);
        let spare = earlier.groups(tree).map(Result::unwrap).find(|it| it.0 > added);
        let groups = BTreeMap::from_iter(own.groups(tree).map(Result::unwrap).chain(spare));
        let nodes = earlier.nodes(tree).chain(own.nodes(tree)).map(Result::unwrap);
        let nodes = Vec::from_iter(nodes);
        let hash = |at| record::field(nodes.iter().rfind(|it| it.0 == at).unwrap().1.bytes);
        let hashes = |rows: &[Vec<u64>]| {
            let row = |(row, level): (&Vec<u64>, u8)| {
                row.iter().map(|&position| hash(NodeAt { level, position })).collect()
            };
            rows.iter().zip(record::group_level(kind)..).map(row).collect()
        };
        let records = groups.values().map(|group| group.to_portable().into()).collect();
        let (size, positions) = (own.added(tree).start, groups.keys().copied().collect());
        TreeBody::new(kind, size, own.state(tree), positions, records, hashes, Vec::new())
    };
    body_of(SQUASHED, BlockNumber(1), &Vec::from_iter(own.trees().map(body))).concat().into()
}

/// Reads follow links, as they do in a large tree.
fn without_shortcuts(dir: &Path) -> Options {
    Options { shortcut_bytes: 0, ..quick_options(dir) }
}

struct Twin {
    store: Store,
    dir: TempDir,
}

/// Two stores with all of `history`, of which the second has the wide body.
async fn twins(history: &History, window: u64, options: impl Fn(&Path) -> Options) -> [Twin; 2] {
    let twins = [(); 2].map(|()| {
        let dir = tempdir().unwrap();
        let options = options(dir.path());
        Store::create(dir.path(), &history.genesis, window, &options, &|_| ()).unwrap();
        Twin { store: Store::open(dir.path(), options).unwrap(), dir }
    });
    let (wide, body) = (&twins[1].store, wide_body(history));
    history.run_to(wide, 1).await;
    let commit = with_digest_of(&history.commands[1], &body);
    wide.apply(2_usize.to_le_bytes().into(), &commit, &Offer(body.clone())).await.unwrap().unwrap();
    for twin in &twins {
        history.run_to(&twin.store, usize::MAX).await;
    }
    twins
}

fn layer_file(dir: &TempDir, block: u64) -> PathBuf {
    dir.path().join(format!("layers/{block}"))
}

fn tape(dir: &TempDir) -> PathBuf {
    dir.path().join("archive/0/layers.0")
}

fn overwrite(path: &Path, offset: u64, bytes: &[u8]) {
    std::fs::File::options().write(true).open(path).unwrap().write_all_at(bytes, offset).unwrap();
}

/// Where the layer of `block` starts on an archive's tape, and the tape from there to the next.
fn on_tape(dir: &TempDir, block: usize) -> (u64, Vec<u8>) {
    let bytes = std::fs::read(tape(dir)).unwrap();
    let starts =
        Vec::from_iter((0..bytes.len()).filter(|&at| bytes[at..].starts_with(b"FKWDLAYR")));
    (starts[block - 1] as u64, bytes[starts[block - 1]..starts[block]].into())
}

/// No answer is wrong meanwhile.
async fn until_healed(history: &History, store: &Store) {
    eventually("it has healed", async || history.refusals(store, 3).await.is_empty()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_start_that_fetches_another_body_links_the_later_layers_again() {
    let history = history(0).await;
    for victim in 0..2 {
        let mut twins = Vec::from(twins(&history, 8, without_shortcuts).await);
        let (Twin { store, dir }, net) = (twins.remove(victim), Net::default());
        net.join(ServerId(2), &twins[0].store);
        drop(store);
        flip(&layer_file(&dir, 2), 20);
        let options = without_shortcuts(dir.path());
        repair_store(dir.path(), &options, net.peers_of(ServerId(1))).await.unwrap();
        Store::verify(dir.path(), &|_, _| ()).unwrap();
        let store = Store::open(dir.path(), options).unwrap();
        assert!(store.layer_bytes(SQUASHED) == twins[0].store.layer_bytes(SQUASHED));
        history.check(&store, 1).await;
        net.dissolve().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn links_that_an_earlier_repair_has_left_astray_are_named_by_verify_and_mended_at_the_start()
{
    let history = history(0).await;
    let [Twin { store, dir }, wide] = twins(&history, 8, without_shortcuts).await;
    drop(store);
    std::fs::copy(layer_file(&wide.dir, 2), layer_file(&dir, 2)).unwrap();
    let read_only = Options { shortcut_bytes: 0, ..options(Disk::read_only()) };
    history.check(&Store::open(dir.path(), read_only).unwrap(), 1).await;
    let fault = Store::verify(dir.path(), &|_, _| ()).unwrap_err();
    assert_eq!(fault.message, "a link in layer 3 leads to a wrong node");
    history.check(&Store::open(dir.path(), without_shortcuts(dir.path())).unwrap(), 1).await;
    Store::verify(dir.path(), &|_, _| ()).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_link_to_a_wrong_node_is_an_error_until_it_is_mended() {
    let history = history(0).await;
    let [Twin { store, dir }, wide] = twins(&history, 8, without_shortcuts).await;
    overwrite(&layer_file(&dir, 3), 0, &std::fs::read(layer_file(&wide.dir, 3)).unwrap());
    let refusals = history.refusals(&store, 1).await;
    assert!(!refusals.is_empty() && refusals.iter().all(|error| error.code == Code::Corrupt));
    until_healed(&history, &store).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_store_takes_the_layer_that_was_logged_and_its_own_only_if_no_peer_has_that() {
    let history = history(0).await;
    let (wide, narrow) = (wide_body(&history), history.reference.layer_bytes(SQUASHED).unwrap());
    let commit = with_digest_of(&history.commands[1], &wide);
    for has_a_peer in [true, false] {
        let dir = tempdir().unwrap();
        let store = history.create(dir.path(), &quick_options(dir.path())).unwrap();
        history.run_to(&store, 1).await;
        let mut validator = store.fork(None).unwrap();
        let write = Write::default().with(TREE, set((100..SLOTS).step_by(23), 2));
        validator.run(&[write.into(), Read::Roots.into()]).await;
        let stamp = (applied(&store) + 1).to_le_bytes().into();
        let verdict = match has_a_peer {
            true => store.apply(stamp, &commit, &Offer(wide.clone())).await,
            false => store.apply(stamp, &commit, &NoPeers).await,
        };
        verdict.unwrap().unwrap();
        assert!(store.layer_bytes(SQUASHED).unwrap() == if has_a_peer { &wide } else { &narrow });
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_archive_that_gets_another_body_for_a_damaged_block_makes_its_span_again() {
    for victim in 0..2 {
        let mut history = history(5).await;
        let mut twins = Vec::from(twins(&history, 3, |dir| archive(quick_options(dir))).await);
        let (Twin { store, dir }, net) = (twins.remove(victim), Net::default());
        net.join(ServerId(1), &store);
        net.join(ServerId(2), &twins[0].store);
        flip(&tape(&dir), on_tape(&dir, 2).0 + 1500);
        assert_ne!(history.refusals(&store, 1).await, []);
        until_healed(&history, &store).await;
        assert!(on_tape(&dir, 2).1 == on_tape(&twins[0].dir, 2).1);

        history.push_items(TREE, set(0..SLOTS, 5)).await;
        for _ in 0..4 {
            history.push_empty_block().await;
        }
        history.run_to(&store, usize::MAX).await;
        history.check(&store, 1).await;
        net.dissolve().await;
        drop(store);
        assert_eq!(Store::verify(dir.path(), &|_, _| ()).unwrap().archived.len(), 1);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_archive_whose_block_an_earlier_repair_has_replaced_in_place_heals() {
    let history = history(5).await;
    for victim in 0..2 {
        let mut twins = Vec::from(twins(&history, 3, |dir| archive(quick_options(dir))).await);
        let (Twin { store, dir }, net) = (twins.remove(victim), Net::default());
        drop(store);
        let (address, other) = on_tape(&twins[0].dir, 2);
        overwrite(&tape(&dir), address, &other);
        assert_eq!(Store::verify(dir.path(), &|_, _| ()).unwrap_err().code, Code::Corrupt);
        // That release's manifest is a word shorter.
        let manifest = tape(&dir).with_file_name("manifest");
        let sealed = std::fs::read(&manifest).unwrap();
        let words = record::open(&sealed, 0).unwrap();
        std::fs::write(&manifest, record::sealed(&words[..words.len() - 8])).unwrap();

        // Block 4 wrote this slot itself, so no link on the way to it is wrong.
        let read = [Read::Values { tree: TREE, keys: vec![set(100..101, 0)[0].key] }];
        let reader = Store::open(dir.path(), archive(options(Disk::read_only()))).unwrap();
        let answer = reader.snapshot(BlockNumber(4)).unwrap().read(&read).await.remove(0);
        assert_eq!(answer.unwrap_err().code, Code::Corrupt);
        drop(reader);

        let old_tape = tape(&dir).metadata().unwrap().ino();
        let store = Store::open(dir.path(), archive(quick_options(dir.path()))).unwrap();
        net.join(ServerId(1), &store);
        net.join(ServerId(2), &twins[0].store);
        // Nothing has read it yet, and the scrub is off.
        let has_begun_again = async || tape(&dir).metadata().is_ok_and(|it| it.ino() != old_tape);
        eventually("it has made its span again", has_begun_again).await;
        until_healed(&history, &store).await;
        net.dissolve().await;
        drop(store);
        Store::verify(dir.path(), &|_, _| ()).unwrap();
    }
}
