//! An archive reads every canonical block as it was, through restarts, cuts, damage and copies.

use crate::history::{History, KeyShape, applied, ascending, files, flip, options, quick_options};
use crate::net::{Net, eventually};
use forkwood_disk::{Disk, Simulator};
use forkwood_store::{Options, Share, Store, copy_archive, copy_state, lacks_archive};
use forkwood_trees::{AttemptId, BlockNumber, ChangesPage, Code, Field, Item, Op, Read, Result};
use forkwood_trees::{LeafIndex, ServerId, TreeId, Write};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::ops::{Range, RangeInclusive};
use std::path::Path;
use tempfile::tempdir;

pub fn archive(options: Options) -> Options {
    Options { archive: true, ..options }
}

pub fn open(dir: &Path) -> Store {
    Store::open(dir, archive(quick_options(dir))).unwrap()
}

pub fn ranges(store: &Store) -> Vec<RangeInclusive<u64>> {
    store.archive().unwrap().blocks.into_iter().map(|it| it.start().0..=it.end().0).collect()
}

pub fn canonical(store: &Store) -> Vec<BlockNumber> {
    let parent = |block: &BlockNumber| (block.0 > 0).then(|| store.header(*block).unwrap().parent);
    std::iter::successors(Some(store.tip().number), parent).collect()
}

/// Exactly the canonical blocks in the archive's ranges can be read, and all read true.
pub async fn check(history: &History, store: &Store, stride: usize) {
    for block in canonical(store) {
        let expected = ranges(store).iter().any(|range| range.contains(&block.0));
        let found = store.snapshot(block).map(drop).map_err(|error| error.code);
        assert_eq!(found, if expected { Ok(()) } else { Err(Code::BlockPruned) }, "block {block}");
    }
    history.check(store, stride).await;
}

/// A store with an archive of all of `history`.
pub async fn archived(history: &History, dir: &Path) -> Store {
    let store = history.create(dir, &archive(quick_options(dir))).unwrap();
    history.run_to(&store, usize::MAX).await;
    store
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_read_at_every_block_is_as_it_was_whatever_the_keys_look_like() {
    let descending: KeyShape = |n| Field::from(1_000_000 - n);
    let histories = [
        History::new(1, 400, 60, 12, Field::from_noise).await,
        History::new(2, 0, 80, 3, Field::from_noise).await,
        History::new(3, 40, 80, 4, ascending).await,
        History::new(4, 40, 40, 4, descending).await,
        History::padded(5, 400, 30, 8).await,
    ];
    for history in histories {
        let dir = tempdir().unwrap();
        let store = history.create(dir.path(), &archive(quick_options(dir.path()))).unwrap();
        history.run_to(&store, 20).await;
        drop(store);
        // It goes on without being asked to.
        let store = Store::open(dir.path(), quick_options(dir.path())).unwrap();
        history.run_to(&store, usize::MAX).await;
        assert_eq!(ranges(&store), [0..=store.tip().number.0]);
        assert_eq!(store.stats().folded, store.chain().oldest.number);
        check(&history, &store, 5).await;
        drop(store);
        assert_eq!(Store::verify(dir.path(), &|_, _| ()).unwrap().archived.len(), 1);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn past_blocks_have_their_changes_and_can_be_forked_and_sealed_on() {
    let (history, dir) =
        (History::new(6, 400, 25, 12, Field::from_noise).await, tempdir().unwrap());
    let (store, share) = (archived(&history, dir.path()).await, Share::default());
    for block in canonical(&store) {
        let mut found = Vec::new();
        for store in [&store, &history.reference] {
            let tree = TreeId::PUBLIC_DATA;
            let changes = ChangesPage::all(|from| store.changes(&share, block, tree, from)).await;
            let mut fork = store.fork(Some(block)).unwrap();
            let keys: Vec<_> =
                (0..9).map(|n| Item::from(Field::from_noise(u64::MAX - n))).collect();
            let write =
                Write { trees: vec![(TreeId::NOTES, keys.clone()), (TreeId::NULLIFIERS, keys)] };
            fork.run_one(Op::Write(write.into())).await.unwrap();
            let roots = fork.run_one(Read::Roots).await.unwrap();
            fork.propose(AttemptId(1 << 100), Vec::new()).await.unwrap();
            fork.seal().await.unwrap();
            let key = Field::from_noise(block.0);
            let reads = [
                Read::Get { tree: TreeId::NULLIFIERS, keys: vec![key], paths: true },
                Read::Multiproof {
                    tree: TreeId::NOTES,
                    keys: (0..400).map(Field::from_noise).collect(),
                },
                Read::Path { tree: TreeId::NOTES, index: LeafIndex(3) },
                Read::LeafBlock { tree: TreeId::NOTES, indices: (0..400).map(LeafIndex).collect() },
            ];
            let mut through_a_proposal = Vec::new();
            for read in reads {
                through_a_proposal.push(fork.run_one(read).await.unwrap());
            }
            found.push((changes.unwrap(), roots, through_a_proposal));
        }
        assert_eq!(found[0], found[1], "block {block}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_block_is_missing_while_it_moves_from_the_window_to_the_archive() {
    let (history, dir) = (History::new(7, 100, 40, 4, Field::from_noise).await, tempdir().unwrap());
    let store = history.create(dir.path(), &archive(quick_options(dir.path()))).unwrap();
    while history.step(&store).await.unwrap() {
        check(&history, &store, 61).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn power_cuts_at_any_call_leave_no_gap() {
    async fn run(history: &History, dir: &Path, simulator: &Simulator) -> Result<()> {
        let store = Store::open(dir, archive(options(simulator.disk())))?;
        while history.step(&store).await? {
            if applied(&store).is_multiple_of(3) {
                store.prune().await?;
            }
        }
        Ok(())
    }
    let mut cuts = 0;
    for seed in 0..5 {
        let history = History::new(seed, 200, 24, 10, Field::from_noise).await;
        let (mut dir, mut random) = (tempdir().unwrap(), StdRng::seed_from_u64(seed));
        drop(history.create(dir.path(), &quick_options(dir.path())).unwrap());
        loop {
            let simulator = Simulator::new(dir.path()).unwrap();
            simulator.cut_power_after(random.random_range(0..400));
            if run(&history, dir.path(), &simulator).await.is_ok() {
                break;
            }
            let (examined, image_seed) = (tempdir().unwrap(), random.random());
            simulator.crash_image(examined.path(), image_seed).unwrap();
            dir = tempdir().unwrap();
            simulator.crash_image(dir.path(), image_seed).unwrap();
            Store::verify(examined.path(), &|_, _| ()).unwrap();
            let store = open(examined.path());
            assert_eq!(ranges(&store), [0..=store.tip().number.0], "seed {seed}");
            check(&history, &store, 23).await;
            cuts += 1;
        }
    }
    assert!(cuts > 20, "only {cuts} cuts");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_flipped_bit_in_any_file_gives_no_wrong_answer_and_fails_verify_or_is_harmless() {
    let (history, dir) = (History::new(8, 60, 16, 4, Field::from_noise).await, tempdir().unwrap());
    drop(archived(&history, dir.path()).await);
    let (mut random, mut refused) = (StdRng::seed_from_u64(8), 0);
    for path in files(&dir.path().join("archive")) {
        let is_a_tape = path.parent().unwrap().ends_with("archive/0");
        for _ in 0..if is_a_tape { 8 } else { 1 } {
            let offset = random.random_range(0..path.metadata().unwrap().len());
            flip(&path, offset);
            let verified = Store::verify(dir.path(), &|_, _| ());
            if let Ok(store) = Store::open(dir.path(), options(Disk::read_only())) {
                let refusals = history.refusals(&store, 1).await;
                assert!(refusals.iter().all(|error| error.code == Code::Corrupt), "{refusals:?}");
                assert!(refusals.is_empty() || verified.is_err(), "{path:?} at {offset}");
                refused += usize::from(!refusals.is_empty());
            }
            flip(&path, offset);
        }
    }
    assert!(refused > 5, "only {refused} flips were met");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_older_copy_of_any_file_gives_no_wrong_answer_and_an_older_manifest_loses_nothing() {
    let (history, dir) = (History::new(9, 60, 24, 4, Field::from_noise).await, tempdir().unwrap());
    let store = history.create(dir.path(), &archive(quick_options(dir.path()))).unwrap();
    history.run_to(&store, 12).await;
    let mut paths = files(&dir.path().join("archive/0"));
    paths.retain(|path| path.parent().unwrap().ends_with("archive/0"));
    let older: Vec<_> = paths.iter().map(|path| std::fs::read(path).unwrap()).collect();
    history.run_to(&store, usize::MAX).await;
    drop(store);
    for (path, older) in paths.iter().zip(older) {
        let newer = std::fs::read(path).unwrap();
        std::fs::write(path, older).unwrap();
        let store = Store::open(dir.path(), options(Disk::read_only())).unwrap();
        if path.ends_with("manifest") {
            check(&history, &store, 3).await;
        } else {
            let refusals = history.refusals(&store, 3).await;
            assert!(refusals.iter().all(|error| error.code == Code::Corrupt), "{refusals:?}");
            assert!(!refusals.is_empty() || store.snapshot(store.stats().folded).is_ok());
        }
        drop(store);
        std::fs::write(path, newer).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_scrub_finds_damage_and_a_second_archive_supplies_what_cannot_be_worked_out() {
    let history = History::new(10, 60, 20, 4, Field::from_noise).await;
    let ([dir, other_dir], net) = ([(); 2].map(|()| tempdir().unwrap()), Net::default());
    drop(archived(&history, dir.path()).await);
    let span = dir.path().join("archive/0");
    let tapes = ["layers.0", "addresses.0", "lows-1.0", "lows-2.0"].map(|name| span.join(name));
    let sound = tapes.each_ref().map(|path| std::fs::read(path).unwrap());
    for (path, bytes) in tapes.iter().zip(&sound) {
        let written = (0..bytes.len()).filter(|at| bytes[*at] != 0);
        written.step_by(bytes.len() / 20).for_each(|offset| flip(path, offset as u64));
    }

    let scrubbing = Options { scrub_bytes_per_s: 1 << 30, ..quick_options(dir.path()) };
    let store = Store::open(dir.path(), scrubbing).unwrap();
    net.join(ServerId(1), &store);
    eventually("it reports the damage", async || store.archive().unwrap().fault.is_some()).await;
    net.join(ServerId(2), &archived(&history, other_dir.path()).await);
    let is_repaired = async || {
        tapes.each_ref().map(|path| std::fs::read(path).unwrap()) == sound
            && store.archive().unwrap().fault.is_none()
    };
    eventually("the tapes are as they were", is_repaired).await;
    check(&history, &store, 3).await;
    net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_archive_that_skips_blocks_keeps_both_sides_of_the_gap_and_can_be_copied_or_spared_it() {
    let history = History::new(11, 200, 45, 6, Field::from_noise).await;
    let ([plain, gapped, spared, whole, copied], net) =
        ([(); 5].map(|()| tempdir().unwrap()), Net::default());
    let (me, donor) = (ServerId(9), ServerId(1));
    let donor_store = history.create(plain.path(), &quick_options(plain.path())).unwrap();
    history.run_to(&donor_store, 30).await;
    net.join(donor, &donor_store);
    let catch_up = async |dir: &Path| {
        let options = archive(quick_options(dir));
        copy_state(dir, &options, net.peers_of(me), donor, |_| ()).await.unwrap();
        assert!(lacks_archive(dir, &options).unwrap());
        let has_source = copy_archive(dir, &options, net.peers_of(me), |_| ()).await.unwrap();
        assert_eq!(lacks_archive(dir, &options).unwrap(), !has_source);
        let store = open(dir);
        history.run_to(&store, usize::MAX).await;
        store
    };
    let mut last = 0;
    for dir in [gapped.path(), spared.path()] {
        let store = history.create(dir, &archive(quick_options(dir))).unwrap();
        history.run_to(&store, 15).await;
        last = canonical(&store)
            .into_iter()
            .find(|it| canonical(&donor_store).contains(it))
            .unwrap()
            .0;
    }

    let store = catch_up(gapped.path()).await;
    let (resumed, tip) = (donor_store.stats().folded.0, store.tip().number.0);
    assert_eq!(ranges(&store), [0..=last, resumed..=tip]);
    check(&history, &store, 3).await;

    net.join(ServerId(2), &store);
    let copy = catch_up(copied.path()).await;
    assert_eq!(ranges(&copy), ranges(&store));
    check(&history, &copy, 3).await;

    net.join(ServerId(3), &archived(&history, whole.path()).await);
    let store = catch_up(spared.path()).await;
    assert_eq!(ranges(&store), [0..=tip]);
    check(&history, &store, 3).await;
    net.dissolve().await;
}

/// An archive that is away for each of `absences`, in commands, and finds no other when it is back.
async fn with_gaps(history: &History, dir: &Path, absences: &[Range<usize>]) {
    drop(history.create(dir, &archive(quick_options(dir))).unwrap());
    let (plain, net, donor) = (tempdir().unwrap(), Net::default(), ServerId(1));
    let donor_store = history.create(plain.path(), &quick_options(plain.path())).unwrap();
    net.join(donor, &donor_store);
    for absence in absences {
        history.run_to(&open(dir), absence.start).await;
        history.run_to(&donor_store, absence.end).await;
        let peers = net.peers_of(ServerId(9));
        copy_state(dir, &archive(quick_options(dir)), peers, donor, |_| ()).await.unwrap();
    }
    net.dissolve().await;
}

pub fn spans(dir: &Path) -> Vec<String> {
    let names = Disk::default().list(&dir.join("archive")).unwrap();
    names
        .into_iter()
        .filter(|name| {
            let beside = ["orders", "superblock-"];
            !beside.iter().any(|it| name.starts_with(it))
        })
        .collect()
}

pub async fn until_whole(store: &Store, dir: &Path) {
    let is_whole = async || {
        ranges(store) == [0..=store.tip().number.0]
            && store.archive().unwrap().fault.is_none()
            && spans(dir) == ["0"]
    };
    eventually("the archive is one sound span", is_whole).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn archives_with_different_gaps_close_them_while_they_take_blocks_and_serve() {
    let history = History::new(15, 200, 90, 6, Field::from_noise).await;
    let (dirs, net) = ([(); 2].map(|()| tempdir().unwrap()), Net::default());
    with_gaps(&history, dirs[0].path(), &[8..18, 42..52]).await;
    with_gaps(&history, dirs[1].path(), std::slice::from_ref(&(25..35))).await;
    let stores = dirs.each_ref().map(|dir| open(dir.path()));
    let mut snapshots = Vec::new();
    for (store, range_count) in stores.iter().zip([3, 2]) {
        history.run_to(store, 62).await;
        assert_eq!(ranges(store).len(), range_count);
        let first_of = |range: RangeInclusive<u64>| store.snapshot(BlockNumber(*range.start()));
        snapshots.extend(ranges(store).into_iter().flat_map(first_of));
    }

    stores.iter().zip(1..).for_each(|(store, id)| net.join(ServerId(id), store));
    for end in 63..=90 {
        for store in &stores {
            history.run_to(store, end).await;
            history.check(store, 97).await;
        }
    }
    for (store, dir) in stores.iter().zip(&dirs) {
        until_whole(store, dir.path()).await;
        check(&history, store, 3).await;
    }
    for snapshot in snapshots {
        let (reads, expected) = history.expected(snapshot.header().number, 3).await;
        assert_eq!(snapshot.read(&reads).await, expected, "its span has been replaced");
    }
    net.dissolve().await;
    drop(stores);
    dirs.iter().for_each(|dir| drop(Store::verify(dir.path(), &|_, _| ()).unwrap()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_no_archive_has_stays_a_gap_and_all_else_is_shared() {
    let history = History::new(16, 100, 60, 4, Field::from_noise).await;
    let (dirs, net) = ([(); 2].map(|()| tempdir().unwrap()), Net::default());
    with_gaps(&history, dirs[0].path(), std::slice::from_ref(&(10..35))).await;
    with_gaps(&history, dirs[1].path(), std::slice::from_ref(&(22..48))).await;
    let stores = dirs.each_ref().map(|dir| open(dir.path()));
    for store in &stores {
        history.run_to(store, usize::MAX).await;
    }
    let union = [ranges(&stores[1])[0].clone(), ranges(&stores[0])[1].clone()];
    stores.iter().zip(1..).for_each(|(store, id)| net.join(ServerId(id), store));
    for (store, dir) in stores.iter().zip(&dirs) {
        let has_it = async || ranges(store) == union && spans(dir.path()).len() == 2;
        eventually("it has the other's blocks", has_it).await;
        check(&history, store, 3).await;
    }
    net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_damaged_first_state_stays_until_an_archive_with_a_sound_one_answers() {
    let history = History::new(17, 200, 30, 4, Field::from_noise).await;
    let whole = tempdir().unwrap();
    let harms: [fn(&Path); 3] = [
        |part| flip(&part.join("1.leaves"), 40),
        |part| flip(&part.join("manifest"), 20),
        |part| std::fs::remove_dir_all(part).unwrap(),
    ];
    drop(archived(&history, whole.path()).await);
    for (harm, has_a_gap) in harms.into_iter().flat_map(|harm| [(harm, false), (harm, true)]) {
        let (dir, net) = (tempdir().unwrap(), Net::default());
        with_gaps(&history, dir.path(), &Vec::from_iter(has_a_gap.then_some(5..15))).await;
        history.run_to(&open(dir.path()), 24).await;
        let span = spans(dir.path()).pop().unwrap();
        harm(&dir.path().join("archive").join(&span).join("base/part-1"));

        let scrubbing = Options { scrub_bytes_per_s: 1 << 30, ..quick_options(dir.path()) };
        let store = Store::open(dir.path(), scrubbing).unwrap();
        net.join(ServerId(1), &store);
        history.run_to(&store, usize::MAX).await;
        eventually("it says so", async || store.archive().unwrap().fault.is_some()).await;
        assert!(spans(dir.path()).contains(&span));
        net.join(ServerId(2), &open(whole.path()));
        until_whole(&store, dir.path()).await;
        check(&history, &store, 3).await;
        net.dissolve().await;
        drop(store);
        Store::verify(dir.path(), &|_, _| ()).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_span_is_not_given_up_for_one_whose_damage_nobody_has_noticed() {
    let history = History::new(18, 2000, 40, 2, Field::from_noise).await;
    let ([dir, other], net) = ([(); 2].map(|()| tempdir().unwrap()), Net::default());
    with_gaps(&history, dir.path(), std::slice::from_ref(&(8..20))).await;
    drop(archived(&history, other.path()).await);
    history.run_to(&open(dir.path()), usize::MAX).await;
    for dir in [&dir, &other] {
        flip(&dir.path().join("archive/0/base/part-1/0.leaves"), 40);
    }
    let store = open(dir.path());
    let resumed = *ranges(&store)[1].start();
    net.join(ServerId(2), &open(other.path()));
    net.join(ServerId(1), &store);
    eventually("it meets the damage", async || store.archive().unwrap().fault.is_some()).await;
    assert!(spans(dir.path()).contains(&resumed.to_string()));
    for block in canonical(&store).into_iter().filter(|block| block.0 >= resumed) {
        let (reads, expected) =
            history.expected(block, 1 + 15 * usize::from(block.0 > resumed)).await;
        assert_eq!(store.snapshot(block).unwrap().read(&reads).await, expected);
    }
    net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn power_cuts_while_it_heals_lose_no_block() {
    /// Returns the disk once the archive is whole, or once its power is cut after `calls`.
    async fn heal(dir: &Path, donor: &Store, calls: u64) -> Simulator {
        let (simulator, net) = (Simulator::new(dir).unwrap(), Net::default());
        let scrubbing = Options { scrub_bytes_per_s: 1 << 30, ..options(simulator.disk()) };
        let store = Store::open(dir, scrubbing).unwrap();
        let cut_at = simulator.calls() + calls;
        simulator.cut_power_after(calls);
        net.join(ServerId(2), donor);
        net.join(ServerId(1), &store);
        eventually("it ends", async || simulator.calls() >= cut_at || spans(dir) == ["0"]).await;
        net.dissolve().await;
        simulator
    }
    let image = |simulator: &Simulator, seed| {
        let dir = tempdir().unwrap();
        simulator.crash_image(dir.path(), seed).map(|()| dir).unwrap()
    };
    let history = History::new(19, 100, 30, 4, Field::from_noise).await;
    let [whole, harmed] = [(); 2].map(|()| tempdir().unwrap());
    let donor = archived(&history, whole.path()).await;
    with_gaps(&history, harmed.path(), std::slice::from_ref(&(8..18))).await;
    history.run_to(&open(harmed.path()), usize::MAX).await;
    let had = ranges(&open(harmed.path()));
    flip(&harmed.path().join("archive/0/base/part-1/1.leaves"), 40);
    let harmed = Simulator::new(harmed.path()).unwrap();

    const NO_CUT: u64 = 1 << 40;
    let all_calls = heal(image(&harmed, 0).path(), &donor, NO_CUT).await.calls();
    for calls in (0..all_calls).step_by(all_calls as usize / 24) {
        let before = image(&harmed, 0);
        let after = image(&heal(before.path(), &donor, calls).await, calls);
        let left = ranges(&open(after.path()));
        for block in had.iter().flat_map(|range| [range.start(), range.end()]) {
            assert!(left.iter().any(|range| range.contains(block)), "after {calls} calls");
        }
        heal(after.path(), &donor, NO_CUT).await;
        let store = open(after.path());
        assert_eq!(ranges(&store), [0..=store.tip().number.0]);
        check(&history, &store, 31).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_archive_of_another_chain_is_refused() {
    let [dir, other] = [(); 2].map(|()| tempdir().unwrap());
    for (seed, dir) in [(12, &dir), (13, &other)] {
        drop(archived(&History::new(seed, 60, 8, 4, Field::from_noise).await, dir.path()).await);
    }
    std::fs::remove_dir_all(dir.path().join("archive")).unwrap();
    std::fs::rename(other.path().join("archive"), dir.path().join("archive")).unwrap();
    let refusal = Store::open(dir.path(), quick_options(dir.path())).err().unwrap();
    assert!(refusal.message.contains("another chain"), "{refusal}");
    flip(&dir.path().join("archive/0/base/part-1/manifest"), 20);
    let refusal = Store::open(dir.path(), quick_options(dir.path())).err().unwrap();
    assert!(refusal.message.contains("another chain"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_archive_on_a_full_volume_says_so_loses_no_block_and_goes_on_when_there_is_room() {
    let (history, dir) = (History::new(14, 60, 24, 4, Field::from_noise).await, tempdir().unwrap());
    let simulator = Simulator::new(dir.path()).unwrap();
    let store = history.create(dir.path(), &archive(options(simulator.disk()))).unwrap();
    history.run_to(&store, 8).await;
    simulator.set_full_under(Some(&dir.path().join("archive")));
    while history.step(&store).await.unwrap() {}
    assert_eq!(store.prune().await.unwrap_err().code, Code::Storage);
    assert_eq!(store.archive().unwrap().fault.unwrap().code, Code::Storage);
    check(&history, &store, 7).await;
    drop(store);

    let store = Store::open(dir.path(), options(simulator.disk())).unwrap();
    check(&history, &store, 7).await;
    simulator.set_full_under(None);
    store.prune().await.unwrap();
    assert_eq!(store.stats().folded, store.chain().oldest.number);
    assert_eq!(ranges(&store), [0..=store.tip().number.0]);
    check(&history, &store, 7).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn it_lends_the_blocks_that_wait_for_room_to_its_successor() {
    let history = History::new(14, 60, 24, 4, Field::from_noise).await;
    let (net, [old, new]) = (Net::default(), [(); 2].map(|()| tempdir().unwrap()));
    let simulator = Simulator::new(old.path()).unwrap();
    let full = history.create(old.path(), &archive(options(simulator.disk()))).unwrap();
    history.run_to(&full, 8).await;
    simulator.set_full_under(Some(&old.path().join("archive")));
    while history.step(&full).await.unwrap() {}
    let plain = history.create(new.path(), &quick_options(new.path())).unwrap();
    history.run_to(&plain, usize::MAX).await;
    drop(plain);

    let successor = open(new.path());
    net.join(ServerId(1), &full);
    net.join(ServerId(2), &successor);
    eventually("it has all", async || ranges(&successor) == [0..=full.tip().number.0]).await;
    check(&history, &successor, 7).await;
    net.dissolve().await;
}
