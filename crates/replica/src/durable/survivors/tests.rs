use super::*;
use crate::durable::log::Log;
use crate::schema::consensus::{Action, Leadership, LogId, Submission};
use crate::schema::held_heads::HeldHead;
use forkwood_disk::Disk;
use forkwood_store::{Candidate, Options, Setting};
use forkwood_store::{RAFT, RAFT_LOG};
use forkwood_trees::{
    AttemptId, ChainVersion, Field, HeadHold, Height, Op, ServerId, TreeId, Write,
};
use openraft::storage::{IOFlushed, RaftLogStorage};
use tempfile::{TempDir, tempdir};

fn id(term: u64, index: u64) -> LogId {
    LogId::new(Leadership { term, node_id: ServerId(term) }, index)
}

fn stamp(cluster: &str) -> Vec<u8> {
    let mut position = Position::default();
    (position.last, position.cluster) = (Some(id(0, 0)), cluster.into());
    position.stamp()
}

fn new_store() -> (Store, TempDir) {
    let dir = tempdir().unwrap();
    Store::create(dir.path(), &Default::default(), 16, &Options::default(), &|_| ()).unwrap();
    (Store::open(dir.path(), Options::default()).unwrap(), dir)
}

/// Each follows the one before.
async fn candidates(notes: std::ops::Range<u64>) -> Vec<Candidate> {
    let ((store, _dir), mut candidates) = (new_store(), Vec::new());
    for note in notes {
        let mut fork = store.fork(None).unwrap();
        let write = Write::default().with(TreeId::NOTES, [Field::from(note)]);
        fork.run_one(Op::Write(write.into())).await.unwrap();
        candidates.push(fork.propose(AttemptId(note.into()), Vec::new()).await.unwrap());
        store.commit(&mut fork, Vec::new()).await.unwrap();
    }
    candidates
}

/// A directory whose log has these commands, each in its term, and knows the first to be committed.
async fn voter(commands: Vec<(u64, Command)>) -> TempDir {
    voter_with(commands.into_iter().map(|(term, it)| (term, Action::Chain(it))).collect()).await
}

async fn voter_with(actions: Vec<(u64, Action)>) -> TempDir {
    let dir = tempdir().unwrap();
    let mut log = Log::open(&Disk::default(), &dir.path().join(RAFT).join(RAFT_LOG), 1).unwrap();
    log.skip_to(id(0, 0)).await.unwrap();
    for ((term, action), index) in actions.into_iter().zip(1..) {
        let submission = Submission { origin: ServerId(1), nonce: 0, action };
        let payload = openraft::EntryPayload::Normal(submission);
        log.append([Entry { log_id: id(term, index), payload }], IOFlushed::noop()).await.unwrap();
        log.save_committed(Some(id(1, 1))).await.unwrap();
        log.flush().await.unwrap();
    }
    log.close().await;
    dir
}

#[tokio::test(flavor = "multi_thread")]
async fn the_newest_log_is_applied_and_what_it_leaves_in_doubt_gets_other_numbers() {
    let (blocks, rivals) = (candidates(1..5).await, candidates(11..17).await);
    let commit = |candidate: &Candidate| Command::Commit(candidate.clone());
    let rewind =
        Command::Rewind { attempt: AttemptId(99), from: BlockNumber(4), to: BlockNumber(3) };
    let newest = voter(vec![
        (1, commit(&blocks[0])),
        (2, commit(&blocks[1])),
        (2, commit(&blocks[2]).if_version(Some(ChainVersion(3)))),
        (2, commit(&blocks[3])),
        (2, rewind),
        (2, Command::Finalize { block: BlockNumber(2) }),
    ])
    .await;
    let longest =
        voter(blocks[..1].iter().chain(&rivals).map(|it| (1, commit(it))).collect()).await;

    let survivors = Survivors::read(&[(newest.path(), stamp("c")), (longest.path(), stamp("c"))]);
    let (store, _dir) = new_store();
    let doubts = survivors.unwrap().apply_to(&store, &|| ()).await.unwrap();
    let Renumbered { first, leap } = doubts.renumbered.unwrap();
    assert_eq!(doubts.rewinds, [[leap + 4, leap + 3].map(BlockNumber)]);
    assert_eq!(doubts.finalized, Some(BlockNumber(leap + 2)));
    assert_eq!(first, BlockNumber(2));
    assert_eq!(store.header(BlockNumber(1)).unwrap().trees, blocks[0].trees);
    assert_eq!(store.header(first).unwrap_err().code, Code::BlockPruned);
    let chain = store.chain();
    assert_eq!((chain.tip.number.0, &chain.tip.trees), (leap + 3, &blocks[2].trees));
    assert_eq!((chain.finalized.number.0, chain.next_number.0), (leap + 2, leap + 5));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hold_on_a_block_in_doubt_bars_a_guarded_rewind_as_it_did_on_the_servers() {
    let commits = candidates(1..5).await.into_iter().map(|it| Action::Chain(Command::Commit(it)));
    let hold = HeadHold { id: 1, seq: 1, head: Some(BlockNumber(3)) };
    let held = HeldHead { identity: "a".into(), name: String::new(), hold, height: Height(3) };
    let rewinds = [2, 3].map(|to: u64| {
        let (attempt, from, version) =
            (AttemptId((90 + to).into()), BlockNumber(4), ChainVersion(5));
        Action::Chain(Command::RewindIf { attempt, from, to: BlockNumber(to), version, held: None })
    });
    let actions = commits.chain([Action::HoldHead(held)]).chain(rewinds);
    let (dir, (store, _dir)) = (voter_with(actions.map(|it| (1, it)).collect()).await, new_store());
    let survivors = Survivors::read(&[(dir.path(), stamp("c"))]).unwrap();
    assert!(survivors.apply_to(&store, &|| ()).await.unwrap().renumbered.is_some());
    assert_eq!(store.tip().height, Height(3));
}

#[tokio::test(flavor = "multi_thread")]
async fn another_clusters_server_and_a_damaged_log_are_refused() {
    let dir = voter(vec![(1, Command::Nothing); 4]).await;
    let refusal = |other| {
        let stores = [(dir.path(), stamp("c")), (Path::new("follower"), stamp(other))];
        Survivors::read(&stores).err().map(|error| error.code)
    };
    assert_eq!((refusal("c"), refusal("d")), (None, Some(Code::InvalidArgument)));
    std::fs::write(dir.path().join(RAFT).join(RAFT_LOG).join(format!("{:012}", 2)), [7; 99])
        .unwrap();
    assert_eq!(refusal("c"), Some(Code::Corrupt));
}

#[tokio::test(flavor = "multi_thread")]
async fn no_log_is_applied_to_a_state_whose_blocks_have_other_numbers_by_now() {
    let commits = candidates(1..4).await.into_iter().map(|it| (1, Command::Commit(it)));
    let commits = Vec::from_iter(commits);
    let (early, late) = (voter(commits[..2].into()).await, voter(commits).await);
    let (gathered, dir) = new_store();
    let survivors = Survivors::read(&[(early.path(), stamp("c"))]).unwrap();
    let renumbered = survivors.apply_to(&gathered, &|| ()).await.unwrap().renumbered;
    let again = Survivors::read(&[(dir.path(), gathered.stamp())]).unwrap();
    assert_eq!(again.renumbered().map(|it| it.first), Some(BlockNumber(2)));
    assert_eq!(again.renumbered(), renumbered);
    let refusal = |voter: &TempDir| {
        let stores = [(dir.path(), gathered.stamp()), (voter.path(), stamp("c"))];
        Survivors::read(&stores).err().map(|error| error.code)
    };
    assert_eq!((refusal(&early), refusal(&late)), (None, Some(Code::InvalidArgument)));
}

fn set((attempt, bytes): (u128, &str)) -> (u64, Action) {
    let setting = forkwood_control::Setting::parse("log_keep_bytes", bytes).unwrap();
    let entry = forkwood_control::Entry::Set(vec![setting]);
    (1, Action::Control { attempt: Some(AttemptId(attempt)), entry })
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeated_setting_does_not_undo_a_later_one() {
    let dir = voter_with([(1, "100000000"), (2, "200000000"), (1, "100000000")].map(set).into());
    let (dir, (store, _dir)) = (dir.await, new_store());
    let survivors = Survivors::read(&[(dir.path(), stamp("c"))]).unwrap();
    survivors.apply_to(&store, &|| ()).await.unwrap();
    assert_eq!(Position::from_stamp(&store.stamp()).unwrap().log_keep_bytes(0), 200_000_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_of_an_earlier_block_ignores_the_repeated_and_refused_settings_after_it() {
    let [before, first, last, refused] =
        [(1, "100000000"), (2, "200000000"), (3, "300000000"), (4, "400000000")];
    let fence = (1, Action::Chain(Command::Fence { attempt: AttemptId(refused.0) }));
    let log = [fence].into_iter().chain([first, last, first, before, refused].map(set));
    let (dir, (store, _dir)) = (voter_with(log.collect()).await, new_store());
    let applied = Command::Administer { attempt: AttemptId(before.0), setting: Setting::Members };
    store.apply(stamp("c"), &applied, &NoPeers).await.unwrap().unwrap();

    let mut survivors = Survivors::read(&[(dir.path(), stamp("c"))]).unwrap();
    survivors.stop_at(BlockNumber(0), std::slice::from_ref(&store)).await.unwrap();
    survivors.apply_to(&store, &|| ()).await.unwrap();
    assert_eq!(Position::from_stamp(&store.stamp()).unwrap().log_keep_bytes(0), 300_000_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_logged_setting_changes_the_map_too_wherever_the_chain_is_to_end() {
    let setting = forkwood_control::Setting::parse("copies", "5").unwrap();
    let entry = forkwood_control::Entry::Set(vec![setting]);
    let dir = voter_with(vec![(1, Action::Control { attempt: Some(AttemptId(1)), entry })]).await;
    for is_cut in [false, true] {
        let (store, _dir) = new_store();
        let mut survivors = Survivors::read(&[(dir.path(), stamp("c"))]).unwrap();
        if is_cut {
            survivors.stop_at(BlockNumber(0), std::slice::from_ref(&store)).await.unwrap();
        }
        survivors.apply_to(&store, &|| ()).await.unwrap();
        assert_eq!(Position::from_stamp(&store.stamp()).unwrap().map.settings.copies, 5);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cut_state_gives_its_later_limits_to_a_further_one() {
    let [early, late] = [(1, "100000000"), (2, "200000000")];
    let (short, long) = (voter_with(vec![set(early)]), voter_with([early, late].map(set).into()));
    let (short, long) = (short.await, long.await);
    let [(cut, cut_dir), (further, further_dir)] = [(); 2].map(|()| new_store());
    let mut survivors = Survivors::read(&[(long.path(), stamp("c"))]).unwrap();
    survivors.stop_at(BlockNumber(0), std::slice::from_ref(&cut)).await.unwrap();
    survivors.apply_to(&cut, &|| ()).await.unwrap();
    let survivors = Survivors::read(&[(short.path(), stamp("c"))]).unwrap();
    survivors.apply_to(&further, &|| ()).await.unwrap();

    let both = [(cut_dir.path(), cut.stamp()), (further_dir.path(), further.stamp())];
    let survivors = Survivors::read(&both).unwrap();
    assert!(survivors.furthest == 1 && survivors.knows_more());
    survivors.apply_to(&further, &|| ()).await.unwrap();
    assert_eq!(Position::from_stamp(&further.stamp()).unwrap().log_keep_bytes(0), 200_000_000);
}

#[test]
fn a_state_that_has_applied_a_block_goes_before_one_that_has_renumbered_it() {
    let mut position = Position::from_stamp(&stamp("c")).unwrap();
    position.registry.renumbered = Some(Renumbered { first: BlockNumber(1), leap: 1 << 32 });
    let mut sources =
        [(Path::new("applied"), stamp("c")), (Path::new("gathered"), position.stamp())];
    for applied in 0..2 {
        assert_eq!(Survivors::read(&sources).unwrap().furthest, applied);
        sources.reverse();
    }
}
