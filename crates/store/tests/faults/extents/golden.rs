//! What the servers send of a fixed published block, which is packed by hand.

use super::Site;
use super::checkers::{TREE, second_block, slot};
use super::publishing::fork_as;
use crate::net::eventually;
use bytes::Bytes;
use forkwood_golden::Golden;
use forkwood_store::peers::publication::{Announcement, Content, Offer, SliceId};
use forkwood_store::peers::{Request, decode, encode};
use forkwood_trees::{Field, Item, Read, TreeId, Write};
use parking_lot::Mutex;
use std::sync::Arc;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// An old slot, and a new leaf of each kind.
fn writes(nth: u64) -> Write {
    let new = [Field::from_noise(900 + nth)];
    let slots = [slot(50 * nth), new[0]].map(|key| Item { key, value: 9.into() });
    Write::default().with(TreeId::NOTES, new).with(TreeId::NULLIFIERS, new).with(TREE, slots)
}

fn note(golden: &mut Golden, name: &str, bytes: &[u8]) {
    golden.bytes(
        &format!("{name}, {} bytes with the XXH3", bytes.len()),
        &xxh3_64(bytes).to_be_bytes(),
    );
}

impl Site {
    /// Without their checksums, which depend on the random id.
    async fn slices(&self, announced: &Announcement, content: Content) -> Vec<Bytes> {
        let ask = async |request: Request| {
            for store in self.stores.values() {
                if let Ok(reply) = store.answer(encode(&request)).await {
                    return Some(reply);
                }
            }
            None
        };
        let id = |number| SliceId { publication: announced.id, content, number };
        let offer = ask(Request::Offer(announced.id, content)).await;
        let (mut sealed, count) = match offer.map(|it| decode(&it).unwrap()) {
            _ if content.is_in_shares() => (Vec::new(), announced.shares),
            Some(Offer::Whole(bytes)) => (vec![bytes], 0),
            Some(Offer::Sliced(count)) => (Vec::new(), count),
            None => (Vec::new(), 0),
        };
        for number in 0..count {
            sealed.push(ask(Request::Slice(id(number))).await.unwrap());
        }
        let open = |(number, sealed): (u32, &Bytes)| {
            let (bytes, sum) = sealed.split_last_chunk().unwrap();
            assert_eq!(*sum, xxh3_64_with_seed(bytes, xxh3_64(&encode(&id(number)))).to_le_bytes());
            sealed.slice_ref(bytes)
        };
        (0..).zip(&sealed).map(open).collect()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_published_block_and_its_extension() {
    let (site, mut golden) = (Site::sound(110).await, Golden::default());
    let answered = Arc::new(Mutex::new(Vec::new()));
    let log = answered.clone();
    *site.fleet.net.tap.lock() = Some(Arc::new(move |_, request, reply| {
        log.lock().extend(decode::<Request>(request).map(|request| (request, reply.clone())));
        reply
    }));
    let contents = Vec::from_iter((0..).map_while(|variant| decode::<Content>(&[variant]).ok()));
    let (mut builder, mut seen) = (fork_as(&site.stores[&1], "builder"), Vec::new());
    // A small block has no shares.
    builder.run(&second_block()).await;
    for nth in 1..=2 {
        answered.lock().clear();
        builder.run(&[writes(nth).into(), Read::Roots.into()]).await;
        builder.publish().await.unwrap();
        let announced = || {
            answered.lock().iter().find_map(|(request, _)| match request {
                Request::Announce(it) if it.extends.is_some() == (nth > 1) => Some(it.clone()),
                _ => None,
            })
        };
        eventually("it is announced", async || announced().is_some()).await;
        let announced = announced().unwrap();
        let check = |share| {
            answered.lock().iter().find_map(|(request, reply)| match request {
                Request::Check(id, claim)
                    if (id.publication, id.number) == (announced.id, share) =>
                {
                    Some([claim.clone(), reply.clone()])
                }
                _ => None,
            })
        };
        for share in 0..announced.shares {
            eventually("the share is checked", async || check(share).is_some()).await;
            let [claim, reply] = check(share).unwrap();
            note(&mut golden, &format!("{nth}: claim {share}"), &claim);
            golden.bytes(&format!("{nth}: reply to claim {share}"), &reply);
        }
        golden.bytes(
            &format!("{nth}: sketch and digests"),
            &encode(&(&announced.sketch, &announced.digests)),
        );
        for &content in &contents {
            let slices = site.slices(&announced, content).await;
            note(&mut golden, &format!("{nth}: {content:?}"), &slices.concat());
            seen.extend(slices.first().map(|_| content));
        }
    }
    let lacking = Vec::from_iter(contents.iter().filter(|it| !seen.contains(it)));
    assert!(lacking.is_empty(), "{lacking:?} have no golden bytes; have this test fetch them");
    golden.check("golden/publication.txt");
    site.stop_unverified().await;
}
