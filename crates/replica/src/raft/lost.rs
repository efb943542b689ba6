//! `admin lost`: ends the wait for members that are silent, by the rule of [`survey::fence`].
//!
//! The voter that takes the command hears the other members, and has each sync the fence. By the
//! answers that they give once all have, it ends their logs after the last chosen entry, and hands
//! them a floor. Whom the command named is not kept.

use super::{
    Incarnation,
    evidence::Furthest,
    probe::{self, probe},
    stopped,
    survey::{self, Floor, Heard, NOBODY, Standing},
};
use crate::{
    peer::{Lane, Request},
    schema::{
        consensus::{Entry, LogId, Vote},
        credential::Credential,
        leaps,
    },
    state::node::Node,
};
use forkwood_proto::wire::verdict_or_unknown;
use forkwood_trees::{Code, Error, Result, ServerId};
use futures::future::{join_all, try_join_all};
use openraft::{
    EntryPayload,
    raft::AppendEntriesRequest,
    storage::{IOFlushed, RaftLogStorage},
};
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
    furthest.check_is_in(survey::last_kept(&first).or(longest)).map_err(refused)?;

    tracing::warn!(?lost, "an operator says that these voters are lost; fencing them off");
    go_on_without(node, run, lost, &first, vote).await.map_err(verdict_or_unknown)
}

/// Whatever fails here, some of those that answered `first` may have taken its steps.
async fn go_on_without(
    node: &Node,
    run: &Incarnation,
    lost: &BTreeSet<ServerId>,
    first: &Heard,
    vote: Vote,
) -> Result<()> {
    let fence_one = async |(id, standing): (&ServerId, &Standing)| {
        let request = Request::Fence { run: standing.run, vote };
        Result::Ok((*id, ask(node, *id, request, fence(node, run, standing.run, vote)).await?))
    };
    try_join_all(first.iter().map(fence_one)).await?;
    // One may have lost the fence, and surveyed the others before they had it. So all answer again.
    let fenced: Result<Vec<_>> = try_join_all(first.iter().map(fence_one)).await;
    let fenced = Heard::from_iter(fenced?);
    let mut floor = survey::decide_without(&fenced, lost, vote).map_err(refused)?;
    if let Some(kept) = survey::last_kept(&fenced) {
        let cut_one = async |(id, standing): (&ServerId, &Standing)| {
            let request = Request::Cut { run: standing.run, fence: vote, kept };
            let own = cut(node, run, standing.run, vote, kept);
            Result::Ok((*id, ask(node, *id, request, own).await?))
        };
        let answers: Result<Vec<_>> = try_join_all(first.iter().map(cut_one)).await;
        floor = survey::floor(&Heard::from_iter(answers?));
    }

    let resume_one = async |(id, standing): (&ServerId, &Standing)| {
        let Floor { vote, last, chosen } = floor;
        let request = Request::Resume { run: standing.run, vote, last, chosen };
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
        run.raise_vote(vote).await
    };
    standing_after(node, run, fenced).await
}

/// Answers [`Request::Cut`]. The fence acts as a leader whose log ends with `kept`, and who adds one
/// empty entry. A log with that one outranks all that have a dropped entry, even a named voter's.
pub async fn cut(
    node: &Node,
    run: &Incarnation,
    bound: u64,
    fence: Vote,
    kept: LogId,
) -> Result<Standing> {
    check_is(run, bound)?;
    let log_id = LogId::new(fence.leader_id, kept.index + 1);
    let entries = vec![Entry { log_id, payload: EntryPayload::Blank }];
    // Nobody is to take the fence for a leader that can be asked.
    let deposing = Vote::new(fence.leader_id.term + 1, NOBODY);
    let appended = async {
        let turn = run.vote_turn.lock().await;
        let own = run.standing(node, 0);
        let series = |vote: Vote| leaps::series_of(vote.leader_id.term);
        if own.vote.map(series) != Some(series(fence)) {
            return Err(
                Code::InvalidArgument.because("another such command has overtaken this one")
            );
        }
        // With a later vote, it follows voters that have gone on by themselves.
        let has_gone_on = own.vote != Some(fence) || kept.leader_id >= fence.leader_id;
        let is_further = own.chosen.is_some_and(|own| own.index > kept.index);
        if has_gone_on || is_further || !run.log.index().continues(kept) {
            return Ok(());
        }
        let Ok(raft) = run.raft() else {
            run.log.clone().save_vote(&deposing).await?;
            return Ok(run.log.clone().append(entries, IOFlushed::noop()).await?);
        };
        let (vote, prev_log_id) = (Vote { committed: true, ..fence }, Some(kept));
        let request = AppendEntriesRequest { vote, prev_log_id, entries, leader_commit: None };
        let _refused_only_for_a_later_vote = raft.append_entries(request).await.map_err(stopped)?;
        drop(turn);
        run.raise_vote(deposing).await
    };
    standing_after(node, run, appended).await
}

/// Returns once all that the answer tells of is durable.
async fn standing_after(
    node: &Node,
    run: &Incarnation,
    change: impl Future<Output = Result<()>>,
) -> Result<Standing> {
    let synced = async {
        change.await?;
        let standing = run.standing(node, 0);
        run.log.flush().await?;
        Ok(standing)
    };
    tokio::time::timeout(SYNC_TIMEOUT, synced).await.map_err(|_| {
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

fn refused(why: String) -> Error {
    Code::InvalidArgument.because(why)
}

fn restarted() -> Error {
    let why = "a voter has restarted since this command was given; give it again if it still holds";
    Code::InvalidArgument.because(why)
}
