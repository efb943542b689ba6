//! What the followers have applied. They have no vote, but may be the only ones to show that the
//! voters have gone back in time.

use super::{Incarnation, survey::RESTORE};
use crate::{
    durable::applier::Digest,
    peer::{Lane, Request},
    schema::consensus::LogId,
    state::node::Node,
    upkeep::learning::learn_members,
};
use forkwood_trees::ServerId;
use futures::future::join_all;
use std::{collections::BTreeSet, time::Duration};

const TIMEOUT: Duration = Duration::from_millis(1500);

/// The newest entry that a follower has applied, as its term and the count of entries with it.
pub struct Furthest(Option<((u64, u64), ServerId)>);

impl Furthest {
    /// Asks every member but the `voters`.
    pub async fn ask(node: &Node, run: &Incarnation, voters: &BTreeSet<ServerId>) -> Self {
        let answering = Vec::from_iter(run.answers.lock().keys().copied());
        learn_members(node, answering).await;
        let members = node.roster.members(&node.applier.position(), &node.config);
        let mut others = Vec::from_iter(members.iter().map(|it| it.id));
        others.retain(|id| *id != node.me.id && !voters.contains(id));
        let request = &Request::Digest { applied: u64::MAX };
        let ask = |id| async move {
            let digest = node.links.call::<Option<Digest>>(id, Lane::Control, request, TIMEOUT);
            Some((place(digest.await.ok()??.last?), id))
        };
        let asked = join_all(others.into_iter().map(ask)).await.into_iter().flatten();
        // The voters may have lost the entry that added a follower, but it still calls them.
        let reports = node.load_reports.recent().into_iter();
        let told = reports.filter_map(|(id, it)| Some(((it.applied_term, it.next_entry?), id)));
        Self(asked.chain(told).max())
    }

    /// Refuses if that entry is past the `longest` log. It was committed, so a sound majority that
    /// answers later than the followers is never refused.
    pub fn check_is_in(&self, longest: Option<LogId>) -> Result<(), String> {
        match self.0 {
            Some((entry, id)) if Some(entry) > longest.map(place) => Err(format!(
                "server {id} has committed entries that all the voters that answer lack, so those \
                 that are silent or have lost data are no minority. If they cannot be brought \
                 back, {RESTORE}"
            )),
            _ => Ok(()),
        }
    }
}

fn place(entry: LogId) -> (u64, u64) {
    (entry.leader_id.term, entry.index + 1)
}
