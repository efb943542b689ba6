//! What a published block of a whole base waits for, and what it does not.

use crate::net::{Net, eventually};
use crate::proofs::{new_store, written};
use forkwood_store::peers::publication::Offer;
use forkwood_store::peers::{Lane, Request, decode, encode};
use forkwood_store::{Command, NoPeers, Share, Store};
use forkwood_trees::{AttemptId, Field, ServerId, TreeId, Write};
use futures::FutureExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::{sync::watch, time::timeout};

fn notes(count: u64) -> Write {
    Write::default().with(TreeId::NOTES, (0..count).map(Field::from_noise))
}

fn seconded(origin: &Store) -> u64 {
    let mut times = origin.publication_times().into_iter();
    times.find(|(name, _)| name == "published.origin.seconded.count").map_or(0, |it| it.1)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_an_equal_layer_of_another_server_spares_the_origin_its_second_hashing() {
    let ((origin, _dir), (other, _other_dir), net) = (new_store(), new_store(), Net::default());
    net.join(ServerId(1), &origin);
    net.join(ServerId(2), &other);
    let (differs, answers) = (Arc::new(AtomicBool::new(true)), Arc::new(AtomicU64::new(0)));
    let (flip, count) = (differs.clone(), answers.clone());
    *net.tap.lock() = Some(Arc::new(move |_, request, reply| match decode(request) {
        Ok(Request::OwnLayer(_)) => {
            count.fetch_add(1, Relaxed);
            encode(&(decode::<u128>(&reply).unwrap() ^ u128::from(flip.load(Relaxed))))
        }
        _ => reply,
    }));
    let commit = async |is_answered: bool| {
        let (mut builder, before) = (written(&origin, notes(20)).await, answers.load(Relaxed));
        builder.publish().await.unwrap();
        eventually("it is answered", async || !is_answered || answers.load(Relaxed) > before).await;
        let candidate = builder.propose(AttemptId(rand::random()), vec![]).await.unwrap();
        let command = Command::Commit(candidate);
        for store in [&origin, &other] {
            store.apply(vec![1], &command, &NoPeers).await.unwrap().unwrap();
        }
    };
    commit(true).await;
    assert_eq!(seconded(&origin), 0);

    // The commit may overtake an answer that has been given.
    differs.store(false, Relaxed);
    eventually("a layer is seconded", async || commit(true).map(|()| seconded(&origin) == 1).await)
        .await;

    *net.hook.lock() = Some(Arc::new(|_, _| std::future::pending().boxed()));
    commit(false).await;
    assert_eq!(seconded(&origin), 1);
    net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_slices_of_the_steps_are_asked_for_beside_their_offer() {
    let ((origin, _dir), (other, _other_dir), net) = (new_store(), new_store(), Net::default());
    net.join(ServerId(1), &origin);
    net.join(ServerId(2), &other);
    let (asked, is_open) = (Arc::new(AtomicU64::new(0)), watch::Sender::new(false));
    let (count, gate) = (asked.clone(), is_open.subscribe());
    *net.hook.lock() = Some(Arc::new(move |peer, lane| {
        let (is_held, mut gate) = (peer == ServerId(1) && lane == Lane::Bulk, gate.clone());
        count.fetch_add(is_held.into(), Relaxed);
        async move { gate.wait_for(|is_open| *is_open || !is_held).map(|_| Ok(())).await }.boxed()
    }));
    let counts = Arc::new(parking_lot::Mutex::new(Vec::new()));
    let offered = counts.clone();
    *net.tap.lock() = Some(Arc::new(move |_, request, reply| {
        if let (Ok(Request::Offer(..)), Ok(Offer::Sliced(count))) =
            (decode(request), decode(&reply))
        {
            offered.lock().push(count);
        }
        reply
    }));
    let mut builder = written(&origin, notes(34_000)).await;
    builder.publish().await.unwrap();
    eventually("the offer and four slices are asked for", async || asked.load(Relaxed) >= 5).await;
    is_open.send_replace(true);
    eventually("it has been run", async || other.stats().previews == 1).await;
    assert_eq!(*counts.lock(), [4]);
    net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_proposal_is_published_beside_a_frozen_server_when_no_other_seconds_it() {
    let (stores, net) = ([(); 3].map(|()| new_store()), Net::default());
    (1..).zip(&stores).for_each(|(id, (store, _))| net.join(ServerId(id), store));
    *net.hook.lock() = Some(Arc::new(|peer, _| match peer {
        ServerId(3) => std::future::pending().boxed(),
        _ => async { Ok(()) }.boxed(),
    }));
    *net.tap.lock() = Some(Arc::new(|_, request, reply| match decode(request) {
        Ok(Request::OwnLayer(_)) => encode(&0_u128),
        _ => reply,
    }));
    let origin = &stores[0].0;
    let mut builder = written(origin, notes(20)).await;
    let proposal = origin.proposal(builder.seal().await.unwrap().id).await.unwrap();
    let share = Share::default();
    let published = timeout(Duration::from_secs(60), proposal.publish(&share)).await;
    published.expect("it waits for the frozen server").unwrap();
    net.dissolve().await;
}
