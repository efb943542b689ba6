//! The base is whole here, and a yield stands for the round.

use super::*;
use crate::testing::TestChain;
use forkwood_state::keys::Search;
use forkwood_state::options::Options;
use forkwood_trees::{Code, Field, LeafIndex};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::sync::atomic::Ordering::Relaxed;

const TREES: [TreeId; 3] = [TreeId::NOTES, TreeId::NULLIFIERS, TreeId::PUBLIC_DATA];

fn write(number: u64, items: u64) -> Write {
    let keys = || (0..items).map(|n| Field::from_noise((1 << 40) + (number << 20) + n));
    let write = Write::default().with(TreeId::NOTES, keys()).with(TreeId::NULLIFIERS, keys());
    write.with(TreeId::PUBLIC_DATA, keys().map(|key| Item { key, value: key }))
}

fn path(tree: TreeId) -> Op {
    Read::Path { tree, index: LeafIndex(7) }.into()
}

/// A block whose trees all end past the last stripe of the base.
async fn block_past_the_base() -> (TestChain, View) {
    let chain = TestChain::seeded(100_000, Options::default());
    let mut written = chain.start.clone();
    written.write(&write(0, 4200).into()).await.unwrap();
    let block = chain.commit(&chain.start, written).await;
    (chain, block)
}

/// A fork that has made three writes, and hashed none.
async fn fork_of(block: &View, owner: Owner) -> State {
    let mut state = State::new(block.clone(), None, Arc::default());
    state.set_owner(owner).unwrap();
    let writes = [1, 2, 3].map(|number| Op::from(write(number, 50)));
    state.run(&writes, &mut Vec::new()).await.unwrap();
    state
}

async fn builder(block: &View, name: &str) -> State {
    fork_of(block, Owner::Builder(name.into())).await
}

async fn wake_for_ever() {
    loop {
        tokio::task::yield_now().await;
    }
}

fn queries(write: &Write) -> Vec<Query> {
    let keys = write.trees.iter().flat_map(|(tree, items)| items.iter().map(|it| (*tree, it.key)));
    keys.map(|(tree, key)| Query { with_path: true, ..Query::key(tree, Search::Low, key) })
        .collect()
}

#[derive(Debug)]
struct Ran {
    answers: Vec<Result<Answer>>,
    in_round: u64,
    in_series: u64,
}

async fn run(state: &mut State, ops: &[Op], idle_cores: fn() -> usize) -> Ran {
    run_with(state, ops, idle_cores, &[]).await
}

/// The round brings the low leaves of `keys`, a few at a time, and ends when the work has.
async fn run_with(state: &mut State, ops: &[Op], idle_cores: fn() -> usize, keys: &[Query]) -> Ran {
    let forest = state.view.block.forest.clone();
    let hashes = || forest.trail_hashes.swap(0, Relaxed);
    let (mut meanwhile, mut answers) = (Meanwhile::of(state, ops, idle_cores), Vec::new());
    hashes();
    if let Some(meanwhile) = &mut meanwhile {
        let arrivals = Arrivals::default();
        if keys.is_empty() {
            meanwhile.during(tokio::task::yield_now(), &arrivals).await;
        } else {
            let round = async {
                for reply in keys.chunks(9) {
                    tokio::task::yield_now().await;
                    reply.iter().for_each(|query| arrivals.note(query));
                }
            };
            let endless = async { join(round, wake_for_ever()).await };
            tokio::select! {
                biased;
                _ = endless => {}
                () = meanwhile.work(&arrivals) => {}
            }
        }
        meanwhile.hand_back(state);
        join_all(state.behind.iter().map(|behind| behind.until_hashed(2))).await;
    }
    let in_round = hashes();
    state.run(ops, &mut answers).await.unwrap();
    meanwhile.inspect(|it| it.charge_if_refused(state, &answers));
    Ran { answers, in_round, in_series: hashes() }
}

#[tokio::test]
async fn only_the_paths_of_a_request_s_own_low_leaves_are_hashed_after_its_round() {
    let (_chain, block) = block_past_the_base().await;
    for tree in TREES {
        let ops = [Op::Checkpoint, write(4, 50).into(), path(tree)];
        let reader = Owner::Reader(format!("{tree:?}"));
        let plain = run(&mut fork_of(&block, reader).await, &ops, || 3).await;
        assert_eq!(plain.in_round, 0);

        let mut hashed_before = fork_of(&block, Owner::Reader("before".into())).await;
        run(&mut hashed_before, &[path(tree)], || 3).await;
        let own = run(&mut hashed_before, &ops, || 3).await.in_series;

        let mut state = builder(&block, "builder").await;
        let ran = run(&mut state, &ops, || 3).await;
        assert_eq!(ran.answers, plain.answers);
        let all = ran.in_round + ran.in_series;
        if tree == TreeId::NOTES {
            assert_eq!((ran.in_series, all), (0, plain.in_series));
        } else {
            assert!(ran.in_series == own && 2 * own < plain.in_series, "{own}, {ran:?}");
            assert!(all < plain.in_series * 5 / 4, "{all} for {}", plain.in_series);
        }
        // A followed segment would keep every point.
        assert!(!state.view.cursors.iter().any(Cursor::is_shared));
        assert_eq!(state.bytes(), hashed_before.bytes());
    }
}

#[tokio::test]
async fn a_busy_server_does_in_the_round_only_what_it_would_do_after_it() {
    let (_chain, block) = block_past_the_base().await;
    let roots = Op::from(Read::Roots);
    for (ops, is_all_early) in
        [(vec![roots.clone()], true), (vec![write(4, 50).into(), roots], false)]
    {
        let plain = run(&mut fork_of(&block, Owner::anyone()).await, &ops, || 0).await;
        let ran = run(&mut builder(&block, &ops.len().to_string()).await, &ops, || 0).await;
        assert_eq!(ran.answers, plain.answers);
        assert_eq!(ran.in_round + ran.in_series, plain.in_series);
        assert!(ran.in_round > 0 && (ran.in_series == 0) == is_all_early, "{ran:?}");
    }
}

#[tokio::test]
async fn nothing_is_done_early_on_a_shared_trail_or_for_a_moment_that_may_not_come() {
    let (_chain, block) = block_past_the_base().await;
    let (next, read) = (Op::from(write(4, 50)), path(TreeId::NULLIFIERS));
    let mut state = builder(&block, "builder").await;
    let reverting = [Op::Revert, next.clone(), read.clone()];
    let many_moments = [next.clone(), read.clone(), write(5, 50).into(), read.clone()];
    assert!(Meanwhile::of(&mut state, &reverting, || 3).is_none());
    assert!(Meanwhile::of(&mut state, &many_moments, || 3).is_none());
    let _follower = builder(&block, "builder").await;
    assert!(Meanwhile::of(&mut state, &[next, read], || 3).is_none());
}

#[tokio::test]
async fn a_refused_write_leaves_nothing_of_its_notes_but_their_charge() {
    let (_chain, block) = block_past_the_base().await;
    let no_such_tree = write(4, 1000).with(TreeId(99), [Field::from(1)]);
    let duplicate = write(4, 1000).with(TreeId::NULLIFIERS, [Field::from_noise((1 << 40) + 1)]);
    for (refused, code) in [(no_such_tree, Code::InvalidArgument), (duplicate, Code::DuplicateKey)]
    {
        let mut state = builder(&block, "builder").await;
        let mut plain = fork_of(&block, Owner::Reader(format!("{code}"))).await;
        let (ops, bytes) =
            ([refused.into(), path(TreeId::NOTES), Read::Sizes.into()], state.bytes());
        let ran = run(&mut state, &ops, || 3).await;
        assert_eq!(ran.answers[0].as_ref().unwrap_err().code, code);
        assert_eq!(ran.answers, run(&mut plain, &ops, || 3).await.answers);
        assert!(state.bytes() > bytes + 1000 * 100, "{bytes}, then {}", state.bytes());

        let ops = [write(4, 50).into(), path(TreeId::NOTES)];
        let ran = run(&mut state, &ops, || 3).await;
        assert_eq!(ran.answers, run(&mut plain, &ops, || 3).await.answers);
        assert_eq!(state.view.roots().await, plain.view.roots().await);
    }
}

#[tokio::test]
async fn a_write_whose_replies_come_in_turn_is_taken_and_hashed_within_its_round() {
    let (_chain, block) = block_past_the_base().await;
    let mut state = builder(&block, "builder").await;
    let mut plain = fork_of(&block, Owner::Reader("reader".into())).await;
    for (number, read) in
        (4..).zip([path(TREES[1]), Read::Sizes.into(), path(TREES[2]), Read::Roots.into()])
    {
        let ops = [Op::Checkpoint, write(number, 50).into(), Op::Keep, read];
        let ran = run_with(&mut state, &ops, || 3, &queries(&write(number, 50))).await;
        assert_eq!(ran.answers, run(&mut plain, &ops, || 3).await.answers);
        assert_eq!(ran.in_series, 0);
    }
    assert!(!state.view.cursors.iter().any(Cursor::is_shared));
    assert_eq!(state.bytes(), plain.bytes());
}

#[tokio::test]
async fn a_write_that_one_tree_refuses_leaves_the_hashes_of_another_as_they_were() {
    let (_chain, block) = block_past_the_base().await;
    let mut state = builder(&block, "builder").await;
    let mut plain = fork_of(&block, Owner::Reader("reader".into())).await;
    let mut refused = write(4, 50);
    refused.trees[1].1[30] = write(1, 50).trees[1].1[0];
    let (keys, bytes) = (queries(&refused), state.bytes());
    let ops = [refused.into(), Read::Roots.into()];
    let ran = run_with(&mut state, &ops, || 3, &keys).await;
    assert_eq!(ran.answers[0].as_ref().unwrap_err().code, Code::DuplicateKey);
    assert_eq!(ran.answers, run(&mut plain, &ops, || 3).await.answers);
    assert!(ran.in_series * 4 < ran.in_round, "{ran:?}");
    assert!(state.bytes() > bytes);

    let ops = [write(4, 50).into(), Read::Roots.into()];
    let ran = run(&mut state, &ops, || 3).await;
    assert_eq!(ran.answers, run(&mut plain, &ops, || 3).await.answers);
}

#[tokio::test]
async fn a_path_waits_for_one_earlier_write_however_many_there_have_been_since_the_last() {
    let (_chain, block) = block_past_the_base().await;
    let mut hashes_for_path = Vec::new();
    for writes in [1, 6] {
        let mut state = builder(&block, &format!("builder {writes}")).await;
        let mut plain = fork_of(&block, Owner::Reader(format!("reader {writes}"))).await;
        let asked = path(TreeId::NULLIFIERS);
        run(&mut state, std::slice::from_ref(&asked), || 3).await;
        for number in 4..4 + writes {
            let ops = [write(number, 50).into()];
            run_with(&mut state, &ops, || 3, &queries(&write(number, 50))).await;
            run(&mut plain, &ops, || 3).await;
        }
        let ops = [write(20, 50).into(), asked];
        let ran = run_with(&mut state, &ops, || 3, &queries(&write(20, 50))).await;
        assert_eq!(ran.answers, run(&mut plain, &ops, || 3).await.answers);
        hashes_for_path.push(ran.in_round + ran.in_series);
    }
    assert!(hashes_for_path[1] < hashes_for_path[0] * 9 / 8, "{hashes_for_path:?}");
}

#[tokio::test]
async fn nothing_is_hashed_behind_a_fork_that_asks_for_no_hash_or_on_a_busy_server() {
    let (_chain, block) = block_past_the_base().await;
    for has_asked in [false, true] {
        let mut state = builder(&block, &has_asked.to_string()).await;
        if has_asked {
            run(&mut state, &[Read::Roots.into()], || 3).await;
        }
        for number in 4..7 {
            let (ops, keys) = ([write(number, 50).into()], queries(&write(number, 50)));
            let ran = run_with(&mut state, &ops, if has_asked { || 0 } else { || 3 }, &keys).await;
            assert_eq!(ran.in_round + ran.in_series, 0);
        }
    }
}

/// Nothing here waits for the hashing behind the fork, so that meets it at any step.
#[tokio::test]
async fn what_is_hashed_behind_a_fork_changes_no_answer_across_reverts() {
    let (_chain, block) = block_past_the_base().await;
    for seed in 0..6 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut state = builder(&block, &format!("builder {seed}")).await;
        let mut plain = fork_of(&block, Owner::Reader(format!("reader {seed}"))).await;
        let (mut requests, mut answers) = (Vec::new(), Vec::new());
        for number in 4..80 {
            let items = random.random_range(20..60);
            let keys = queries(&write(number, items));
            let mut ops = vec![Op::from(write(number, items))];
            match random.random_range(0..12) {
                0 | 1 => ops.insert(0, Op::Checkpoint),
                2 => ops = vec![Op::Revert],
                3 => ops.push(Op::Revert),
                4 => ops.push(Read::Roots.into()),
                5 | 6 => ops.push(path(TREES[random.random_range(1..3)])),
                _ => {}
            }
            let mut meanwhile = Meanwhile::of(&mut state, &ops, || 3);
            if let Some(meanwhile) = &mut meanwhile {
                let arrivals = Arrivals::default();
                let round = async {
                    for reply in keys.chunks(30) {
                        tokio::task::yield_now().await;
                        reply.iter().for_each(|query| arrivals.note(query));
                    }
                };
                meanwhile.during(round, &arrivals).await;
                meanwhile.hand_back(&mut state);
            }
            let mut own = Vec::new();
            state.run(&ops, &mut own).await.unwrap();
            drop(meanwhile);
            requests.push(ops);
            answers.push(own);
        }
        for (ops, answers) in requests.iter().zip(answers) {
            assert_eq!(answers, run(&mut plain, ops, || 3).await.answers, "{seed}");
        }
        assert_eq!(state.prove().await.unwrap().0, plain.view.roots().await.unwrap(), "{seed}");
    }
}
