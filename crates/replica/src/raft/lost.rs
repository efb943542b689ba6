//! `admin lost`: ends the wait for members that are silent, by the rule of [`survey::fence`].
//!
//! The voter that takes the command hears the other members, has each sync the fence, and hands
//! them the floor of the answers that they give once all have. Nothing of the command is kept.

use super::{
    Incarnation,
    evidence::Furthest,
    probe::{self, probe},
    survey::{self, Floor, Heard, Standing},
    unanswered,
};
use crate::{
    peer::{Lane, Request},
    schema::{consensus::Vote, inherited::Credential, leaps},
    state::node::Node,
};
use forkwood_trees::{Code, Error, Result, ServerId};
use futures::future::{join_all, try_join_all};
use serde::de::DeserializeOwned;
use std::{collections::BTreeSet, time::Duration};

/// Long enough to sync a vote to a very slow disk.
const SYNC_TIMEOUT: Duration = Duration::from_secs(10);

pub fn runs_heard(run: &Incarnation) -> Vec<u64> {
    run.answers.lock().values().map(|answer| answer.standing.run).chain([run.id]).collect()
}

/// The `runs` were heard before the command was sent. So all that answer here were alive together,
/// and the fence is above every leader that one of them has forgotten.
pub async fn declare(
    node: &Node,
    run: &Incarnation,
    lost: &BTreeSet<ServerId>,
    runs: &BTreeSet<u64>,
    by: Option<&Credential>,
) -> Result<()> {
    let refused = |why: String| Code::InvalidArgument.because(why);
    if lost.is_empty() {
        return Err(refused("no voter is named".into()));
    }
    tokio::time::sleep(run.told.time_left()).await;
    // Asked first, so that a sound majority has this entry by the time that it answers.
    let furthest = Furthest::ask(node, run, lost).await;
    let first = hear_all(node, run).await;
    let vote = survey::fence(&first, lost, draw_leap(node, &first)?).map_err(refused)?;
    if let Some(by) = by {
        let own = async || check_identity(node, run, by);
        try_join_all(
            first.keys().map(|id| ask(node, *id, Request::CheckIdentity(by.clone()), own())),
        )
        .await?;
    }
    // A repeat must not depose the leader that the first has made possible.
    let longest = survey::floor(&first).last;
    if first.values().all(|it| it.caught_up || it.floor.is_some_and(|it| it.last <= longest)) {
        return Ok(());
    }
    if first.values().any(|standing| !runs.contains(&standing.run)) {
        return Err(restarted());
    }
    furthest.check_is_in(longest).map_err(refused)?;

    tracing::warn!(?lost, "an operator says that these voters are lost; fencing them off");
    let fence_one = async |(id, standing): (&ServerId, &Standing)| {
        let request = Request::Fence { run: standing.run, vote };
        Result::Ok((*id, ask(node, *id, request, fence(node, run, standing.run, vote)).await?))
    };
    try_join_all(first.iter().map(fence_one)).await?;
    // One may have lost the fence, and surveyed the others before they had it. So all answer again.
    let fenced: Result<Vec<_>> = try_join_all(first.iter().map(fence_one)).await;
    let floor = survey::decide_without(&Heard::from_iter(fenced?), lost, vote).map_err(refused)?;

    let resume_one = async |(id, standing): (&ServerId, &Standing)| {
        let request = Request::Resume { run: standing.run, vote: floor.vote, last: floor.last };
        ask(node, *id, request, async { resume(run, standing.run, floor) }).await
    };
    join_all(first.iter().map(resume_one)).await.into_iter().collect()
}

/// By how many series the numbers leap. It is random, since the voters may have forgotten an earlier
/// leap, or another part of them may make one too.
fn draw_leap(node: &Node, heard: &Heard) -> Result<u32> {
    let own = node.applier.store().map_or(0, |store| store.chain().next_number.series());
    let terms = heard.values().filter_map(|it| it.vote).map(|vote| vote.leader_id.term);
    let series = terms.map(leaps::series_of).fold(own, Ord::max);
    leaps::draw(series, leaps::SHARE_OF_A_FENCE, rand::random())
}

async fn hear_all(node: &Node, run: &Incarnation) -> Heard {
    let hear = |id| async move { Some((id, probe(node, run, id, probe::TIMEOUT).await.ok()?)) };
    let answers = join_all(probe::targets(node, run).into_iter().map(hear)).await;
    answers.into_iter().flatten().chain([(node.me.id, run.standing(node, 0))]).collect()
}

/// The reply of server `id`, which is `own_reply` if that is this one.
async fn ask<T: DeserializeOwned>(
    node: &Node,
    id: ServerId,
    request: Request,
    own_reply: impl Future<Output = Result<T>>,
) -> Result<T> {
    match id == node.me.id {
        true => own_reply.await,
        false => node.links.call(id, Lane::Control, &request, SYNC_TIMEOUT + probe::TIMEOUT).await,
    }
}

/// Answers [`Request::CheckIdentity`]. A voter that waits applies nothing, but a revocation that was
/// acknowledged is in the log of one voter of any majority.
pub fn check_identity(node: &Node, run: &Incarnation, who: &Credential) -> Result<()> {
    let applied = node.applier.applied();
    node.config.revocations.borrow().check(who)?;
    run.log.index().revocations.range(applied..).try_for_each(|(_, names)| names.check(&who.name))
}

/// Answers [`Request::Fence`].
pub async fn fence(node: &Node, run: &Incarnation, bound: u64, vote: Vote) -> Result<Standing> {
    check_is(run, bound)?;
    let fenced = async {
        // A named candidate may count a forgotten vote, in a term that is above the fence.
        run.change_ticket().await;
        unanswered::withdraw(run).await?;
        run.raise_vote(vote).await?;
        let standing = run.standing(node, 0);
        run.log.flush().await?;
        Ok(standing)
    };
    tokio::time::timeout(SYNC_TIMEOUT, fenced).await.map_err(|_| {
        let why = node.trouble().unwrap_or_else(|| "its disk may hang".into());
        Code::Storage.because(format!("server {} cannot save its vote: {why}", node.me.id))
    })?
}

/// Answers [`Request::Resume`].
pub fn resume(run: &Incarnation, bound: u64, floor: Floor) -> Result<()> {
    check_is(run, bound).map(|()| run.set_floor(floor))
}

fn check_is(run: &Incarnation, bound: u64) -> Result<()> {
    if run.id == bound { Ok(()) } else { Err(restarted()) }
}

fn restarted() -> Error {
    let why = "a voter has restarted since this command was given; give it again if it still holds";
    Code::InvalidArgument.because(why)
}
