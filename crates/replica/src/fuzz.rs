//! Mutated messages, stamps and log records are refused or accepted, and never cause a panic.

use crate::{
    AdminCommand, Member, Role,
    durable::log::{Log, tests as log},
    peer::{Feed, Request},
    schema::{
        codec::{decode, encode},
        consensus::{Action, Entry, Leadership, LogId, Submission, Vote},
        position::Position,
        status::Order,
    },
};
use forkwood_trees::{AttemptId, ServerId};
use openraft::{BasicNode, EntryPayload, Membership, raft::AppendEntriesRequest};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use std::collections::BTreeMap;

fn mutate(bytes: &[u8], rng: &mut StdRng) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for _ in 0..rng.random_range(1..4) {
        // Lengths and indices are near the front.
        let reach = if rng.random() { bytes.len().min(12) } else { bytes.len() };
        let at = rng.random_range(0..=reach);
        match rng.random_range(0..4) {
            0 => bytes.truncate(at),
            1 => drop(bytes.splice(at..(at + 1).min(bytes.len()), encode(&u64::MAX))),
            2 => bytes.insert(at, rng.random()),
            _ => bytes.get_mut(at).into_iter().for_each(|byte| *byte = rng.random()),
        }
    }
    bytes
}

fn entries() -> Vec<Entry> {
    let voters: Membership<_, _> = BTreeMap::from([(ServerId(1), BasicNode::new("a:1"))]).into();
    let action = Action::AddFollower { id: ServerId(4), address: "b:2".into() };
    let joins = EntryPayload::Normal(Submission { origin: ServerId(4), nonce: 7, action });
    let with = |index, payload| Entry { payload, ..log::entry(1, index) };
    vec![log::entry(1, 0), with(1, EntryPayload::Membership(voters)), with(2, joins)]
}

#[test]
fn messages_and_stamps() {
    let vote = Vote::new(1, ServerId(1));
    let last = Some(LogId::new(Leadership { term: 1, node_id: ServerId(1) }, 9));
    let append =
        AppendEntriesRequest { vote, prev_log_id: last, entries: entries(), leader_commit: last };
    let new = Member { id: ServerId(4), address: "b:2".into(), role: Role::Voter };
    let command = AdminCommand::ReplaceVoter { old: ServerId(1), new };
    let position = entries().iter().fold(Position::default(), |at, entry| at.after(entry, false).0);
    let samples = [
        encode(&Request::Append(append)),
        encode(&Request::Admin(Order {
            attempt: AttemptId(5),
            command,
            accepted: <_>::default(),
            leader_before: ServerId(1),
        })),
        encode(&Feed {
            entries: Some(entries()),
            previous: None,
            membership: 0,
            committed: 3,
            in_touch: true,
            leader: None,
            publications: vec![None],
        }),
        position.stamp(),
    ];
    let (mut rng, mut accepted) = (StdRng::seed_from_u64(1), 0);
    for _ in 0..200_000 {
        let bytes = mutate(samples.choose(&mut rng).unwrap(), &mut rng);
        accepted += u32::from(decode::<Request>("", &bytes).is_ok());
        if let Ok(Feed { entries: Some(entries), .. }) = decode("", &bytes) {
            entries.iter().for_each(|entry| drop(position.after(entry, false)));
        }
        if let Ok(position) = Position::from_stamp(&bytes) {
            position.members().for_each(drop);
        }
    }
    assert!((1000..190_000).contains(&accepted), "{accepted} were accepted");
}

#[tokio::test]
async fn log_records_with_good_checksums() {
    let (mut rng, mut accepted) = (StdRng::seed_from_u64(2), 0);
    let dir = tempfile::TempDir::new().unwrap();
    let simulator = forkwood_disk::Simulator::new(dir.path()).unwrap();
    for round in 0..2000 {
        let mut records = log::records(entries());
        let path = dir.path().join(round.to_string());
        let victim = rng.random_range(0..records.len());
        records[victim] = mutate(&records[victim], &mut rng);
        log::write_segment(&simulator.disk(), &path, &records);
        match Log::open(&simulator.disk(), &path, 1 << 20) {
            Ok(log) => {
                accepted += 1;
                log.index().tail_within(0);
                log.message(0..u64::MAX).await.unwrap();
            }
            Err(error) => assert_eq!(error.kind(), std::io::ErrorKind::InvalidData),
        }
    }
    assert!((20..1900).contains(&accepted), "{accepted} were accepted");
}
