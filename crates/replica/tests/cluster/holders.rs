//! Holders that join a running cluster, take its base over, and make up for each other.

use crate::harness::{Cluster, HISTORY_BLOCKS, copy_dir, member, sample};
use forkwood_control::{Entry, Map, Setting, Site, Stage};
use forkwood_replica::{AdminCommand, HolderConfig, HolderServer, Losses, ReplicaConfig, Role};
use forkwood_store::Workers;
use forkwood_trees::{AttemptId, ExtentLevel, Header, ServerId};
use std::{
    collections::BTreeSet,
    sync::Arc,
    time::{Duration, Instant},
};

const FIRST: ServerId = ServerId(1);

/// A holder with a runtime of its own. Dropping it kills it.
pub struct Running(Option<(HolderServer, Workers)>);

impl Drop for Running {
    fn drop(&mut self) {
        drop(self.0.take().unwrap().1);
    }
}

async fn try_start(cluster: &Cluster, id: u64) -> forkwood_trees::Result<Running> {
    let site = Site { zone: (id % 3).to_string(), address: format!("holder-{id}.invalid:1") };
    let own = HolderConfig {
        site,
        disk_bytes: None,
        index_memory_bytes: 1 << 30,
        process: <_>::default(),
    };
    let config = ReplicaConfig { holder: Some(own), ..cluster.config(id.into()) };
    let workers = Workers::start("holder", 1).unwrap();
    let server = workers.handle().spawn(HolderServer::start(config)).await.unwrap()?;
    let entered = workers.handle().enter();
    cluster.listen(id.into(), server.peer_service());
    drop(entered);
    Ok(Running(Some((server, workers))))
}

async fn start(cluster: &Cluster, id: u64) -> Running {
    try_start(cluster, id).await.unwrap()
}

async fn kill(cluster: &Cluster, id: u64, holder: Running) {
    drop(holder);
    cluster.kill(id.into()).await;
}

async fn change_map(cluster: &Cluster, entry: Entry) {
    cluster.replica(FIRST).change_map(AttemptId(rand::random()), entry).await.unwrap();
}

async fn admin(cluster: &Cluster, command: AdminCommand, copies: bool) -> Result<(), String> {
    let (attempt, losses) = (AttemptId(rand::random()), Losses { copies, history: false });
    let done = cluster.replica(FIRST).admin_accepting(attempt, command, losses).await;
    done.map_err(|error| error.message)
}

/// Three voters with whole bases of several extents.
async fn whole() -> Cluster {
    let cluster = Cluster::of(3).await;
    change_map(&cluster, Entry::SetLevel(ExtentLevel::MIN)).await;
    fill_window(&cluster).await;
    cluster
}

/// Commits enough that a batch of blocks is folded, and each tree gains an extent.
async fn fill_window(cluster: &Cluster) -> Arc<Header> {
    for _ in 0..HISTORY_BLOCKS + 8 {
        cluster.commit_leaves(FIRST, 500).await;
    }
    cluster.commit(FIRST).await
}

/// Starts holders 4, 5 and 6, and waits until the voters have deleted their bases.
pub async fn spread(cluster: &Cluster) -> [Running; 3] {
    let holders = [start(cluster, 4).await, start(cluster, 5).await, start(cluster, 6).await];
    let has_base = |id| cluster.replica(id).store().unwrap().floor_needs().has_base;
    cluster.until("the bases are deleted", || !cluster.ids().into_iter().any(has_base)).await;
    holders
}

async fn until_served_by(cluster: &Cluster, ids: [u64; 3]) {
    let is_so = |map: Arc<Map>| {
        map.extents.values().all(|all| {
            let found = BTreeSet::from_iter(all.iter().map(|it| it.holder.0));
            found == ids.into() && all.iter().all(|it| it.stage == Stage::Serving)
        })
    };
    cluster.until("they serve every extent", || is_so(cluster.replica(FIRST).map())).await;
}

/// Every voter answers as a store that has had the same blocks and has never been spread.
async fn assert_right(cluster: &Cluster, witness: &Cluster) {
    let (tip, expected) = (fill_window(cluster).await, fill_window(witness).await);
    assert_eq!(tip.trees, expected.trees);
    let floor = || cluster.replica(FIRST).map().floor.drop_to.0;
    cluster.until("the layers go", || floor() + HISTORY_BLOCKS + 8 > tip.number.0).await;
    let read = async |cluster: &Cluster| {
        cluster.current(FIRST).await.snapshot(tip.number).unwrap().read(&sample(&tip)).await
    };
    assert_eq!(read(cluster).await, read(witness).await);
    cluster.assert_all_at(&tip).await;
}

async fn witness() -> Cluster {
    let witness = Cluster::of(1).await;
    fill_window(&witness).await;
    witness
}

#[tokio::test(flavor = "multi_thread")]
async fn a_whole_base_is_spread_under_load_by_starting_holders() {
    let cluster = whole().await;
    let mut holders = None;
    let tip = cluster.under_load(FIRST, async { holders = Some(spread(&cluster).await) }).await;
    cluster.assert_all_at(&tip).await;
    until_served_by(&cluster, [4, 5, 6]).await;
    let health = cluster.replica(FIRST).holders_health().await.unwrap();
    assert!(health.extents.total >= 5 && health.extents.unreadable == 0, "{health:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_holder_is_made_up_for_and_releases_its_extents_when_it_returns() {
    let (cluster, witness) = tokio::join!(whole(), witness());
    let [lost, _others @ ..] = spread(&cluster).await;
    let _spare = start(&cluster, 7).await;
    change_map(&cluster, Entry::Set(vec![Setting::DeadAfterMs(8000)])).await;
    kill(&cluster, 4, lost).await;
    until_served_by(&cluster, [5, 6, 7]).await;
    assert_right(&cluster, &witness).await;

    let extents = || {
        let names =
            std::fs::read_dir(cluster.data_dir(4.into()).join("extents")).unwrap().flatten();
        names.filter(|it| it.file_name().to_string_lossy().starts_with("extent-")).count()
    };
    assert!(extents() > 0);
    let _back = start(&cluster, 4).await;
    cluster.until("it has released them", || extents() == 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn holders_whose_fork_servers_fall_silent_fold_long_before_their_connections_break() {
    const KEEP_ALIVE_TIMEOUT: Duration = Duration::from_secs(20);
    let cluster = whole().await;
    admin(&cluster, AdminCommand::HandOver { to: Some(FIRST) }, false).await.unwrap();
    let _holders = spread(&cluster).await;
    let floor = || cluster.replica(FIRST).map().floor;
    let first = cluster.commit(FIRST).await.number;
    cluster.under_load(FIRST, cluster.until("all fold", || floor().drop_to > first)).await;

    // These two holders pull from these two servers, and no layer goes without one of them.
    cluster.wire.cut_calls(&[4, 5].map(ServerId), &[2, 3].map(ServerId));
    let (tip, began) = (cluster.commit(FIRST).await.number, Instant::now());
    cluster.under_load(FIRST, cluster.until("they fold on", || floor().drop_to > tip)).await;
    assert!(began.elapsed() < KEEP_ALIVE_TIMEOUT, "it took {:?}", began.elapsed());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retired_holders_successor_answers_alone() {
    let (cluster, witness) = tokio::join!(whole(), witness());
    let first = spread(&cluster).await;
    let _successor = start(&cluster, 7).await;
    change_map(&cluster, Entry::Retire(ServerId(4))).await;
    until_served_by(&cluster, [5, 6, 7]).await;
    assert_right(&cluster, &witness).await;
    until_served_by(&cluster, [5, 6, 7]).await;
    drop(first);
    cluster.assert_all_at(&*cluster.commit(FIRST).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn all_restart_with_a_holder_on_an_old_disk_and_a_voter_on_an_empty_one() {
    let (cluster, witness) = tokio::join!(whole(), witness());
    let [holder, fifth, sixth] = spread(&cluster).await;
    let (dir, old) = (cluster.data_dir(4.into()), cluster.dir.path().join("old"));
    kill(&cluster, 4, holder).await;
    copy_dir(&dir, &old);
    let holder = start(&cluster, 4).await;
    assert_right(&cluster, &witness).await;

    for (id, holder) in (4..).zip([holder, fifth, sixth]) {
        kill(&cluster, id, holder).await;
    }
    cluster.wipe(ServerId(3)).await;
    for id in cluster.ids() {
        cluster.kill(id).await;
    }
    std::fs::remove_dir_all(&dir).unwrap();
    std::fs::rename(old, dir).unwrap();
    let (_old, others) =
        (start(&cluster, 4).await, [start(&cluster, 5).await, start(&cluster, 6).await]);
    cluster.start_all(1..=3).await;
    assert!(!cluster.current(ServerId(3)).await.floor_needs().has_base);
    assert_right(&cluster, &witness).await;
    until_served_by(&cluster, [4, 5, 6]).await;
    drop(others);
    cluster.assert_all_at(&*cluster.commit(FIRST).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_holder_refuses_another_holders_directory() {
    let cluster = whole().await;
    let [holder, _others @ ..] = spread(&cluster).await;
    kill(&cluster, 4, holder).await;
    copy_dir(&cluster.data_dir(4.into()), &cluster.data_dir(7.into()));
    let refusal = try_start(&cluster, 7).await.err().unwrap();
    assert!(refusal.message.contains("belongs to server 4"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_joins_by_one_copy_while_the_floor_rises_and_can_be_made_an_archive() {
    let (cluster, new) = (whole().await, ServerId(8));
    let _holders = spread(&cluster).await;
    cluster.edit(new, |config| *config.members.last_mut().unwrap() = member(new, Role::Follower));
    fill_window(&cluster).await;
    for _ in 0..HISTORY_BLOCKS {
        cluster.commit_leaves(FIRST, 4000).await;
    }
    // The window passes many times while its layers are copied.
    cluster.wire.throttle_calls_of(new, 500_000);
    let (mut copies, mut store) = (0, None);
    let join = async {
        cluster.start(new).await;
        let count = || {
            let now = cluster.replica(new).store().ok().map(|store| store.floor_needs().has_base);
            copies += usize::from(std::mem::replace(&mut store, now).is_none() && now.is_some());
            copies > 1 || cluster.status(new).phase == forkwood_replica::Phase::Serving
        };
        cluster.until("it serves", count).await;
    };
    let tip = cluster.under_load(FIRST, join).await;
    assert_eq!((copies, store), (1, Some(false)));
    cluster.wire.heal();
    cluster.assert_all_at(&tip).await;

    cluster.kill(new).await;
    cluster.edit(new, |config| config.store.archive = true);
    let tip = cluster.under_load(FIRST, cluster.start_all([new])).await;
    cluster.assert_all_at(&tip).await;
    assert!(cluster.current(new).await.floor_needs().has_base);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_command_sheds_a_copy_that_the_operator_has_not_given_up() {
    let cluster = whole().await;
    let _holders = spread(&cluster).await;
    let remove = |id| AdminCommand::Remove { id: ServerId(id) };
    let refusals = [
        (AdminCommand::ChangeMap(Entry::Set(vec![Setting::Copies(2)])), "must be confirmed"),
        (AdminCommand::retire(ServerId(4)), "no room for 3 copies"),
        (remove(4), "is still a holder"),
    ];
    for (command, why) in refusals {
        let refusal = admin(&cluster, command, false).await.unwrap_err();
        assert!(refusal.contains(why), "{refusal}");
    }
    let map = cluster.replica(FIRST).map();
    assert!(map.settings.copies == 3 && map.holders.values().all(|it| !it.is_retiring));

    admin(&cluster, remove(4), true).await.unwrap();
    let refusal = admin(&cluster, remove(5), true).await.unwrap_err();
    assert!(refusal.contains("has 1 of the 2 copies"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_copy_is_released_for_a_holder_that_has_just_become_uncallable() {
    let (cluster, uncallable) = (whole().await, ServerId(7));
    let _holders = spread(&cluster).await;
    until_served_by(&cluster, [4, 5, 6]).await;
    let (_new, map) = (start(&cluster, 7).await, || cluster.replica(FIRST).map());
    cluster.until("it has joined", || map().holders.contains_key(&uncallable)).await;
    cluster.wire.cut_calls(&cluster.ids(), &[uncallable]);
    let mut untouched = map().extents.clone();
    untouched.retain(|_, all| {
        all.iter().all(|it| it.holder != uncallable && it.stage == Stage::Serving)
    });
    change_map(&cluster, Entry::Retire(ServerId(4))).await;
    // Until it has missed so many calls that it counts as silent.
    let start = Instant::now();
    while start.elapsed() < Duration::from_secs(20) {
        let map = map();
        for &extent in untouched.keys() {
            let mut others = map.holdings(extent).iter().filter(|it| it.holder != uncallable);
            assert!(others.all(|it| it.stage != Stage::Leaving), "{extent} is released");
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}
