//! Pulls a block's layer from a peer, when no fork here has the block's content.

use crate::{
    Role,
    peer::{Lane, Request},
    schema::consensus::{self, Entry},
    state::node::Node,
    upkeep::relay,
};
use bytes::Bytes;
use forkwood_store::{
    gather::{self, Gathering, Ways},
    peers::{self, encode},
};
use forkwood_trees::{BlockNumber, Code, Result, ServerId};
use futures::{StreamExt, TryFutureExt, stream::FuturesUnordered};
use itertools::Itertools;
use std::time::Duration;

/// How long the peer that should have the layer first may take over it, for a small block. It is
/// slow mostly when all servers are busy, and then hashing again would be slower still.
const WAIT: Duration = Duration::from_millis(1500);
/// Any other peer may be waiting for this server in turn, so it is given little.
const BRIEF_WAIT: Duration = Duration::from_millis(50);
const SLACK: Duration = Duration::from_millis(400);
/// The next peer is asked too when no reply has begun after this.
const HEDGE_AFTER: Duration = Duration::from_millis(250);
const MOST_PEERS: usize = 4;
const IDLE_PEERS: usize = 2;

/// Which peers are asked first for one entry's layer, and how long each is given.
pub struct Peers {
    /// The servers that will have the layer without waiting for this server, best first.
    sources: Vec<ServerId>,
    /// Servers that are asked before `sources`, while this server is catching up and so in no
    /// hurry.
    idle: Vec<ServerId>,
    /// How long each of `sources` may take to apply the block first.
    wait: Duration,
    is_behind: bool,
}

/// Whether this server is catching up, and so takes no clients.
pub fn is_behind(node: &Node) -> bool {
    is_out_of_service(node) || !node.in_touch()
}

/// Whether donors may hold its pieces back.
fn gives_way(node: &Node) -> bool {
    is_out_of_service(node) && !is_needed(node)
}

/// Whether this is a voter without which the others that are well are no majority.
fn is_needed(node: &Node) -> bool {
    let (position, mut well) = (node.applier.position(), relay::idlest(node));
    well.retain(|id| !node.load_reports.is_unwell(*id));
    position.is_voter(node.me.id)
        && !consensus::are_majority(&position.voters, |id| well.contains(id))
}

/// Whether no slot waits for it.
fn is_out_of_service(node: &Node) -> bool {
    !node.progress.lock().current || node.has_been_away()
}

impl Peers {
    fn before(&self, others: impl Iterator<Item = ServerId>) -> Vec<(ServerId, Duration)> {
        // A peer that lacks a block for which this server is late is a laggard too. Waiting for it
        // at every block would keep both behind for as long as blocks come.
        let brief_wait = if self.is_behind { Duration::ZERO } else { BRIEF_WAIT };
        let wait_for = |peer| if self.sources.contains(&peer) { self.wait } else { brief_wait };
        let peers = self.idle.iter().chain(&self.sources).copied().chain(others).unique();
        peers.take(self.idle.len() + MOST_PEERS).map(|peer| (peer, wait_for(peer))).collect()
    }

    pub fn new(node: &Node, entry: &Entry, relay: Option<ServerId>) -> Self {
        let origin = consensus::submission(entry).map(|submission| submission.origin);
        // If the origin has lost its fork, all the others are waiting for it.
        let origin = origin.filter(|origin| *origin != node.me.id);
        let with_forks = origin.and_then(|origin| relay::layer_sources(node, origin));
        let hops = if node.me.role == Role::Follower || with_forks.is_some() { 2 } else { 1 };
        let sources =
            with_forks.unwrap_or_else(|| Vec::from_iter(origin.map(|id| relay.unwrap_or(id))));
        let per_mib = Duration::from_millis(100 * (consensus::weight_bytes(entry) >> 20));
        let is_behind = is_behind(node);
        let mut idle = if is_behind && origin.is_some() { relay::idlest(node) } else { Vec::new() };
        idle.truncate(IDLE_PEERS);
        Self { sources, idle, wait: (WAIT + per_mib) * hops, is_behind }
    }

    /// A server that is behind takes only a layer's start from the first peer that has it. The rest
    /// comes over `ways`.
    pub async fn download(&self, node: &Node, block: BlockNumber, ways: &Ways) -> Option<Bytes> {
        if !self.is_behind {
            return Some(self.start_of(node, block, |_| u64::MAX).await?.1);
        }
        let piece_from = |donor| gather::piece_bytes(node.round_trips.lock().distance_of(donor));
        let (first, start) = self.start_of(node, block, piece_from).await?;
        let body_bytes = gather::body_bytes(&start).ok()?;
        if body_bytes <= start.len() as u64 {
            return Some(start);
        }
        let mut donors = gather::some_donors(relay::spare_donors(node));
        donors.extend(Some(first).filter(|first| !donors.contains(first)));
        donors.iter().for_each(|&donor| ways.set(donor, piece_from(donor)));
        let (piece_bytes, gives_way) = (piece_from(first), gives_way(node));
        let ask = async |donor, request| {
            let request = Request::Store(encode(&request));
            node.links.fetch(donor, Lane::Layers, &request, WAIT).await?.bytes().await
        };
        let gathering = Gathering { block, body_bytes, piece_bytes, donors, gives_way };
        let gathered = gathering.run_over(ways, &start, ask).await;
        gathered
            .inspect_err(|error| tracing::warn!(%block, %error, "a layer did not arrive whole"))
            .ok()
    }

    /// At most `bytes` of the peer that gives them, with that peer.
    async fn start_of(
        &self,
        node: &Node,
        block: BlockNumber,
        bytes: impl Fn(ServerId) -> u64,
    ) -> Option<(ServerId, Bytes)> {
        let (links, bytes) = (&node.links, &bytes);
        let others = relay::upstream(node).into_iter().filter(|id| !links.is_suspect(*id));
        let ask = |peer, wait| async move {
            let request = encode(&peers::Request::Layer { block, bytes: 0..bytes(peer) });
            let request = Request::StoreAfter { block, wait, request };
            let begun = links.fetch(peer, Lane::Layers, &request, wait + SLACK).await;
            if begun.as_ref().is_err_and(|error| error.code == Code::BlockPruned) {
                let pruned = &mut node.progress.lock().pruned_by_a_peer;
                *pruned = Some(block).max(*pruned);
            }
            begun.map(|reply| reply.bytes().map_ok(move |layer| (peer, layer)))
        };
        let is_suspect = |peer| links.is_suspect(peer) || node.load_reports.has_fallen_silent(peer);
        first_layer(block, self.before(others), is_suspect, ask).await
    }
}

/// Asks the peers in turn, each with how long it may take to apply the block first. `ask` ends when
/// the reply begins, and gives the future of its bytes.
async fn first_layer<Begun, Whole, T>(
    block: BlockNumber,
    peers: Vec<(ServerId, Duration)>,
    is_suspect: impl Fn(ServerId) -> bool,
    ask: impl Fn(ServerId, Duration) -> Begun,
) -> Option<T>
where
    Begun: Future<Output = Result<Whole>>,
    Whole: Future<Output = Result<T>>,
{
    let mut peers = peers.into_iter().peekable();
    let mut asked = FuturesUnordered::new();
    let (mut is_pruned, mut awaited) = (false, 0);
    loop {
        if let Some((peer, wait)) = peers.next() {
            // A peer that has yet to apply a block that another has pruned is a whole window
            // behind, like this server. If each waited for the other, neither would catch up.
            let begun = ask(peer, if is_pruned { Duration::ZERO } else { wait });
            let is_awaited = !is_suspect(peer);
            awaited += usize::from(is_awaited);
            asked.push(async move { (is_awaited, begun.await) });
            // A suspect may be the only one with the layer, and well again, but is not waited for.
            if !is_awaited {
                continue;
            }
        } else if asked.is_empty() || is_pruned && awaited == 0 {
            // Hashing an old block again is quicker than a suspect's silence at each of them.
            return None;
        }
        let timeout = if peers.peek().is_some() { HEDGE_AFTER } else { Duration::MAX };
        let Ok(Some((was_awaited, begun))) = tokio::time::timeout(timeout, asked.next()).await
        else {
            continue;
        };
        awaited -= usize::from(was_awaited);
        match begun {
            Ok(whole) => match whole.await {
                Ok(layer) => return Some(layer),
                Err(error) => tracing::warn!(%block, %error, "a layer did not arrive whole"),
            },
            Err(error) => is_pruned |= error.code == Code::BlockPruned,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{LoadReport, Member, ReplicaConfig};
    use futures::FutureExt;
    use openraft::BasicNode;
    use std::{
        cell::RefCell,
        collections::BTreeMap,
        future::{Ready, pending, ready},
        sync::Arc,
    };

    const LAYER: Bytes = Bytes::from_static(b"layer");

    /// What comes of peers that refuse with these codes or have the layer, and the wait of each.
    async fn outcome(refusals: &[Option<Code>]) -> (Option<Bytes>, Vec<Duration>) {
        let peers = (0..refusals.len() as u64).map(|id| (ServerId(id), BRIEF_WAIT)).collect();
        let waits = RefCell::new(Vec::new());
        let ask = |peer: ServerId, wait| {
            waits.borrow_mut().push(wait);
            let refusal = refusals[peer.0 as usize];
            ready(refusal.map_or(Ok(ready(Ok(LAYER))), |code| Err(code.because("a test"))))
        };
        (first_layer(BlockNumber(7), peers, |_| false, ask).await, waits.into_inner())
    }

    #[test]
    fn a_server_that_is_behind_waits_only_for_the_layer_s_sources() {
        let [idle, source, other] = [1, 2, 3].map(ServerId);
        for (is_behind, brief) in [(false, BRIEF_WAIT), (true, Duration::ZERO)] {
            let turns = Peers { sources: vec![source], idle: vec![idle], wait: WAIT, is_behind };
            let asked = turns.before([source, other].into_iter());
            assert_eq!(asked, [(idle, brief), (source, WAIT), (other, brief)]);
        }
    }

    #[tokio::test]
    async fn a_returning_voter_gives_way_only_while_the_others_are_a_majority() {
        let member =
            |id| Member { id: ServerId(id), address: format!("a:{id}"), role: Role::Voter };
        let members = Vec::from_iter((1..=3).map(member));
        let voters = BTreeMap::from_iter(members.iter().map(|it| (it.id, BasicNode::default())));
        let config = ReplicaConfig::new("test".into(), ServerId(1), "unused".into(), members);
        let node = Node::new(config, tokio::runtime::Handle::current()).unwrap();
        let voters = consensus::Voters::new(None, voters.into());
        node.applier.position.send_modify(|it| Arc::make_mut(it).voters = voters);
        let after_report = |id, is_ready| {
            node.load_reports.post(ServerId(id), LoadReport { is_ready, ..<_>::default() });
            gives_way(&node)
        };
        let verdicts = [after_report(2, true), after_report(3, true), after_report(3, false)];
        assert_eq!(verdicts, [false, true, false]);
    }

    #[tokio::test]
    async fn a_silent_source_is_not_waited_for_once_another_peer_has_pruned_the_block() {
        let silent = ServerId(1);
        let ask = async |peer, _wait| -> Result<Ready<Result<Bytes>>> {
            if peer == silent { pending().await } else { Err(Code::BlockPruned.because("a test")) }
        };
        let peers = vec![(silent, WAIT), (ServerId(2), BRIEF_WAIT)];
        let pulled = first_layer(BlockNumber(7), peers, |peer| peer == silent, ask);
        assert_eq!(pulled.now_or_never(), Some(None));
    }

    #[tokio::test]
    async fn no_peer_is_waited_for_once_another_has_pruned_the_block() {
        let [behind, pruned] = [Code::BlockNotFound, Code::BlockPruned].map(Some);
        let (wait, no_wait) = (BRIEF_WAIT, Duration::ZERO);
        assert_eq!(outcome(&[behind; 3]).await, (None, vec![wait; 3]));
        assert_eq!(
            outcome(&[behind, pruned, behind, behind]).await,
            (None, vec![wait, wait, no_wait, no_wait])
        );
        assert_eq!(outcome(&[pruned, None, behind]).await, (Some(LAYER), vec![wait, no_wait]));
    }
}
