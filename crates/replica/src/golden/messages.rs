//! The bytes of every log entry, and of all that servers, mirrors and backups say to each other.

use crate::backup::{BackupRequest, Batch, Notice};
use crate::durable::applier::Digest;
use crate::peer::proto::{Envelope, Piece};
use crate::peer::{Ballot, Briefing, Charter, Feed, Footprint, Health, Receipt, Request, ToLeader};
use crate::raft::{Standing, evidence::Furthest};
use crate::schema::consensus::{Entry, LogId, Types};
use crate::schema::load_reports::GossipTable;
use crate::schema::{goal::Goal, position::Position};
use crate::state::roster::Roster;
use bytes::Bytes;
use forkwood_control::Heartbeats;
use forkwood_golden::Golden;
use forkwood_store::{Stock, Verdict};
use openraft::raft::{SnapshotResponse, StreamAppendResult, TransferLeaderResponse};
use prost::Message;

#[test]
fn messages() {
    let mut golden = Golden::default();
    golden.message::<(Entry, forkwood_trees::Error)>();

    let of = "Request";
    golden.requests::<Request>(of);
    golden.raw_reply(of, "Store StoreAfter ToLeader Status");
    golden.reply::<()>(of, "Chosen HoldLog Hail Introduce Resume Drain CallBack FinishRemoval");
    golden.reply::<()>(of, "Farewell CheckIdentity HasSeen Revoke");
    golden.reply::<bool>(of, "TryWrite Submit HasHad ReachesHolders Reaches");
    golden.reply::<StreamAppendResult<Types>>(of, "Append");
    golden.reply::<Ballot>(of, "PreVote Vote");
    golden.reply::<TransferLeaderResponse<Types>>(of, "HandOver");
    golden.reply::<SnapshotResponse<Types>>(of, "SkipTo");
    golden.reply::<Standing>(of, "Probe Fence Cut");
    golden.reply::<(Standing, Option<String>)>(of, "Standing");
    golden.reply::<Footprint>(of, "Footprint");
    golden.reply::<Health>(of, "Ping");
    golden.reply::<LogId>(of, "ReadIndex");
    golden.reply::<u64>(of, "Admin");
    golden.reply::<Feed>(of, "Entries");
    golden.reply::<Vec<Entry>>(of, "LogTail");
    golden.reply::<GossipTable>(of, "LoadReports");
    golden.reply::<Option<Digest>>(of, "Digest");
    golden.reply::<Option<Verdict>>(of, "Verdict VerdictAfter");
    golden.reply::<Vec<Vec<u8>>>(of, "ChainRecords");
    golden.reply::<Roster>(of, "Roster CurrentRoster");
    golden.reply::<Option<Bytes>>(of, "Abridged");
    golden.reply::<String>(of, "Address");
    golden.reply::<Vec<(u128, Bytes)>>(of, "Publications");
    golden.reply::<Furthest>(of, "Furthest");
    golden.reply::<Option<Receipt>>(of, "SwapReceipt");

    let of = "ToLeader";
    golden.requests::<ToLeader>(of);
    golden.reply::<Briefing>(of, "Heartbeat");
    golden.reply::<Heartbeats>(of, "Heartbeats");
    golden.reply::<Charter>(of, "Charter");
    golden.reply::<()>(of, "Folded");
    golden.reply::<forkwood_control::Health>(of, "Health");
    golden.reply::<Bytes>(of, "Overview");

    let of = "BackupRequest";
    golden.requests::<BackupRequest>(of);
    golden.reply::<Batch>(of, "Entries");
    golden.reply::<()>(of, "HoldLog Lag HasSeen");
    golden.reply::<Vec<Notice>>(of, "Post");
    golden.reply::<Stock>(of, "Archived");

    let (cluster, [founding, body]) = ("c".into(), ["f", "b"].map(Bytes::from));
    let envelope =
        Envelope { version: 1, cluster, founding, from: 4, to: 5, body, oldest: 9, newest: 10 };
    golden.bytes("Envelope", &envelope.encode_to_vec());
    golden.bytes("Piece", &Piece { total_bytes: 1, data: "d".into(), version: 3 }.encode_to_vec());

    // What a stamp has in postcard travels with each copy of the state.
    golden.message::<(Position, Goal, forkwood_control::Map, forkwood_control::Custody)>();

    let in_json = "Registry Renumbered HeldHeads VoterSets Identities Histories Account";
    let in_other_tests = "Changes Record";
    let never_sent = "Stamp Phase ReplicaStatus";
    golden.covers_crate("replica", &format!("{in_json} {in_other_tests} {never_sent}"));
    golden.covers_crate("control", "FirstHolders Chosen");
    golden.check("golden/messages.txt");
}
