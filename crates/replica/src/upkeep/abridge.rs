//! Sends log entries without the steps that the receiver already has from their publication.
//!
//! A default block's steps are 1.5 MB, and sending them to the leader and on to every voter took
//! half of a commit, and down the tree of followers most of the rest. The receiver puts them back
//! before Raft or the applier sees the entry, so logs stay whole.

use crate::{
    peer::{Abridged, Feed, Lane, Request},
    schema::{
        codec,
        consensus::{Action, Entry, Submission},
    },
    state::node::Node,
};
use bytes::Bytes;
use forkwood_store::{Candidate, PublicationId};
use forkwood_trees::{Result, ServerId};
use openraft::EntryPayload;
use serde::de::DeserializeOwned;
use std::time::Duration;

/// A block and its `finalize`, twice over.
const NEAR_ENTRIES: u64 = 4;

type Publications = Vec<Option<PublicationId>>;

/// Sends a request that carries entries: abridged if it can be, and whole if the receiver lacks
/// any of their publications.
pub async fn call<R: DeserializeOwned>(
    node: &Node,
    to: ServerId,
    request: Request,
    timeout: Duration,
) -> Result<R> {
    if let Some(abridged) = abridge(node, &request) {
        let request = Request::Abridged(abridged);
        let reply: Option<Bytes> = node.links.call(to, Lane::Log, &request, timeout).await?;
        if let Some(reply) = reply {
            return codec::decode("a peer's reply", &reply);
        }
    }
    node.links.call(to, Lane::Log, &request, timeout).await
}

/// `None` if no entry of `whole` is of a publication that this server has.
fn abridge(node: &Node, whole: &Request) -> Option<Abridged> {
    let mut request = Box::new(whole.clone());
    let (publications, omitted_bytes) = cut(node, candidates(&mut request))?;
    Some(Abridged { request, publications, omitted_bytes })
}

/// The request as it was before it was abridged, or `None` if this server lacks some of its steps.
pub fn restore(node: &Node, abridged: Abridged) -> Option<Request> {
    let Abridged { mut request, publications, .. } = abridged;
    put_back(node, candidates(&mut request), publications).map(|()| *request)
}

/// Abridges the entries for a follower that keeps up. One that is blocks behind may have been away
/// for their publications, and would ask for every message twice.
pub fn feed(node: &Node, mut feed: Feed) -> Feed {
    let Some(entries) = &mut feed.entries else { return feed };
    let is_near =
        entries.first().is_some_and(|it| it.log_id.index + NEAR_ENTRIES >= feed.committed);
    if is_near && let Some((publications, _)) = cut(node, candidates_in(entries)) {
        feed.publications = publications;
    }
    feed
}

/// Like [`restore`].
pub fn restore_feed(node: &Node, mut feed: Feed) -> Option<Feed> {
    let publications = std::mem::take(&mut feed.publications);
    if !publications.is_empty() {
        put_back(node, candidates_in(feed.entries.as_mut()?), publications)?;
    }
    Some(feed)
}

/// Gives each one's publication and the bytes that it has cut off, unless it has changed nothing.
fn cut(node: &Node, candidates: Vec<&mut Candidate>) -> Option<(Publications, usize)> {
    let store = node.applier.store().ok()?;
    let (mut publications, mut omitted_bytes) = (Vec::new(), 0);
    for candidate in candidates {
        let whole_bytes = candidate.steps.len();
        publications.push(store.abridge(candidate));
        omitted_bytes += whole_bytes - candidate.steps.len();
    }
    (omitted_bytes > 0).then_some((publications, omitted_bytes))
}

fn put_back(
    node: &Node,
    candidates: Vec<&mut Candidate>,
    publications: Publications,
) -> Option<()> {
    let store = node.applier.store().ok().filter(|_| candidates.len() == publications.len())?;
    for (candidate, publication) in candidates.into_iter().zip(publications) {
        if let Some(publication) = publication {
            store.restore_steps(candidate, publication)?;
        }
    }
    Some(())
}

fn candidates(request: &mut Request) -> Vec<&mut Candidate> {
    match request {
        Request::Submit { submission, .. } => Vec::from_iter(candidate_of(submission)),
        Request::Append(append) => candidates_in(&mut append.entries),
        _ => Vec::new(),
    }
}

fn candidates_in(entries: &mut [Entry]) -> Vec<&mut Candidate> {
    let candidates = entries.iter_mut().filter_map(|entry| match &mut entry.payload {
        EntryPayload::Normal(submission) => candidate_of(submission),
        _ => None,
    });
    candidates.collect()
}

fn candidate_of(submission: &mut Submission) -> Option<&mut Candidate> {
    match &mut submission.action {
        Action::Chain(command) => command.candidate_mut(),
        _ => None,
    }
}
