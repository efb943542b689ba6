//! Keeps a command from getting another's success.
//!
//! The log gives an attempt its first verdict, whichever command comes under that id later, and
//! keeps no command to compare with.

use crate::state::node::Node;
use forkwood_proto::proto::admin_request::Command;
use forkwood_store::{Setting, Store};
use forkwood_trees::{AttemptId, BlockNumber, Code, Header, ProposalId, Result};

/// The id under which a setting is logged. A repeat has the same, and no other command has.
///
/// A commit or a rewind must keep its client's id, by which `Outcome` is asked.
pub(super) fn attempt_to_set(given: AttemptId, setting: Setting) -> AttemptId {
    let (kind, value): (u8, u64) = match setting {
        Setting::Finalize(block) => (0, block.0),
        Setting::Oldest(block) => (1, block.0),
        Setting::History(blocks) => (2, blocks),
        Setting::Members => (3, 0),
        Setting::Version => (4, 0),
    };
    derived(given, kind, &value.to_be_bytes())
}

/// The same for any of an operator's commands.
pub(super) fn attempt_to_administer(given: AttemptId, command: Option<&Command>) -> AttemptId {
    let mut encoded = Vec::new();
    command.into_iter().for_each(|command| command.encode(&mut encoded));
    derived(given, u8::MAX, &encoded)
}

fn derived(given: AttemptId, kind: u8, content: &[u8]) -> AttemptId {
    let hash = blake3::hash(&[&given.0.to_be_bytes()[..], &[kind], content].concat());
    AttemptId(u128::from_be_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes")))
}

/// Checks the success of a rewind, whose verdict has `tip`. A dropped block never returns, so the
/// chain shows whether it has happened.
pub(super) async fn check_rewound(
    node: &Node,
    from: BlockNumber,
    to: BlockNumber,
    tip: &Header,
) -> Result<()> {
    let reused = || Code::InvalidArgument.because("its attempt has been used for something else");
    if tip.number != to {
        return Err(reused());
    }
    let shows = async |store: Store| store.look_up(move |it| is_dropped(it, from)).await?;
    if from == to || async { shows(node.replica.store()?).await }.await == Ok(true) {
        return Ok(());
    }
    // The verdict may be a peer's, and this server behind it.
    match async { shows(node.replica.current().await?).await }.await {
        Ok(true) => Ok(()),
        Err(error) if error.code != Code::BlockNotFound => {
            Err(Code::OutcomeUnknown.because(error.message))
        }
        _ => Err(reused()),
    }
}

/// Whether `block`, with which a commit of this proposal has succeeded, was made from it.
pub(super) async fn has_become(node: &Node, id: ProposalId, block: &Header) -> Result<bool> {
    let shows = async |store: Store| {
        Result::<_>::Ok(store.block_of(id).await?.is_some_and(|it| it.number == block.number))
    };
    if async { shows(node.replica.store()?).await }.await == Ok(true) {
        return Ok(true);
    }
    let shown = async { shows(node.replica.current().await?).await }.await;
    shown.map_err(|error| Code::OutcomeUnknown.because(error.message))
}

fn is_dropped(store: &Store, block: BlockNumber) -> Result<bool> {
    let canonical = store.canonical_at(store.header(block)?.height)?;
    Ok(canonical.is_none_or(|it| it.number != block))
}
