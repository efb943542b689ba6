//! Bits that flip in a server's memory, after its hashing and before its checksum, go no further.

use super::Site;
use super::checkers::{BARE, SECOND, SLOTS, TREE, in_short_requests, reader, second_block, slot};
use forkwood_store::peers::publication::{Content, Offer, SliceId};
use forkwood_store::peers::{Request, decode, encode};
use forkwood_store::{Command, NoPeers};
use forkwood_trees::{AttemptId, Field, Read, SharedKeys};
use futures::future::join_all;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

impl Site {
    /// Changes the byte at `place` in each such slice, and gives that a sound checksum. Counts them.
    fn spoil(
        &self,
        is_spoiled: fn(Content) -> bool,
        place: fn(&[u8]) -> Option<usize>,
    ) -> Arc<AtomicU32> {
        let count = Arc::new(AtomicU32::new(0));
        let counted = count.clone();
        let spoiled = move |slice: SliceId, sealed: &[u8]| {
            let mut bytes = sealed[..sealed.len() - 8].to_vec();
            // A relay's reply is spoiled too, which must not put the bits back.
            if let Some(place) = place(&bytes) {
                bytes[place] = 0x55;
                counted.fetch_add(1, Relaxed);
            }
            bytes.extend(xxh3_64_with_seed(&bytes, xxh3_64(&encode(&slice))).to_le_bytes());
            bytes.into()
        };
        *self.fleet.net.tap.lock() =
            Some(Arc::new(move |_, request, reply| match (decode(request), decode(&reply)) {
                (Ok(Request::Slice(slice)), _) if is_spoiled(slice.content) => {
                    spoiled(slice, &reply)
                }
                (Ok(Request::Offer(publication, content)), Ok(Offer::Whole(sealed)))
                    if is_spoiled(content) =>
                {
                    let slice = SliceId { publication, content, number: 0 };
                    encode(&Offer::Whole(spoiled(slice, &sealed)))
                }
                _ => reply,
            }));
        count
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_flip_in_the_old_leaves_reaches_no_answer() {
    let site = Site::sound(120).await;
    let value =
        |bytes: &[u8]| Some(bytes.windows(32).position(|it| it == Field::from(7).as_bytes())? + 31);
    let spoiled = site.spoil(|content| content == Content::OldLeaves, value);
    let (builder, store) = (site.publish_second().await, &site.stores[&BARE]);
    let expected = site.expected(&second_block()).await;
    assert_eq!(reader(store, 1).run(&second_block()).await, expected);
    let keys = SharedKeys::Listed((0..SLOTS).step_by(8).map(slot).collect());
    let list = [Read::SharedValues { tree: TREE, keys }.into()];
    assert!(reader(store, 2).run(&list).await == site.expected(&list).await);
    assert!(spoiled.load(Relaxed) > 0);
    drop(builder);
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_flip_in_a_sibling_reaches_no_path() {
    let site = Site::sound(121).await;
    // Among the siblings of the groups, which the block leaves as they are.
    let sibling = |bytes: &[u8]| Some(bytes.len() - bytes.len() / 9 / 32 * 32 - 1);
    let spoiled = site.spoil(|content| content == Content::Opening, sibling);
    let builder = site.publish_second().await;
    let expected = site.expected(&in_short_requests().concat()).await;
    let validate = async |name| {
        let (mut fork, mut answers) = (reader(&site.stores[&BARE], name), Vec::new());
        for request in in_short_requests() {
            answers.extend(fork.run(&request).await);
        }
        assert!(answers == expected);
    };
    join_all((0..4).map(validate)).await;
    assert!(spoiled.load(Relaxed) > 0);
    drop(builder);
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_flip_in_a_new_node_reaches_no_layer() {
    let site = Site::sound(122).await;
    let spoiled =
        site.spoil(|content| content == Content::Layer, |bytes| bytes.len().checked_sub(1));
    let mut builder = site.publish_second().await;
    let commit = Command::Commit(builder.propose(AttemptId(2), vec![]).await.unwrap());
    let reference = &site.history.reference;
    for store in [reference, &site.stores[&BARE]] {
        store.apply(vec![2], &commit, &NoPeers).await.unwrap().unwrap();
        assert!(store.layer_bytes(SECOND) == reference.layer_bytes(SECOND));
    }
    assert!(spoiled.load(Relaxed) > 0);
    drop(builder);
    site.stop_unverified().await;
}
