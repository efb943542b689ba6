//! Times a wallet's calls at the tip of a cluster that has notes, and checks every answer.
//!
//! `cargo run --release --example wallet_calls -- client.toml`

use forkwood_client::{Client, ClientConfig};
use forkwood_trees::{
    Answer, Field, HeaderKey, Height, LeafIndex, Read, TreeHasher, TreeId, Witness, seed::mix,
};
use std::{error::Error, time::Instant};

/// The last result of five, and the median of their times in milliseconds.
async fn timed<T>(call: impl AsyncFn() -> T) -> (T, f64) {
    let (mut times, mut last) = (Vec::new(), None);
    for _ in 0..5 {
        let began = Instant::now();
        let result = call().await;
        times.push(began.elapsed());
        last = Some(result);
    }
    times.sort();
    (last.expect("it has run"), times[2].as_secs_f64() * 1e3)
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let config = std::env::args().nth(1).ok_or("usage: wallet_calls CLIENT.TOML")?;
    let client = Client::connect(&ClientConfig::load(std::path::Path::new(&config))?).await?;
    let view = client.fork(None).await?;
    let tip = view.base().clone();
    for tree in [TreeId::NOTES, TreeId::NULLIFIERS] {
        let (spec, state) = (client.genesis().tree(tree)?, tip.trees[tree.at()]);
        let hasher = TreeHasher::new(spec);
        for count in [1, 10, 1000, 30_000] {
            let leaf =
                |nth| Read::Leaf { tree, index: LeafIndex(mix(count, nth) % state.size.max(1)) };
            let mut keys = Vec::new();
            for answer in client.read(tip.number, (0..count).map(leaf).collect()).await {
                if let Answer::Leaf(Some(leaf)) = answer? {
                    keys.extend((!leaf.is_empty()).then_some(leaf.key));
                }
            }
            let (entries, get_ms) = timed(async || view.get(tree, keys.clone(), true).await).await;
            let singles = Vec::from_iter(entries?.into_iter().map(Witness::from));
            let holds =
                |(it, key): (&Witness, &Field)| it.proves_membership(&hasher, state.root, *key);
            let ((), check_ms) =
                timed(async || assert!(singles.iter().zip(&keys).all(holds))).await;
            let siblings = keys.len() * usize::from(spec.height);
            let name = &spec.name;
            println!(
                "{count} {name}, single: {siblings} siblings, {get_ms:.2} ms, checked in {check_ms:.2} ms"
            );

            let (proof, get_ms) = timed(async || view.multiproof(tree, keys.clone()).await).await;
            let proof = proof?;
            let (proved, check_ms) = timed(async || proof.verify(&hasher, state.root)).await;
            assert!(proved.is_some_and(|it| keys.iter().all(|key| it.proves_membership(*key))));
            let siblings = proof.siblings.len();
            println!(
                "{count} {name}, as one: {siblings} siblings, {get_ms:.2} ms, checked in {check_ms:.2} ms"
            );
        }
    }
    for height in [tip.height, Height(tip.height.0 / 2), Height(0)] {
        let (header, by_height_ms) = timed(async || client.canonical_at(height).await).await;
        let key = HeaderKey::Root(TreeId::NOTES, header?.trees[TreeId::NOTES.at()].root);
        let (found, by_root_ms) = timed(async || client.find_header(&key).await).await;
        assert!(found.is_ok_and(|it| it.has(&key) && it.height >= height));
        println!(
            "header {height}: {by_root_ms:.2} ms by its root, {by_height_ms:.2} ms by its height"
        );
    }
    Ok(())
}
