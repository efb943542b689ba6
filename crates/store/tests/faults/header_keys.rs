//! Headers are found by their keys after they have left memory, and with an index of 0.3.0.

use crate::history::{History, quick_options};
use crate::past_blocks::canonical;
use forkwood_store::{Store, record};
use forkwood_trees::{BlockNumber, Field};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_key_finds_the_newest_canonical_block_with_it_however_old() {
    let mut history = History::new(72, 300, 30, 4, Field::from_noise).await;
    // These have the same notes, over several files of the index.
    for first in 1_000_000..1_000_030 {
        history.push_block(first..first + 1).await;
    }
    for note in 1..12 {
        history.push_items(forkwood_trees::TreeId::NOTES, vec![Field::from(note).into()]).await;
    }
    let reference = &history.reference;
    let header = |block| reference.header(block).unwrap();
    let blocks = Vec::from_iter(canonical(reference).into_iter().map(header));
    let check = |store: &Store| {
        let all = (0..reference.chain().next_number.0).map(BlockNumber).map(header);
        for key in all.flat_map(|header| Vec::from_iter(header.keys())) {
            let newest = blocks.iter().filter(|it| it.has(&key)).max_by_key(|it| it.height);
            assert_eq!(store.find_header(&key).unwrap().as_ref(), newest, "{key:?}");
        }
    };
    let dir = tempfile::tempdir().unwrap();
    let store = history.create(dir.path(), &quick_options(dir.path())).unwrap();
    while history.step(&store).await.unwrap() {
        store.prune().await.unwrap();
    }
    check(&store);
    drop(store);

    let checkpoint = dir.path().join("chain-index/checkpoint");
    let mut old = std::fs::read(&checkpoint).unwrap();
    old[8] = 2;
    record::seal(&mut old, 0);
    std::fs::write(&checkpoint, old).unwrap();
    Store::verify(dir.path(), &|_, _| ()).unwrap();
    let store = Store::open(dir.path(), quick_options(dir.path())).unwrap();
    check(&store);
    store.prune().await.unwrap();
    check(&store);
    assert_eq!(std::fs::read(&checkpoint).unwrap()[8], 3);
}
