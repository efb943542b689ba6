//! The bytes that version 0.1.0 stored for each variant of the log's records, and for a stamp.
//!
//! Postcard names nothing, so the order of variants and fields is the format, in openraft's types
//! too. A new variant goes last and gets a line here. No line may change.

mod messages;

use crate::durable::log::Log;
use crate::schema::codec;
use crate::schema::consensus::{Action, Entry, Leadership, LogId, MemberChange, Submission, Vote};
use crate::schema::histories::{Declared, FirstIntake};
use crate::schema::identities::IdentityEntry;
use crate::schema::pins::{OldAuthorities, Pin, Pins};
use crate::schema::position::Position;
use forkwood_disk::{Disk, Journal};
use forkwood_store::{Command, HistoryId, Stock};
use forkwood_trees::{AttemptId, ServerId};
use openraft::{BasicNode, EntryPayload, Membership};
use serde::{Serialize, de::DeserializeOwned};
use std::collections::{BTreeMap, BTreeSet};

#[track_caller]
fn assert_stored_as<T: Serialize + DeserializeOwned>(value: T, golden: &str) {
    assert_eq!(hex::encode(codec::encode(&value)), golden);
    let decoded: T = codec::decode("golden bytes", &hex::decode(golden).unwrap()).unwrap();
    assert_eq!(hex::encode(codec::encode(&decoded)), golden);
}

/// Stored as `0302` and the index.
fn log_id(index: u64) -> LogId {
    LogId::new(Leadership { term: 3, node_id: ServerId(2) }, index)
}

#[test]
fn actions() {
    assert_stored_as(Action::Chain(Command::Nothing), "0006");
    assert_stored_as(Action::AddFollower { id: ServerId(4), address: "d".into() }, "01040164");
    assert_stored_as(Action::RemoveFollower { id: ServerId(4) }, "0204");
    let change = MemberChange { add: Some((ServerId(4), "d".into())), remove: Some(ServerId(5)) };
    assert_stored_as(Action::ChangeMembers { attempt: AttemptId(7), change }, "0307010401640105");
    assert_stored_as(Action::SetArchive { id: ServerId(4), is_archive: true }, "040401");
    let names = ["b".to_owned().try_into().unwrap()].into_iter().collect();
    assert_stored_as(Action::Revoke { names, by: Some("a".into()) }, "05010162010161");
    let first = forkwood_trees::BlockNumber(9);
    assert_stored_as(Action::ArchivedFrom { id: ServerId(4), first }, "070409");
    assert_stored_as(Action::Identity(IdentityEntry::Name(ServerId(4), "d".into())), "0b00040164");
    let leaver = IdentityEntry::Leaver(ServerId(4), "d".into());
    assert_stored_as(Action::Identity(leaver), "0b04040164");
    assert_stored_as(
        Action::Identity(IdentityEntry::Forget(ServerId(4), "d".into())),
        "0b01040164",
    );
    let [trusted, of_servers] = ["a", "b"].map(|name| [name.into()].into());
    let authorities = IdentityEntry::Authorities(OldAuthorities { trusted, of_servers });
    assert_stored_as(Action::Identity(authorities), "0b02010161010162");
    let pins = [Pin::Awaited("a".into()), Pin::Key("b".into()), Pin::Closed];
    let pins = IdentityEntry::Pins(Pins((1..).map(ServerId).zip(pins).collect()));
    assert_stored_as(Action::Identity(pins), "0b030301000161020101620302");
    let stock = Stock { blocks: [first..=first].into_iter().collect(), orders: <_>::default() };
    let declared = Declared { history: HistoryId(3), tip: first, stock };
    let written = declared.stock.blocks.clone();
    let had = FirstIntake { folded: first, written: written.clone(), skipped: <_>::default() };
    let had =
        Action::HistoryHad { id: ServerId(4), declared: declared.clone(), intake: had.into() };
    assert_stored_as(had, "0f04030901090a000901090a00");
    let (id, intake) =
        (ServerId(4), forkwood_store::Intake { folded: first, written, ..Default::default() });
    let has = Action::HistoryHas { id, declared: declared.clone(), intake: intake.into() };
    assert_stored_as(has, "1204030901090a000901090a000000");
    let (history, blocks) = (declared.history, declared.stock.blocks.clone());
    assert_stored_as(Action::HistoryTakes { id, history, blocks }, "10040301090a");
    assert_stored_as(Action::Archived { id, declared }, "0904030901090a00");
    let (attempt, version) = (AttemptId(7), forkwood_store::ClusterVersion(9));
    assert_stored_as(Action::RaiseClusterVersion { attempt, version }, "110709");
    assert_stored_as(Action::Demote { id: ServerId(4) }, "1304");
    assert_stored_as(Action::ExpectArchive { id: ServerId(4), address: "d".into() }, "0d040164");
    assert_stored_as(Action::ExpectHistory { id: ServerId(4), address: "d".into() }, "0e040164");
}

#[test]
fn held_heads() {
    use crate::schema::{held_heads::HeldHead, registry::Registry};
    use forkwood_trees::{BlockNumber, HeadHold, Height};
    let hold = HeadHold { id: 7, seq: 2, head: Some(BlockNumber(9)) };
    let mut held = HeldHead { identity: "a".into(), name: "b".into(), hold, height: Height(8) };
    assert_stored_as(Action::HoldHead(held.clone()), "0a016101620702010908");
    held.hold.id = u128::MAX;
    let stored = r#"{"held_heads":[{"identity":"a","name":"b",
        "hold":{"id":340282366920938463463374607431768211455,"seq":2,"head":9},"height":8}]}"#;
    let heads = Registry::from_json(stored).unwrap().held_heads;
    assert_eq!(Vec::from_iter(heads.live(Height(0))), [(&held, BlockNumber(9))]);
}

#[test]
fn entries_and_votes() {
    let entry = |payload| Entry { log_id: log_id(9), payload };
    assert_stored_as(entry(EntryPayload::Blank), "03020900");
    let submission =
        Submission { origin: ServerId(4), nonce: 5, action: Action::Chain(Command::Nothing) };
    assert_stored_as(entry(EntryPayload::Normal(submission)), "0302090104050006");
    let nodes =
        BTreeMap::from([(ServerId(1), BasicNode::new("a")), (ServerId(2), BasicNode::new("b"))]);
    let joint =
        Membership::new(vec![BTreeSet::from([ServerId(1)]), BTreeSet::from([ServerId(2)])], nodes)
            .unwrap();
    assert_stored_as(entry(EntryPayload::Membership(joint)), "03020902020101010202010161020162");
    assert_stored_as(Vote::new(3, ServerId(2)), "030200");
    assert_stored_as(Vote::new_committed(3, ServerId(2)), "030201");
}

#[tokio::test]
async fn a_segment_with_every_kind_of_record() {
    let (dir, disk) = (tempfile::tempdir().unwrap(), Disk::default());
    let segment = dir.path().join("000000000001");
    let (mut journal, _) = Journal::open(&disk, &segment, *b"FWRAFLOG", 1).unwrap();
    let entries = ["0003020000", "0003020100", "0003020200"];
    let vote = "01030201";
    let truncate_after_1 = "0201030201";
    let purge_through_0 = "03030200";
    let committed_1 = "04030201";
    for record in entries.into_iter().chain([vote, truncate_after_1, purge_through_0, committed_1])
    {
        journal.append(&hex::decode(record).unwrap()).unwrap();
    }
    journal.sync().unwrap();

    let log = Log::open(&disk, dir.path(), 1 << 20).unwrap();
    assert_eq!(log.index().vote, Some(Vote::new_committed(3, ServerId(2))));
    assert_eq!(log.index().purged, Some(log_id(0)));
    assert_eq!(log.index().last(), Some(log_id(1)));
    assert_eq!(log.index().committed, Some(log_id(1)));
    log.close().await;
}

#[tokio::test]
async fn a_note_of_a_chosen_entry_and_an_earlier_releases_log_without_one() {
    use openraft::{EntryPayload, storage::RaftLogStorageExt};
    let (committed_to_0, chosen_to_1) = ("04030200", "05030201");
    for (then, chosen) in [(committed_to_0, 2), (chosen_to_1, 1)] {
        let (dir, disk) = (tempfile::tempdir().unwrap(), Disk::default());
        let segment = dir.path().join("000000000001");
        let (mut journal, _) = Journal::open(&disk, &segment, *b"FWRAFLOG", 1).unwrap();
        for record in ["01030201", "0003020000", "0003020100", "0003020200", then] {
            journal.append(&hex::decode(record).unwrap()).unwrap();
        }
        journal.sync().unwrap();
        // No later entry passes for chosen.
        for index in 3..6 {
            let mut log = Log::open(&disk, dir.path(), 1 << 20).unwrap();
            assert_eq!(log.index().chosen(), Some(log_id(chosen)));
            let entry = Entry { log_id: log_id(index), payload: EntryPayload::Blank };
            log.blocking_append([entry]).await.unwrap();
            log.close().await;
        }
    }
}

#[test]
fn a_stamp() {
    let last = "01030209";
    let cluster = "0163";
    let founding = "02f1f2";
    // One leap of the numbers, at index 8 in term 1,000,000,000.
    let leaps = "018094ebdc030208";
    let (voters, followers) = ("0103020701010101010161", "01040164");
    let stamp = hex::decode([last, cluster, founding, leaps, voters, followers].concat()).unwrap();
    let position = Position::from_stamp(&stamp).unwrap();
    assert_eq!(position.last, Some(log_id(9)));
    assert_eq!(position.cluster, "c");
    assert_eq!(position.founding, [0xf1, 0xf2]);
    assert_eq!(*position.voters.log_id(), Some(log_id(7)));
    let members: Vec<_> = position.members().map(|member| (member.id, member.address)).collect();
    assert_eq!(members, [(ServerId(1), "a".to_owned()), (ServerId(4), "d".to_owned())]);
    assert!(position.is_voter(ServerId(1)) && !position.is_voter(ServerId(4)));

    // A goal of voter 2 at "b" without server 1, and voter 3 once at "c".
    let stamp = [stamp, hex::decode("0101020162010101030163").unwrap()].concat();
    let position = Position::from_stamp(&stamp).unwrap();
    assert_eq!(position.goal().voter_ids(), BTreeSet::from([ServerId(2)]));
    assert_eq!(position.stamp(), stamp);

    // Server 4 is an archive.
    let stamp = [stamp, hex::decode("0104").unwrap()].concat();
    let position = Position::from_stamp(&stamp).unwrap();
    assert_eq!(position.archives, BTreeSet::from([ServerId(4)]));
    assert_eq!(position.stamp(), stamp);

    let with_registry = [&stamp, &b"\x11{\"revoked\":[\"b\"]}"[..]].concat();
    let revoked = Position::from_stamp(&with_registry).unwrap().registry.revoked;
    assert_eq!(Vec::from_iter(revoked.into_iter().map(String::from)), ["b"]);
}

#[test]
fn a_stamp_with_the_table_of_proposals() {
    let mut position = Position::default();
    let rest = hex::encode(position.stamp());
    let mut stamp_after = |index, action: &[&str]| {
        let action: Action = codec::decode("it", &hex::decode(action.concat()).unwrap()).unwrap();
        let payload = EntryPayload::Normal(Submission { origin: ServerId(2), nonce: 0, action });
        let stamp = position.after(&Entry { log_id: log_id(index), payload }, false).0.stamp();
        position = Position::from_stamp(&stamp).unwrap();
        assert_eq!(position.last, Some(log_id(index)));
        hex::encode(stamp)
    };
    // Server 4 keeps proposal 7, and is in run 6 since roll call 1.
    let (kept, servers) = ("07000104", "0104010601");
    let stamp = stamp_after(9, &["08", "01010000", "01", kept, "010401010601"]);
    assert_eq!(stamp, ["02", "01030209", "01010000", "01", kept, servers, &rest].concat());
    // Roll call 2 looks for proposal 8. The end stays as it was, so it is not saved again.
    let (missing, progress) = ("080102", "02020100");
    let table = [progress, "02", missing, kept, servers, &rest].concat();
    assert_eq!(
        stamp_after(10, &["08", progress, "01", missing, "00"]),
        format!("020103020a{table}")
    );
    // An entry that was planned from an older table does nothing.
    assert_eq!(stamp_after(11, &["08", progress, "010702", "00"]), format!("020103020b{table}"));
}

#[test]
fn only_a_leap_of_the_terms_skips_numbers() {
    let in_term = |term| LogId::new(Leadership { term, node_id: ServerId(2) }, 9);
    let skipped = |before, next| {
        let mut position = Position::default();
        position.last = Some(in_term(before));
        position.numbers_skipped_by(in_term(next))
    };
    assert_eq!(skipped(3, 1_000_000_000), forkwood_trees::BlockNumber::LEAP);
    assert_eq!(skipped(1_000_000_000, 1_000_000_001), 0);
}
