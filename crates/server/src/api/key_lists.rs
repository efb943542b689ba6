//! Passing a proposer's keys on to the servers that take validators, so that its own link carries
//! them once. A server that misses them is sent them by a validator.

use crate::{
    gauges::rebalancing::{LOAD_REPORT_LIFE, validator_servers},
    state::node::{Caller, Node},
};
use forkwood_replica::Role;
use forkwood_store::{Owner, Snapshot};
use forkwood_trees::{Answer, Code, Parent, Read, Result, ServerId, SharedKeys};
use futures::future::{OptionFuture, join_all};

/// A list is about a megabyte, so the validators on any further servers send it themselves.
const MAX_SERVERS_TOLD: usize = 32;

pub(crate) fn is_list(read: &Read) -> bool {
    matches!(read, Read::SharedValues { keys: SharedKeys::Listed(_), .. })
}

/// Hands `lists` to the store here and there. Hold their memory until it returns.
pub(crate) async fn publish(
    node: &Node,
    caller: &Caller,
    at: Parent,
    snapshot: Snapshot,
    lists: Vec<Read>,
) -> Result<()> {
    let mut elsewhere = None;
    // A reader must not be able to put other servers to work.
    if let Owner::Builder(publisher) = caller.owner() {
        let others = others_to_tell(node);
        elsewhere = Some(node.replica.store()?.pass_keys_on(others, publisher, at, lists.clone()));
    }
    tokio::join!(OptionFuture::from(elsewhere), snapshot.take_published_keys(&caller.cpu, lists)).1
}

/// Gives the lists that `reads` name, to whoever has their digests from a proposal.
pub(crate) async fn get(snapshot: Snapshot, reads: Vec<Read>) -> Result<Vec<Result<Answer>>> {
    let keys_of = async |read: &Read| {
        let &Read::SharedValues { tree, keys: SharedKeys::Named(digest) } = read else {
            let why = "`GetKeys` takes only `get` of SHARED_VALUES, with `known_keys`";
            return Err(Code::InvalidArgument.because(why));
        };
        let keys = snapshot.published_keys(tree, digest).await;
        Ok(keys.map_or(Answer::KeysUnknown, |it| {
            Answer::Values(it.iter().copied().map(Some).collect())
        }))
    };
    Ok(join_all(reads.iter().map(keys_of)).await)
}

fn others_to_tell(node: &Node) -> Vec<ServerId> {
    let reports = node.replica.load_reports(LOAD_REPORT_LIFE);
    let mut servers = Vec::from_iter(validator_servers(&reports));
    if servers.is_empty() {
        let members = node.replica.members().into_iter().filter(|it| it.role != Role::Holder);
        let may_take_clients = |id: &ServerId| reports.get(id).is_none_or(|it| it.cores > 0);
        servers.extend(members.map(|it| it.id).filter(may_take_clients));
    }
    servers.extend(reports.iter().filter(|(_, it)| it.is_local_only).map(|(id, _)| id));
    servers.into_iter().filter(|id| *id != node.config.id).take(MAX_SERVERS_TOLD).collect()
}
