use super::*;
use crate::testing::TestChain;
use crate::trail::Audience;
use crate::view::View;
use forkwood_state::options::Options;
use forkwood_trees::{TreeId, Write};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::sync::atomic::Ordering::Relaxed;

fn apart(view: &View, name: u64) -> View {
    let mut view = view.clone();
    view.cursors.iter_mut().for_each(|cursor| cursor.audience = Audience::of(name));
    view
}

async fn write(view: &mut View, tree: TreeId, items: &[Item]) {
    view.write(&Write::default().with(tree, items.iter().copied()).into()).await.unwrap();
    view.roots().await.unwrap();
}

/// Has a scout take `items` as their keys come in these `replies`, and counts the hashes after the
/// last.
async fn scout(view: &mut View, tree: TreeId, items: &[Item], replies: &[&[Field]]) -> u64 {
    let mut scout = Scout::new(view.cursors[tree.at()].clone(), items);
    for keys in replies {
        scout.guess(&view.block, 3);
        let done = try_join_all(std::mem::take(&mut scout.guesses)).await.unwrap();
        scout.guesses.extend(done.into_iter().map(|guess| async { Ok(guess) }.boxed()));
        scout.look_up(&view.block, keys).await.unwrap();
    }
    view.block.forest.trail_hashes.store(0, Relaxed);
    assert!(!scout.lacks_any());
    scout.append(&view.block).await.unwrap();
    scout.hash(&view.block, 3).await.unwrap();
    let hashes = view.block.forest.trail_hashes.load(Relaxed);
    let ahead = scout.into_cursor();
    view.cursors[tree.at()].note_scout(&ahead);
    write(view, tree, items).await;
    assert_eq!(view.block.forest.trail_hashes.load(Relaxed), hashes, "the fork hashed again");
    hashes
}

#[tokio::test]
async fn only_the_last_reply_and_the_new_leaves_are_hashed_after_it() {
    let (chain, tree) = (TestChain::seeded(200_000, Options::default()), TreeId::NULLIFIERS);
    let items = |from| Vec::from_iter((from..from + 60).map(Field::from_noise).map(Item::from));
    let (mut view, mut plain) = (apart(&chain.start, 0), apart(&chain.start, 1));
    write(&mut view, tree, &items(1 << 40)).await;
    write(&mut plain, tree, &items(1 << 40)).await;

    let items = items(1 << 41);
    chain.start.block.forest.trail_hashes.store(0, Relaxed);
    write(&mut plain, tree, &items).await;
    let all = chain.start.block.forest.trail_hashes.load(Relaxed);
    // Each holder has a range of leaves.
    let mut keys = Vec::from_iter(items.iter().map(|item| item.key));
    let lows = view.block.low_leaves(tree, &keys).await.unwrap();
    let mut by_leaf = Vec::from_iter(lows.iter().map(|low| low.0).zip(keys));
    by_leaf.sort_unstable();
    keys = by_leaf.into_iter().map(|it| it.1).collect();
    let last = scout(&mut view, tree, &items, &Vec::from_iter(keys.chunks(10))).await;
    assert!(5 * last < 2 * all, "{last} of {all}");
    assert_eq!(view.roots().await, plain.roots().await);
}

/// In so small a state many keys share a low leaf, and a slot often goes back to an earlier value.
#[tokio::test]
async fn wrong_guesses_change_no_root_after_a_write_or_within_it() {
    let chain = TestChain::seeded(600, Options::default());
    for seed in 0..40 {
        let mut random = StdRng::seed_from_u64(seed);
        let tree = [TreeId::NULLIFIERS, TreeId::PUBLIC_DATA][seed as usize % 2];
        let (mut view, mut plain) =
            (apart(&chain.start, 2 * seed), apart(&chain.start, 2 * seed + 1));
        for round in 0..4 {
            let items = Vec::from_iter((0..40).map(|at| match tree {
                TreeId::NULLIFIERS => Field::from_noise((1 << 40) + 40 * round + at).into(),
                _ => Item {
                    key: Field::from_noise((1 << 40) + random.random_range(0..12 + 4 * round)),
                    value: random.random_range(1..3_u64).into(),
                },
            }));
            let (mut within, mut plain_within) = (view.clone(), plain.clone());
            if round == 0 {
                write(&mut view, tree, &items).await;
            } else {
                let mut keys = Vec::from_iter(items.iter().map(|item| item.key));
                keys.shuffle(&mut random);
                scout(&mut view, tree, &items, &Vec::from_iter(keys.chunks(6))).await;
            }
            let cut = random.random_range(1..items.len());
            write(&mut within, tree, &items[..cut]).await;
            write(&mut plain_within, tree, &items[..cut]).await;
            write(&mut plain, tree, &items).await;
            assert_eq!(within.roots().await, plain_within.roots().await, "{seed}");
            assert_eq!(view.roots().await, plain.roots().await, "{seed}");
        }
        let roots = view.roots().await.unwrap();
        assert!(view.prove(&roots).await.is_ok(), "{seed}");
    }
}

#[tokio::test]
async fn a_guess_does_not_stand_for_a_later_change_that_gives_the_same_leaf() {
    let (chain, tree) = (TestChain::seeded(600, Options::default()), TreeId::PUBLIC_DATA);
    let item = |slot: u64, value: u64| Item { key: Field::from_noise(slot), value: value.into() };
    let (mut view, mut plain) = (apart(&chain.start, 0), apart(&chain.start, 1));
    let first = Vec::from_iter((0..4).map(|slot| item(slot, 1)));
    write(&mut view, tree, &first).await;
    write(&mut plain, tree, &first).await;
    let (before, mut within) = (view.cursors[tree.at()].clone(), view.clone());

    let items = [item(0, 2), item(0, 3), item(0, 2)];
    let mut scout = Scout::new(before.clone(), &items);
    let first_change = scout.expected(&view.block)[0].1;
    scout.start_guess(&view.block, vec![first_change]);
    scout.append(&view.block).await.unwrap();
    scout.hash(&view.block, 0).await.unwrap();
    write(&mut within, tree, &items[..2]).await;
    write(&mut plain, tree, &items[..2]).await;
    assert_eq!(within.roots().await, plain.roots().await);
}
