//! The bytes that version 0.1.0 stored for each variant of the chain's types.
//!
//! Postcard names nothing, so the order of variants and fields is the format. A new variant goes
//! last and gets a line here. No line may change.

use crate::chain::refusal::Refusal;
use crate::chain::{Event, Record};
use crate::command::{Candidate, Command, Links, Setting, Squash};
use forkwood_trees::{
    AttemptId, BlockNumber, Field, Genesis, HashFunction, Header, Height, ProposalId,
};
use forkwood_trees::{Item, Seed, TreeKind, TreeSpec, TreeState};
use serde::{Serialize, de::DeserializeOwned};

const ATTEMPT: AttemptId = AttemptId(0x1234);

#[track_caller]
fn assert_stored_as<T: Serialize + DeserializeOwned>(value: T, golden: &str) {
    assert_eq!(hex::encode(postcard::to_stdvec(&value).unwrap()), golden);
    let decoded: T = postcard::from_bytes(&hex::decode(golden).unwrap()).unwrap();
    assert_eq!(hex::encode(postcard::to_stdvec(&decoded).unwrap()), golden);
}

/// The field `last_byte`, and how it is stored.
fn field(last_byte: u8) -> (Field, String) {
    (Field::from(u64::from(last_byte)), format!("{last_byte:064x}"))
}

fn trees() -> (Vec<TreeState>, String) {
    let (root, stored) = field(0x21);
    (vec![TreeState { root, size: 0x22 }], format!("01{stored}22"))
}

#[test]
fn commands() {
    let (trees, stored_trees) = trees();
    let proposal = Candidate {
        attempt: ATTEMPT,
        base: BlockNumber(5),
        trees,
        metadata: vec![0xaa],
        steps: vec![0xbb, 0xcc].into(),
    };
    assert_stored_as(Command::Commit(proposal), &format!("00b42405{stored_trees}01aa02bbcc"));
    let rewind = Command::Rewind { attempt: ATTEMPT, from: BlockNumber(7), to: BlockNumber(6) };
    assert_stored_as(rewind, "01b4240706");
    assert_stored_as(Command::Finalize { block: BlockNumber(7) }, "0207");
    assert_stored_as(Command::Fence { attempt: ATTEMPT }, "03b424");
    assert_stored_as(Command::SetHistory { blocks: 8 }, "0408");
    assert_stored_as(Command::SkipNumbers { count: 9 }, "0509");
    assert_stored_as(Command::SkipSeries { count: 9 }, "0f09");
    assert_stored_as(Command::Nothing, "06");
    let administer = |setting| Command::Administer { attempt: ATTEMPT, setting };
    assert_stored_as(administer(Setting::History(8)), "07b4240008");
    assert_stored_as(administer(Setting::Finalize(BlockNumber(7))), "07b4240107");
    assert_stored_as(administer(Setting::Members), "07b42402");
}

#[test]
fn refusals() {
    assert_stored_as(Refusal::StaleBase { tip: BlockNumber(7), base: BlockNumber(6) }, "000706");
    assert_stored_as(Refusal::NoBlock(BlockNumber(7)), "0107");
    assert_stored_as(Refusal::Dropped(BlockNumber(7)), "0207");
    let below = Refusal::BelowFinalized { to: BlockNumber(6), finalized: BlockNumber(7) };
    assert_stored_as(below, "030607");
    assert_stored_as(Refusal::Fenced, "04");
    assert_stored_as(Refusal::BadHistory { blocks: 8 }, "0508");
    assert_stored_as(Refusal::Skipped(BlockNumber(7)), "0607");
}

#[test]
fn the_founding_event_and_its_genesis() {
    assert_stored_as([TreeKind::AppendOnly, TreeKind::IndexedSet, TreeKind::IndexedMap], "000102");
    let (key, stored_key) = field(0x31);
    let (value, stored_value) = field(0x32);
    let tree = TreeSpec {
        name: "t".into(),
        kind: TreeKind::IndexedMap,
        height: 40,
        hash: HashFunction::Poseidon2,
        node_separator: Some(3),
        leaf_separator: Some(4),
        prefill: 5,
        leaves: vec![Item { key, value }],
    };
    let seed = Some(Seed { seed: 6, leaves: 7 });
    for (seed, aztec_padding, stored) in
        [(None, true, "00"), (None, false, "0200"), (seed, false, "02010607")]
    {
        let bare = Genesis { name: "g".into(), trees: vec![], seed, aztec_padding };
        assert_stored_as(bare, &format!("016700{stored}"));
    }
    assert_stored_as(HashFunction::ALL, "00010203");
    let bare = vec![TreeSpec { leaves: vec![], ..tree.clone() }];
    let hashed = Genesis { name: "g".into(), trees: bare, seed, aztec_padding: false };
    assert_stored_as(
        hashed.with_hash(HashFunction::Keccak256),
        "01670101740228010301040500030300010607",
    );
    let genesis =
        Box::new(Genesis { name: "g".into(), trees: vec![tree], seed, aztec_padding: true });
    let (trees, stored_trees) = trees();
    assert_stored_as(
        Event::Founded { genesis, trees, history_blocks: 8 },
        &format!("0001670101740228010301040501{stored_key}{stored_value}010607{stored_trees}08"),
    );
}

#[test]
fn later_events() {
    let (trees, stored_trees) = trees();
    let header = Header {
        number: BlockNumber(7),
        parent: BlockNumber(6),
        height: Height(5),
        trees,
        metadata: vec![0xaa],
    };
    let committed = Event::Committed { attempt: ATTEMPT, header: header.into() };
    assert_stored_as(committed, &format!("01b424070605{stored_trees}01aa"));
    assert_stored_as(Event::Rewound { attempt: ATTEMPT, to: BlockNumber(6) }, "02b42406");
    assert_stored_as(Event::Refused { attempt: ATTEMPT, refusal: Refusal::Fenced }, "03b42404");
    assert_stored_as(Event::Finalized { block: BlockNumber(7) }, "0407");
    assert_stored_as(Event::HistorySet { blocks: 8 }, "0508");
    assert_stored_as(Event::Nothing, "06");
    assert_stored_as(Event::NumbersSkipped { count: 9 }, "0709");
    assert_stored_as(Event::SeriesSkipped { count: 9 }, "0c09");
    let (setting, tip) = (Setting::History(8), BlockNumber(7));
    assert_stored_as(Event::Administered { attempt: ATTEMPT, setting, tip }, "08b424000807");
}

#[test]
fn a_record_with_its_stamp() {
    let golden = [0x06, 1, 0xa9, 2];
    assert_eq!(Record::encode(Event::Nothing, &[0xa1, 0xa2, 0xa3], &[0xa9, 0xa2, 0xa3]), golden);
    let mut stamp = vec![0xa1, 0xa2, 0xa3];
    Record::decode(&golden).unwrap().restamp(&mut stamp).unwrap();
    assert_eq!(stamp, [0xa9, 0xa2, 0xa3]);
}

#[test]
fn what_names_a_version() {
    let (trees, stored_trees) = trees();
    let (attempt, version) = (ATTEMPT, forkwood_trees::ChainVersion(9));
    let (from, to) = (BlockNumber(7), BlockNumber(6));
    let candidate = Candidate { attempt, base: to, trees, metadata: vec![], steps: vec![].into() };
    let commit = Command::Commit(candidate).if_version(Some(version));
    assert_stored_as(commit, &format!("0bb42406{stored_trees}0000000009"));
    let rewind = Command::RewindIf { attempt, from, to, version, held: Some(from) };
    assert_stored_as(rewind, "0cb4240706090107");
    assert_stored_as(Command::Administer { attempt, setting: Setting::Version }, "07b42403");
    assert_stored_as(Command::Administer { attempt, setting: Setting::Oldest(to) }, "07b4240406");
    assert_stored_as(Refusal::StaleVersion { tip: from }, "0a07");
    assert_stored_as(Refusal::Held(from), "0b07");
}

#[test]
fn what_names_a_proposal() {
    let (trees, stored_trees) = trees();
    let attempt = ATTEMPT;
    let proposal = ProposalId(0x41);
    let base = BlockNumber(5);
    let (metadata, steps) = (vec![0xaa], vec![0xbb].into());
    let candidate = Candidate { attempt, base, trees: trees.clone(), metadata, steps };
    let links = Links { id: Some(proposal), parent: Some(ProposalId(0x42)) };
    let stored = format!("08b42405{stored_trees}01aa01bb01410142");
    assert_stored_as(Command::CommitLinked(candidate.clone(), links.into()), &stored);
    let absorbed = vec![ProposalId(0x43), ProposalId(0x44)];
    let version = Some(forkwood_trees::ChainVersion(9));
    let squash = Squash { links, absorbed: absorbed.clone(), version };
    let squash = Command::Squash(candidate, squash.into());
    let stored = format!("0db42405{stored_trees}01aa01bb014101420243440109");
    assert_stored_as(squash.clone(), &stored);
    assert_stored_as(squash.if_version(version), &stored.replacen("0d", "0e", 1));
    assert_stored_as(Refusal::Absorbed(BlockNumber(7)), "0d07");
    assert_stored_as(Refusal::AncestorAbsorbed(BlockNumber(7)), "0e07");
    assert_stored_as(Refusal::AncestorGivenUp, "0f");
    assert_stored_as(Command::Recommit { attempt, proposal }, "09b42441");
    assert_stored_as(Refusal::ParentUncommitted { tip: BlockNumber(7) }, "0707");
    assert_stored_as(Refusal::ProposalDropped(BlockNumber(7)), "0807");
    assert_stored_as(Command::GiveUp { proposal }, "0a41");
    assert_stored_as(Refusal::GivenUp, "09");
    assert_stored_as(
        Command::attempt_to_give_up(proposal),
        "89b4e0a7e48e85bbe5bf8187d7ae99bbe9ce01",
    );

    let number = BlockNumber(7);
    let height = Height(4);
    let metadata = vec![];
    let header = std::sync::Arc::new(Header { number, parent: base, height, trees, metadata });
    let committed = Event::ProposalCommitted { attempt, header: header.clone(), proposal };
    assert_stored_as(committed, &format!("09b424070504{stored_trees}0041"));
    let squashed = Event::Squashed { attempt, header: header.clone(), last: proposal, absorbed };
    assert_stored_as(squashed, &format!("0bb424070504{stored_trees}0041024344"));
    assert_stored_as(
        Event::Recommitted { attempt, header },
        &format!("0ab424070504{stored_trees}00"),
    );
}
