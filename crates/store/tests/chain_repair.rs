//! A peer's records mend the `chain` file only where it is damaged.

use forkwood_store::{ChainCheck, Command, NoPeers, Options, Store};
use std::os::unix::fs::FileExt;

#[tokio::test(flavor = "multi_thread")]
async fn records_of_other_lengths_replace_no_sound_one() {
    let dir = tempfile::tempdir().unwrap();
    let store_with = async |name: &str, first_stamp: &[u8]| {
        let dir = dir.path().join(name);
        Store::create(&dir, &<_>::default(), 4, &Options::default(), &|_| ()).unwrap();
        let store = Store::open(&dir, Options::default()).unwrap();
        for stamp in [first_stamp.to_vec()].into_iter().chain((0..20).map(|n| vec![n; 8])) {
            store.apply(stamp, &Command::Nothing, &NoPeers).await.unwrap().unwrap();
        }
        store.sync().await.unwrap();
        store
    };
    let own = store_with("own", b"as an earlier release saved it").await;
    let peer = store_with("peer", b"short").await;
    let path = dir.path().join("own/chain");
    let at = std::fs::read(&path).unwrap().windows(7).position(|it| it == b"earlier").unwrap();
    let file = std::fs::File::options().write(true).open(&path).unwrap();
    file.write_all_at(b"?", at as u64).unwrap();

    let before = std::fs::read(&path).unwrap();
    let Ok(ChainCheck::Damaged { resume }) = own.check_chain_file(0) else { panic!("no damage") };
    own.repair_chain_file(resume, &peer.chain_records(resume).unwrap()).unwrap_err();
    assert!(std::fs::read(&path).unwrap() == before);
}
