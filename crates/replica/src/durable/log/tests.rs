//! The log against openraft's own suite, and against power loss, a full disk and damage.

use super::*;
use crate::schema::consensus::{Action, Leadership, Submission, Voters};
use forkwood_disk::Simulator;
use forkwood_store::{Candidate, Command};
use forkwood_trees::ServerId;
use futures::{Stream, TryStreamExt};
use openraft::{
    EntryPayload, RaftSnapshotBuilder, Snapshot,
    alias::{SnapshotMetaOf, SnapshotOf},
    storage::{EntryResponder, RaftLogStorageExt, RaftStateMachine},
    testing::log::Suite,
};
use rand::{Rng, SeedableRng, rngs::StdRng};
use tempfile::TempDir;

const SEGMENT_BYTES: u64 = 2000;

/// The suite needs a state machine that takes entries with gaps, which the real one does not.
#[derive(Clone, Default)]
struct Positions {
    applied: SnapshotMetaOf<Types>,
    snapshot: Arc<Mutex<Option<SnapshotOf<Types, ()>>>>,
}

impl RaftSnapshotBuilder<Types> for Positions {
    type SnapshotData = ();

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, ()>> {
        let snapshot = Snapshot { meta: self.applied.clone(), snapshot: () };
        Ok(self.snapshot.lock().insert(snapshot).clone())
    }
}

impl RaftStateMachine<Types> for Positions {
    type SnapshotData = ();
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, Voters)> {
        Ok((self.applied.last_log_id, self.applied.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            consensus::advance(&mut self.applied, &entry);
            responder.into_iter().for_each(|responder| responder.send(()));
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMetaOf<Types>, _: ()) -> io::Result<()> {
        self.applied = meta.clone();
        self.build_snapshot().await.map(drop)
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, ()>>> {
        Ok(self.snapshot.lock().clone())
    }
}

struct Builder;

impl openraft::testing::log::StoreBuilder<Types, Log, Positions, TempDir> for Builder {
    async fn build(&self) -> Result<(TempDir, Log, Positions), openraft::StorageError<Types>> {
        let dir = TempDir::new().unwrap();
        // So small that most entries are read back from disk.
        let log = Log::open(&Disk::default(), dir.path(), 64).unwrap();
        Ok((dir, log, Positions::default()))
    }
}

#[tokio::test]
async fn passes_the_openraft_suite() {
    Suite::test_all(Builder).await.unwrap();
}

pub fn entry(term: u64, index: u64) -> Entry {
    let steps = vec![(term + index) as u8; 100 + 37 * (index as usize % 20)].into();
    let (attempt, base, trees, metadata) = Default::default();
    let action =
        Action::Chain(Command::Commit(Candidate { attempt, base, trees, metadata, steps }));
    Entry {
        log_id: LogId::new(Leadership { term, node_id: ServerId(1) }, index),
        payload: EntryPayload::Normal(Submission {
            origin: ServerId(1),
            nonce: index.into(),
            action,
        }),
    }
}

/// The entries, and one record of each other kind, encoded.
pub fn records(entries: Vec<Entry>) -> Vec<Vec<u8>> {
    let first = entries[0].log_id;
    let last = entries.last().map(|entry| entry.log_id);
    let others = [
        Record::Vote(Vote::new(1, ServerId(1))),
        Record::TruncateAfter(last),
        Record::PurgeThrough(first),
    ];
    let records = entries.into_iter().map(Record::Entry).chain(others);
    records.map(|record| crate::schema::codec::encode(&record)).collect()
}

pub fn write_segment(disk: &Disk, dir: &Path, records: &[Vec<u8>]) {
    disk.create_dir(dir).unwrap();
    let path = dir.join("000000000000");
    let opened = forkwood_disk::Journal::open(disk, &path, segments::MAGIC, segments::VERSION);
    let mut journal = opened.unwrap().0;
    records.iter().for_each(|record| journal.append(record).unwrap());
}

/// The vote, the purged id and the entries, encoded.
async fn contents(log: &mut Log) -> Vec<u8> {
    let entries = log.try_get_log_entries(..).await.unwrap();
    let index = log.index();
    crate::schema::codec::encode(&(index.vote, index.purged, entries))
}

fn random_record(log: &Log, term: &mut u64, rng: &mut StdRng) -> Record {
    let (ids, next) = {
        let index = log.index();
        let ids: Vec<_> = index.slots(..).map(|slot| slot.id).collect();
        (ids, index.last().map_or(0, |last| last.index + 1))
    };
    let some_id = ids.get(rng.random_range(0..=ids.len())).copied();
    match (rng.random_range(0..12), some_id) {
        (0, _) => Record::Vote(Vote::new(*term, ServerId(1))),
        (1, Some(id)) => {
            *term += 1;
            Record::TruncateAfter(Some(id))
        }
        (2, Some(id)) => Record::PurgeThrough(id),
        _ => Record::Entry(entry(*term, next)),
    }
}

#[tokio::test]
async fn after_power_loss_it_holds_what_was_acknowledged_and_at_most_one_change_more() {
    for seed in 0..150 {
        let (mut rng, mut term) = (StdRng::seed_from_u64(seed), 1);
        let (dir, image) = (TempDir::new().unwrap(), TempDir::new().unwrap());
        let simulator = Simulator::new(dir.path()).unwrap();
        let mut log = Log::open(&simulator.disk(), &dir.path().join("log"), SEGMENT_BYTES).unwrap();
        simulator.cut_power_after(rng.random_range(0..300));
        let mut acknowledged = contents(&mut log).await;
        while log.write_durably(vec![random_record(&log, &mut term, &mut rng)]).await.is_ok() {
            acknowledged = contents(&mut log).await;
        }
        let allowed = [acknowledged, contents(&mut log).await];
        log.close().await;

        simulator.crash_image(&image.path().join("disk"), seed).unwrap();
        let reopened = Log::open(&Disk::default(), &image.path().join("disk/log"), SEGMENT_BYTES);
        assert!(allowed.contains(&contents(&mut reopened.unwrap()).await), "seed {seed}");
    }
}

#[tokio::test]
async fn an_entry_that_would_leave_a_hole_is_refused() {
    let dir = TempDir::new().unwrap();
    let open = || Log::open(&Disk::default(), dir.path(), SEGMENT_BYTES).unwrap();
    let mut log = open();
    log.blocking_append([entry(1, 0)]).await.unwrap();
    for entries in [vec![entry(1, 2)], vec![entry(1, 1), entry(1, 3)]] {
        assert!(log.blocking_append(entries).await.is_err());
    }
    log.close().await;
    assert_eq!(open().index().last(), Some(entry(1, 0).log_id));
}

#[tokio::test]
async fn purged_segments_are_deleted() {
    let dir = TempDir::new().unwrap();
    let mut log = Log::open(&Disk::default(), dir.path(), SEGMENT_BYTES).unwrap();
    log.save_vote(&Vote::new(1, ServerId(1))).await.unwrap();
    for index in 0..100 {
        log.blocking_append([entry(1, index)]).await.unwrap();
    }
    log.purge(entry(1, 97).log_id).await.unwrap();
    log.flush().await.unwrap();
    log.flush().await.unwrap();
    let before = contents(&mut log).await;
    log.close().await;
    assert!(Disk::default().list(dir.path()).unwrap().len() <= 2);
    let mut log = Log::open(&Disk::default(), dir.path(), SEGMENT_BYTES).unwrap();
    assert_eq!(contents(&mut log).await, before);
}

#[tokio::test]
async fn a_deleted_segment_may_come_back_as_zeros_and_no_other_may() {
    let dir = TempDir::new().unwrap();
    let open = || Log::open(&Disk::default(), dir.path(), SEGMENT_BYTES);
    let zero = |number: u64| std::fs::write(dir.path().join(format!("{number:012}")), [0; 2000]);
    let mut log = open().unwrap();
    log.save_vote(&Vote::new(1, ServerId(1))).await.unwrap();
    for index in 0..100 {
        log.blocking_append([entry(1, index)]).await.unwrap();
    }
    log.purge(entry(1, 50).log_id).await.unwrap();
    log.flush().await.unwrap();
    let before = contents(&mut log).await;
    log.close().await;
    let kept = log.segment_numbers().await.unwrap();

    zero(kept.start - 1).unwrap();
    verify(&Disk::default(), dir.path()).unwrap();
    let mut log = open().unwrap();
    assert_eq!(contents(&mut log).await, before);
    log.close().await;
    for needed in kept.start..kept.end - 1 {
        zero(needed).unwrap();
        assert_eq!(open().err().unwrap().kind(), io::ErrorKind::InvalidData);
    }
}

#[tokio::test]
async fn a_flipped_bit_is_reported_and_never_read() {
    let dir = TempDir::new().unwrap();
    let mut log = Log::open(&Disk::default(), dir.path(), SEGMENT_BYTES).unwrap();
    for index in 0..40 {
        log.blocking_append([entry(1, index)]).await.unwrap();
    }
    log.flush().await.unwrap();
    let names = Disk::default().list(dir.path()).unwrap();
    let flip = |name: &String, rng: &mut StdRng| {
        let whole = std::fs::read(dir.path().join(name)).unwrap();
        let mut bytes = whole.clone();
        bytes[rng.random_range(0..whole.len())] ^= 1 << rng.random_range(0..8);
        std::fs::write(dir.path().join(name), bytes).unwrap();
        whole
    };
    let mut rng = StdRng::seed_from_u64(1);
    let whole = flip(&names[0], &mut rng);
    assert!(log.try_get_log_entries(..).await.is_err() && log.is_damaged());
    std::fs::write(dir.path().join(&names[0]), whole).unwrap();
    log.close().await;

    for name in names.iter().cycle().take(300) {
        let whole = flip(name, &mut rng);
        let error = Log::open(&Disk::default(), dir.path(), SEGMENT_BYTES).err().unwrap();
        assert_eq!(error.kind(), io::ErrorKind::InvalidData);
        std::fs::write(dir.path().join(name), whole).unwrap();
    }
}

/// Figure 8 of the Raft paper. This voter led term 3 and wrote index 1 alone. Term 2's entry at
/// that index was committed later, and reached its store by a state copy or the feed.
#[tokio::test]
async fn a_log_that_contradicts_the_store_is_dropped_and_one_that_agrees_is_kept() {
    for (applied, kept) in [(entry(2, 1), vec![]), (entry(3, 1), vec![0, 1, 2])] {
        let dir = TempDir::new().unwrap();
        let mut log = Log::open(&Disk::default(), dir.path(), SEGMENT_BYTES).unwrap();
        log.blocking_append([entry(1, 0), entry(3, 1), entry(3, 2)]).await.unwrap();
        log.skip_to(applied.log_id).await.unwrap();
        let served = log.message(0..3).await.unwrap();
        assert_eq!(Vec::from_iter(served.iter().map(|entry| entry.log_id.index)), kept);
        assert!(log.index().continues(applied.log_id));
    }
}

#[tokio::test]
async fn what_raft_gathers_to_apply_holds_no_submission_but_every_change_of_voters() {
    let dir = TempDir::new().unwrap();
    let mut log = Log::open(&Disk::default(), dir.path(), SEGMENT_BYTES).unwrap();
    let mut entries = Vec::from_iter((0..50).map(|index| entry(1, index)));
    let voters = openraft::Membership::new_with_defaults(vec![[ServerId(1)].into()], []);
    entries[20].payload = EntryPayload::Membership(voters);
    log.blocking_append(entries.clone()).await.unwrap();
    let gathered: Vec<Entry> = log.entries_stream(10..50).await.try_collect().await.unwrap();
    let outline = |entry: &Entry| (entry.log_id, consensus::voters(entry));
    assert!(gathered.iter().map(outline).eq(entries[10..].iter().map(outline)));
    assert!(gathered.iter().all(|entry| consensus::submission(entry).is_none()));
}

#[tokio::test]
async fn no_entry_is_acknowledged_in_a_segment_that_has_been_deleted() {
    let dir = TempDir::new().unwrap();
    let open = || Log::open(&Disk::default(), dir.path(), SEGMENT_BYTES).unwrap();
    let mut log = open();
    log.blocking_append([entry(1, 0)]).await.unwrap();
    std::fs::remove_file(dir.path().join("000000000000")).unwrap();
    for index in 1..3 {
        log.blocking_append([entry(1, index)]).await.unwrap();
    }
    let acknowledged = contents(&mut log).await;
    log.close().await;
    assert_eq!(contents(&mut open()).await, acknowledged);
}
