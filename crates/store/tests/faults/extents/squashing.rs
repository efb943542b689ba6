//! A squash has one layer, whichever server makes it and wherever its sub-blocks were hashed.

use super::Site;
use super::checkers::{BARE, ORIGIN, SECOND, reader, second_block, set};
use super::publishing::fork_as;
use crate::net::eventually;
use forkwood_store::{NoPeers, Owner, Share};
use forkwood_trees::AttemptId;

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_server_that_has_only_fetched_a_sub_block_leaves_out_the_slots_that_are_set_back() {
    let site = Site::sound(123).await;
    let (origin, store) = (&site.stores[&ORIGIN], &site.stores[&BARE]);
    let (owner, share) = (|| Owner::Builder("builder".into()), Share::default());
    let mut builder = fork_as(origin, "builder");
    builder.run(&second_block()).await;
    builder.publish().await.unwrap();
    eventually("it has the layer", async || site.has_staged(BARE)).await;
    // Once a validator has run its steps on proved leaves, that layer counts as the sub-block's proof.
    let mut validator = reader(store, 1);
    validator.run(&second_block()).await;
    builder.seal().await.unwrap();
    // The first block gave every slot the value 7.
    builder.run_one(set((0..800).step_by(16), 7)).await.unwrap();
    let last = builder.seal().await.unwrap().id;
    origin.proposal_for(last, owner(), &share).await.unwrap().publish(&share).await.unwrap();

    let copy = store.proposal_for(last, owner(), &share).await.unwrap();
    let squash = copy.squash_command(AttemptId(2), vec![]).await.unwrap();
    let reference = &site.history.reference;
    for store in [reference, origin, store] {
        store.apply(vec![2], &squash, &NoPeers).await.unwrap().unwrap();
        assert!(store.layer_bytes(SECOND) == reference.layer_bytes(SECOND));
    }
    drop((builder, validator, copy));
    site.stop_unverified().await;
}
