//! The store against a naive model that shares nothing with it but the hash function.
//!
//! Every test is seeded. `FORKWOOD_TEST_SEEDS=100..200` runs other seeds than the usual ones. A
//! genesis that is drawn from a seed of 1,000,000 or more has another hash than Poseidon2.

mod draw;
#[path = "../fleet/mod.rs"]
mod fleet;
mod matching;
mod naive;
#[path = "../net/mod.rs"]
mod net;
#[path = "../shapes/mod.rs"]
mod shapes;
mod world;

mod equal_roots;
mod extents;
mod large_batches;
mod limits;
mod lost_proposals;
mod many_moments;
mod proposal_rules;
mod proposals;
mod publishing;
mod random_histories;
mod replicas;
mod republishing;
mod shared_keys;
mod shared_work;
mod squash;
mod witnesses;

use std::ops::Range;

/// The usual seeds, and then as many more, or at most six, for the hashes that take any bytes.
fn seeds_of_every_hash(usual: Range<u64>) -> impl Iterator<Item = u64> {
    let wide = seeds(usual.clone()).take(6).map(|seed| draw::FIRST_WIDE_SEED + seed);
    seeds(usual).chain(wide.inspect(|seed| println!("as seed {seed}")))
}

fn seeds(usual: Range<u64>) -> impl Iterator<Item = u64> {
    let chosen = std::env::var("FORKWOOD_TEST_SEEDS").ok().map(|text| {
        let (start, end) = text.split_once("..").expect("seeds are given as START..END");
        start.parse().unwrap()..end.parse().unwrap()
    });
    chosen.unwrap_or(usual).inspect(|seed| println!("seed {seed}"))
}
