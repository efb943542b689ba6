//! Padding takes little room, and no damage can pass for it.

use crate::history::{History, flip, quick_options};
use crate::net::{Net, eventually};
use forkwood_disk::Disk;
use forkwood_store::load::{LeafSource, Seeded, load};
use forkwood_store::{Command, Store, copy_state};
use forkwood_trees::{
    Answer, Code, Field, Genesis, Leaf, LeafIndex, Read, Result, ServerId, TreeId,
};
use std::{ops::Range, path::Path};
use tempfile::{TempDir, tempdir};

async fn store_at(history: &History, commands: usize) -> (Store, TempDir) {
    let dir = tempdir().unwrap();
    let store = history.create(dir.path(), &quick_options(dir.path())).unwrap();
    history.run_to(&store, commands).await;
    (store, dir)
}

fn verify(dir: &Path) {
    Store::verify(dir, &|_, _| ()).unwrap();
}

/// A tree's groups alone would take 32 bytes a position, and a nullifier's 70.
fn assert_small(store: &Store) {
    let positions: u64 = store.chain().oldest.trees.iter().map(|tree| tree.size).sum();
    assert!(
        positions > 100_000 && store.stats().base_bytes < 25 * positions,
        "{positions} positions in {:?}",
        store.stats()
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn steps_layers_the_base_and_its_copy_leave_padding_out() {
    let history = History::padded(1, 0, 14, 800).await;
    let ((store, _dir), net, copy) =
        (store_at(&history, 14).await, Net::default(), tempdir().unwrap());
    assert_small(&store);
    let (oldest, tip) = (store.chain().oldest, store.tip());
    let in_window: u64 = tip.trees.iter().zip(&oldest.trees).map(|(a, b)| a.size - b.size).sum();
    assert!(
        store.stats().layer_bytes < 50 * in_window,
        "{in_window} positions in {:?}",
        store.stats()
    );
    for command in &history.commands {
        if let Command::Commit(proposal) = command {
            let base = store.header(proposal.base).unwrap();
            let added: u64 =
                proposal.trees.iter().zip(&base.trees).map(|(a, b)| a.size - b.size).sum();
            assert!((proposal.steps.len() as u64) < 100 + 8 * added);
        }
    }

    net.join(ServerId(1), &store);
    let options = quick_options(copy.path());
    copy_state(copy.path(), &options, net.peers_of(ServerId(2)), ServerId(1), |_| ())
        .await
        .unwrap();
    let copied = Store::open(copy.path(), options).unwrap();
    assert_small(&copied);
    history.check(&copied, 61).await;
    net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn zeroed_or_flipped_files_are_refused_and_then_repaired_by_a_peer_that_is_behind() {
    let history = History::padded(2, 0, 16, 12).await;
    for (name, zeroed) in [("0.short", true), ("1.short", true), ("1.short", false)] {
        let ((store, dir), (peer, _peer_dir)) =
            (store_at(&history, 8).await, store_at(&history, 7).await);
        let notes = |store: &Store| store.chain().oldest.trees[0].size;
        // Until the peer has some of the store's tiles only in a layer.
        while notes(&peer) + 64 >= notes(&store) {
            assert!(history.step(&store).await.unwrap() && history.step(&peer).await.unwrap());
            store.prune().await.unwrap();
        }
        let path = dir.path().join("base/part-1").join(name);
        let len = path.metadata().unwrap().len();
        if zeroed {
            Disk::default().open(&path).unwrap().write_at(&vec![0; len as usize], 0).unwrap();
        } else {
            (0..len).step_by(4).for_each(|offset| flip(&path, offset));
        }
        let refusals = history.refusals(&store, 1).await;
        assert!(!refusals.is_empty() && refusals.iter().all(|error| error.code == Code::Corrupt));

        let net = Net::default();
        net.join(ServerId(1), &store);
        net.join(ServerId(2), &peer);
        eventually("all is repaired", async || history.refusals(&store, 1).await.is_empty()).await;
        // Later folds must write to where the repaired records now are.
        history.run_to(&store, 16).await;
        eventually("all reads true", async || history.refusals(&store, 1).await.is_empty()).await;
        net.dissolve().await;
    }
}

/// A tile has two places, each with ages of its own. Whichever one a store comes to use, the other
/// must never pass for it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn marks_that_are_lost_and_later_come_back_bring_no_stale_record() {
    let history = History::padded(2, 0, 20, 12).await;
    for (name, is_zeroed, is_repaired) in
        [("1", true, true), ("1", false, true), ("0", true, true), ("1", true, false)]
    {
        let ((peer, _peer_dir), net, dir) =
            (store_at(&history, 10).await, Net::default(), tempdir().unwrap());
        let open = || Store::open(dir.path(), quick_options(dir.path())).unwrap();
        net.join(ServerId(1), &peer);
        copy_state(
            dir.path(),
            &quick_options(dir.path()),
            net.peers_of(ServerId(2)),
            ServerId(1),
            |_| (),
        )
        .await
        .unwrap();
        let paths =
            ["marks", "short"].map(|it| dir.path().join(format!("base/part-1/{name}.{it}")));
        let earlier = paths.each_ref().map(|path| std::fs::read(path).unwrap());
        let spoil = |byte: &u8| if is_zeroed { 0 } else { byte ^ 0x10 };
        std::fs::write(&paths[0], earlier[0].iter().map(spoil).collect::<Vec<_>>()).unwrap();

        let store = open();
        let refusals = history.refusals(&store, 1).await;
        assert!(!refusals.is_empty() && refusals.iter().all(|error| error.code == Code::Corrupt));
        if is_repaired {
            net.join(ServerId(2), &store);
            let is_whole = async || history.refusals(&store, 1).await.is_empty();
            eventually("all is repaired", is_whole).await;
        }
        net.dissolve().await;
        while history.step_with(&store, &history).await.unwrap() {}
        // A fold that needs a leaf which is not repaired stops, after it has written its records.
        let folded = store.prune().await;
        assert!(folded.is_ok() || !is_repaired, "{folded:?}");
        drop(store);

        for (path, bytes) in paths.iter().zip(&earlier) {
            let now = std::fs::read(path).unwrap_or_default();
            std::fs::write(path, [bytes, now.get(bytes.len()..).unwrap_or_default()].concat())
                .unwrap();
        }
        let refusals = history.refusals(&open(), 1).await;
        assert!(refusals.iter().all(|error| error.code == Code::Corrupt), "{refusals:?}");
    }
}

/// 200,000 notes, of which the first two in every 64 are not padding.
struct PaddedNotes(Seeded);

fn note(index: u64) -> Leaf {
    Leaf { key: if index % 64 < 2 { Field::from_noise(index) } else { Field::ZERO }, ..Leaf::EMPTY }
}

impl LeafSource for PaddedNotes {
    fn size(&self, tree: TreeId) -> u64 {
        if tree == TreeId::NOTES { 200_000 } else { self.0.size(tree) }
    }

    fn leaves(&self, tree: TreeId, indices: Range<u64>) -> Result<Vec<Leaf>> {
        if tree == TreeId::NOTES {
            Ok(indices.map(note).collect())
        } else {
            self.0.leaves(tree, indices)
        }
    }
}

#[tokio::test]
async fn the_loader_leaves_padding_out() {
    let (genesis, dir) = (Genesis::default(), tempdir().unwrap());
    let (source, options) =
        (PaddedNotes(Seeded::new(&genesis).unwrap()), quick_options(dir.path()));
    let load = |base: &Path| load(&options.disk, base, &genesis, &source, &|_| ());
    Store::create_with(dir.path(), &genesis, 3, &options, load).unwrap();
    verify(dir.path());
    let store = Store::open(dir.path(), options).unwrap();
    assert_small(&store);
    for index in (0..200_000).step_by(331) {
        let read = Read::Leaf { tree: TreeId::NOTES, index: LeafIndex(index) };
        let answer = store.snapshot(store.tip().number).unwrap().read(&[read]).await;
        assert_eq!(answer, [Ok(Answer::Leaf(Some(note(index))))]);
    }
}
