//! A holder comes back from a power cut at any call, and serves nothing that its disk has spoiled.

use super::{BARE, Site, WHOLE, extent, growing};
use crate::history::{History, files, flip};
use crate::net::eventually;
use forkwood_disk::{Harm, Moment, Simulator};
use forkwood_store::load::Seeded;
use forkwood_store::{Condition, Holder, Options};
use forkwood_trees::{Code, ExtentLevel, Field, Result, ServerId, TreeId};
use futures::future::join_all;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tempfile::tempdir;

impl Site {
    /// What holder 11 is told again and again until it has every extent. Holder 12 has them all.
    async fn fill(&self) -> Result<()> {
        let (holder, floor) = (self.fleet.holder(11), self.fleet.floor);
        let followed = holder.follow(floor).await;
        for extent in self.all_extents() {
            holder.take(extent, floor, vec![ServerId(12)]).await?;
        }
        followed.and(holder.follow(floor).await)
    }

    /// Waits until holder 11 has checked all its files, and has nothing left to repair.
    async fn heal(&self) {
        let holder = self.fleet.holder(11);
        let mut seen = holder.stats();
        eventually("it is sound", async || {
            let is_sound = self.fill().await.is_ok()
                && holder
                    .extents()
                    .iter()
                    .all(|it| it.condition == Condition::Serving && it.damage.is_none());
            if !is_sound || holder.stats().repairs > seen.repairs {
                seen = holder.stats();
            }
            holder.stats().scrubs >= seen.scrubs + 2 && !holder.stats().has_suspects
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_holder_survives_repeated_cuts_in_folds_fetches_releases_and_recovery() {
    let mut cuts = 0;
    for seed in 60..63 {
        let history = match seed {
            60 => History::padded(seed, 400, 24, 16).await,
            _ => History::new(seed, 9500, 24, 60, Field::from_noise).await,
        };
        let (mut site, mut random) =
            (Site::with_copies(history, 12, &[11, 12]).await, StdRng::seed_from_u64(seed));
        site.stop(WHOLE).await;
        let mut stamp = Vec::new();
        for end in (4..=24).step_by(2) {
            site.commit_to(end).await;
            site.fleet.follow(12).await;
            let mut to_release = site.all_extents().choose(&mut random).copied();
            let kept =
                Vec::from_iter(site.all_extents().into_iter().filter(|&it| Some(it) != to_release));
            loop {
                let most_calls = if random.random_bool(0.4) { 20 } else { 200 };
                site.fleet.disks[&11].1.cut_power_after(random.random_range(0..most_calls));
                if site.fleet.up() == [12] {
                    site.fleet.start(11).await;
                }
                let holder = site.fleet.holder(11);
                let work = async {
                    holder.save_stamp(vec![end as u8]).await?;
                    stamp = vec![end as u8];
                    if let Some(extent) = to_release {
                        holder.release(extent).await?;
                        to_release = None;
                    }
                    site.fill().await
                };
                let is_done = work.await.is_ok();
                drop(holder);
                site.fleet.cut_power(11, random.random()).await;
                let verified = site.verify(11);
                let floor =
                    if is_done { site.fleet.floor.fold_to } else { site.fleet.floor.drop_to };
                for extent in if is_done { site.all_extents() } else { kept.clone() } {
                    assert!(
                        verified.extents[&extent].0 >= floor,
                        "seed {seed}: {extent} went back"
                    );
                }
                if is_done {
                    break;
                }
                cuts += 1;
            }
            site.fleet.start(11).await;
            assert_eq!(site.fleet.holder(11).stamp(), stamp);
            site.run_to(end).await;
            site.assert_serves_all(11);
            site.fleet.stop(12).await;
            site.check().await;
            site.fleet.start(12).await;
        }
        assert_eq!([site.folded_leaves(); 2], *site.end().await);
    }
    assert!(cuts > 60, "only {cuts} cuts");
}

#[tokio::test]
async fn a_cut_in_seeding_leaves_no_holder_or_a_whole_one_and_nothing_else_is_overwritten() {
    let genesis = History::new(63, 300, 0, 1, Field::from_noise).await.genesis;
    let (source, extents) =
        (Seeded::new(&genesis).unwrap(), [extent(TreeId::NULLIFIERS, 0)].into());
    let seed = |dir: &std::path::Path, calls| {
        let simulator = Simulator::new(dir).unwrap();
        simulator.cut_power_after(calls);
        let options = Options { disk: simulator.disk(), ..Options::for_memory(1 << 30) };
        (
            Holder::seed(dir, &genesis, (ExtentLevel::MIN, &extents), &source, &options, &|_| ()),
            simulator,
        )
    };
    for calls in 0.. {
        let (dir, image) = (tempdir().unwrap(), tempdir().unwrap());
        let (seeded, simulator) = seed(dir.path(), calls);
        simulator.crash_image(image.path(), calls).unwrap();
        let exists = Holder::exists(image.path());
        assert!(exists || seeded.is_err());
        let again = seed(image.path(), 1 << 30).0;
        assert_eq!(again.err().map(|error| error.code), exists.then_some(Code::InvalidArgument));
        assert!(Holder::verify(image.path(), &|_, _| ()).unwrap().extents.keys().eq(&extents));
        if seeded.is_ok() {
            break;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_harm_to_a_running_or_a_stopped_holder_gives_a_wrong_answer_or_lasts() {
    let harms = Harm::ALL.map(Some).into_iter().chain([None]).cycle().take(28);
    let history = History::new(64, 9500, 4 + 3 * 28, 12, Field::from_noise).await;
    let (mut site, mut random) =
        (Site::with_copies(history, 13, &[12]).await, StdRng::seed_from_u64(64));
    site.stop(WHOLE).await;
    site.fleet.scrub_bytes_per_s = 8 << 30;
    site.fleet.seed(11, &site.all_extents()).await;
    site.run_to(4).await;
    for (round, harm) in harms.enumerate() {
        let dir = site.fleet.disks[&11].0.path().to_owned();
        let earlier = Moment::capture(&dir).unwrap();
        site.run_to(6 + 3 * round).await;
        // A running holder would go on with the files that it has open.
        let stops =
            round % 2 == 0 || !matches!(harm, None | Some(Harm::StalePage | Harm::MisplacedPage));
        if stops {
            site.fleet.stop(11).await;
        }
        let is_target = |path: &std::path::Path| !stops || !path.ends_with("holder");
        if let Some(harm) = harm {
            println!("{round}: {:?}", earlier.inflict(harm, random.random(), is_target).unwrap());
        } else {
            for path in files(&dir).iter().filter(|path| is_target(path)) {
                if random.random_bool(0.3) {
                    flip(path, random.random_range(0..path.metadata().unwrap().len()));
                }
            }
        }
        if stops {
            let (dir, _) = site.fleet.disks.remove(&11).unwrap();
            site.fleet.mount(11, dir);
            site.fleet.start(11).await;
        }
        site.history.check(&site.stores[&BARE], 31).await;
        site.commit_to(7 + 3 * round).await;
        site.fleet.follow(12).await;
        site.heal().await;
        site.fleet.stop(11).await;
        assert_eq!(site.verify(11).leaves, site.folded_leaves());
        site.fleet.start(11).await;
    }
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn verify_finds_a_flipped_bit_in_any_file_and_a_lost_extent() {
    let mut site = Site::with_copies(growing(65, 8).await, 13, &[11]).await;
    site.run_to(8).await;
    site.fleet.net.dissolve().await;
    let dir = site.fleet.disks[&11].0.path();
    let fault = || Holder::verify(dir, &|_, _| ()).err().map(|error| error.code);
    for path in files(dir) {
        flip(&path, 2);
        assert_eq!(fault(), Some(Code::Corrupt), "{}", path.display());
        flip(&path, 2);
    }
    assert_eq!(fault(), None);
    std::fs::remove_dir_all(dir.join(extent(TreeId::NOTES, 0).to_string())).unwrap();
    assert_eq!(fault(), Some(Code::Corrupt));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lost_leaves_come_from_a_twin_that_is_ahead_and_without_one_cost_only_their_extent() {
    let mut site = Site::with_copies(growing(66, 18).await, 13, &[11, 12]).await;
    site.stop(WHOLE).await;
    site.run_to(6).await;
    let harmed = extent(TreeId::NULLIFIERS, 0);
    let lose_leaves = |site: &Site| {
        let file = forkwood_disk::Disk::default().open(&site.file(11, harmed, "leaves"));
        file.unwrap().write_at(&[0; 100 << 12], 0).unwrap();
    };
    site.commit_to(12).await;
    site.fleet.follow(12).await;
    lose_leaves(&site);
    site.run_to(12).await;
    site.assert_serves_all(11);
    assert_eq!(site.fleet.holder(11).stats().piece_bytes, 0, "it was fetched, and not repaired");

    // A repair that is still under way has a sound stripe in memory, and would write that.
    site.fleet.stop(11).await;
    site.fleet.start(11).await;
    site.fleet.holder(11).set_twins(Vec::new());
    lose_leaves(&site);
    site.run_to(18).await;
    for report in site.fleet.holder(11).extents() {
        let is_level =
            (&report.condition, report.block) == (&Condition::Serving, site.fleet.floor.fold_to);
        assert_eq!(is_level, report.extent != harmed, "{report:?}");
    }
    site.check().await;
    site.fill().await.unwrap();
    assert_eq!([site.folded_leaves(); 2], *site.end().await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_holder_whose_disk_fails_one_call_or_is_full_serves_on_and_then_catches_up() {
    let history = History::new(67, 9500, 44, 30, Field::from_noise).await;
    let (mut site, mut random) =
        (Site::with_copies(history, 12, &[11, 12]).await, StdRng::seed_from_u64(67));
    let mut failures = 0;
    for end in 4..=44 {
        site.commit_to(end).await;
        site.fleet.follow(12).await;
        let disk = site.fleet.disks[&11].1.clone();
        let moved = *site.all_extents().choose(&mut random).unwrap();
        site.fleet.holder(11).release(moved).await.unwrap();
        disk.set_full(end % 5 == 0);
        disk.fail_after(random.random_range(0..200));
        failures += usize::from(site.fill().await.is_err());
        site.check().await;
        disk.set_full(false);
        disk.fail_after(1 << 40);
        if site.fill().await.is_err_and(|error| error.message.contains("sync")) {
            // After a failed sync, only a new process writes again.
            site.fleet.stop(11).await;
            site.fleet.start(11).await;
            site.fill().await.unwrap();
        }
        site.assert_serves_all(11);
        site.run_to(end).await;
    }
    assert!(failures > 20, "only {failures} failures");
    assert_eq!([site.folded_leaves(); 2], *site.end().await);
}

#[tokio::test]
async fn random_requests_to_a_holder_or_for_slices_are_answered_or_refused() {
    let mut site = Site::with_copies(growing(68, 8).await, 12, &[11]).await;
    site.commit_to(8).await;
    let (holder, mut random, mut answered) = (site.fleet.holder(11), StdRng::seed_from_u64(68), 0);
    for kind in [1, 2, 3, 4, 14, super::CUT_SLICE].repeat(30) {
        let mut byte = || if random.random_bool(0.15) { 0xff } else { random.random_range(0..4) };
        let head = if kind == super::CUT_SLICE { vec![kind, 12] } else { vec![kind] };
        let mut request = || head.iter().copied().chain((0..64).map(|_| byte())).collect();
        let requests = (0..100).map(|_| holder.answer_beside(&site.stores[&BARE], request()));
        answered += join_all(requests).await.into_iter().flatten().count();
    }
    assert!(answered > 6000, "only {answered} requests were well formed");
    drop(holder);
    site.run_to(8).await;
    site.check().await;
    site.end().await;
}
