//! Sends log entries without the steps that the receiver already has from their publication.
//!
//! A default block's steps are 1.5 MB, and sending them to the leader and on to every voter took
//! half of a commit. The receiver puts them back before Raft sees the entry, so logs stay whole.

use crate::{
    peer::{Abridged, Lane, Request},
    schema::{
        codec,
        consensus::{Action, Submission},
    },
    state::node::Node,
};
use bytes::Bytes;
use forkwood_store::Candidate;
use forkwood_trees::{Result, ServerId};
use openraft::EntryPayload;
use serde::de::DeserializeOwned;
use std::time::Duration;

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
    let store = node.applier.store().ok()?;
    let mut request = Box::new(whole.clone());
    let mut omitted_bytes = 0;
    let mut publications = Vec::new();
    for candidate in candidates(&mut request) {
        let whole_bytes = candidate.steps.len();
        publications.push(store.abridge(candidate));
        omitted_bytes += whole_bytes - candidate.steps.len();
    }
    (omitted_bytes > 0).then_some(Abridged { request, publications, omitted_bytes })
}

/// The request as it was before it was abridged, or `None` if this server lacks some of its steps.
pub fn restore(node: &Node, abridged: Abridged) -> Option<Request> {
    let Abridged { mut request, publications, .. } = abridged;
    let store = node.applier.store().ok()?;
    let candidates = candidates(&mut request);
    if candidates.len() != publications.len() {
        return None;
    }
    for (candidate, publication) in candidates.into_iter().zip(publications) {
        if let Some(publication) = publication {
            store.restore_steps(candidate, publication)?;
        }
    }
    Some(*request)
}

fn candidates(request: &mut Request) -> Vec<&mut Candidate> {
    match request {
        Request::Submit { submission, .. } => Vec::from_iter(candidate_of(submission)),
        Request::Append(append) => {
            let entries = append.entries.iter_mut();
            let candidates = entries.filter_map(|entry| match &mut entry.payload {
                EntryPayload::Normal(submission) => candidate_of(submission),
                _ => None,
            });
            candidates.collect()
        }
        _ => Vec::new(),
    }
}

fn candidate_of(submission: &mut Submission) -> Option<&mut Candidate> {
    match &mut submission.action {
        Action::Chain(command) => command.candidate_mut(),
        _ => None,
    }
}
