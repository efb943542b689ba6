//! Whether a set of voters can go on. The leader asks this before it lets a voter go, by a removal or
//! a drain, and before it gives up the leadership.
//!
//! They can if one of them and a majority can call each other, and that majority has just synced a
//! write and has room for blocks. Where room is short already, it only must not get shorter, so that a
//! full cluster can be cured.

use crate::{
    durable::pace::HANG,
    peer::{Lane, Request},
    raft::{
        CLOSE_BEHIND_ENTRIES, Incarnation, MOST_BLOCKS_BEHIND, Standing,
        probe::{self, probe},
    },
    schema::consensus::LogId,
    state::node::Node,
};
use forkwood_trees::{Code, Result, ServerId};
use futures::{StreamExt, stream::FuturesUnordered};
use itertools::Itertools;
use openraft::LogIdOptionExt;
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};
use tokio::time::{sleep, timeout};

const CHECK_EVERY: Duration = Duration::from_millis(50);

type Ids = BTreeSet<ServerId>;

/// What the voters are to survive.
#[derive(Clone, Copy)]
pub enum Change<'a> {
    /// These become the voters, of whom the `absent` are about to stop.
    Voters { next: &'a Ids, absent: &'a Ids },
    /// A voter stops. It is one of the `absent`.
    Stop { id: ServerId, absent: &'a Ids },
    /// One of these takes over.
    HandOver(&'a Ids),
    /// The leader falls silent, and another is elected, perhaps with its vote.
    StandAside,
}

/// What a majority is needed for. Each takes all that those before it do.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Task {
    Vote,
    Log,
    Blocks,
}

struct Report {
    standing: Standing,
    can_vote: bool,
    /// It has synced all that the leader had logged when it was asked.
    has_log: bool,
    /// Its store is too far behind the leader's for blocks to go on by it.
    lags: bool,
}

/// What the voters have said so far.
struct Roll<'a> {
    me: ServerId,
    change: Change<'a>,
    /// Two sets, in the middle of a change.
    present: &'a [Ids],
    /// The entries in the leader's log.
    logged: u64,
    reports: BTreeMap<ServerId, Report>,
    awaited: Ids,
}

/// Gives a voter that could lead after `change`, or fails with the reason that none could.
pub async fn check(node: &Node, run: &Incarnation, change: Change<'_>) -> Result<ServerId> {
    // A refusal may be asked for again and again, and trial writes would use up a full disk's reserve.
    call_roll(node, run, change, false).await?;
    call_roll(node, run, change, true).await
}

/// Whether a voter could take over from a leader that has `logged` entries.
pub fn is_fit(standing: &Standing, logged: u64) -> bool {
    standing.fit && is_close(standing, logged)
}

fn is_close(standing: &Standing, logged: u64) -> bool {
    standing.last.next_index() + CLOSE_BEHIND_ENTRIES >= logged
}

/// Only a write shows that a disk has begun to refuse them, or to hang. So with `is_trial` each voter
/// makes one, which is no entry: the leader may be unable to send those.
async fn call_roll(
    node: &Node,
    run: &Incarnation,
    change: Change<'_>,
    is_trial: bool,
) -> Result<ServerId> {
    let (me, voters, logged) = (node.me.id, run.voters(node), run.log.index().last().next_index());
    let (present, reports, awaited) = (voters.get_joint_config(), BTreeMap::new(), Ids::new());
    let applied = node.applier.applied();
    let mut roll = Roll { me, change, present, logged, reports, awaited };
    roll.awaited = present.iter().chain(roll.next()).flatten().copied().collect();
    let needs_log = is_trial && roll.least_task() == Task::Log;
    let report = |id| async move {
        if id == me {
            let can_vote = if is_trial { run.log.try_write().await } else { !run.log.is_stuck() };
            // Whom it can call shows in who answers.
            let standing = Standing { unreachable: Ids::new(), ..run.standing(node, 0) };
            return Some(Report { standing, can_vote, has_log: true, lags: applied == 0 });
        }
        let standing = probe(node, run, id, probe::TIMEOUT).await.ok()?;
        let trial = node.links.call(id, Lane::Control, &Request::TryWrite, HANG + probe::TIMEOUT);
        let can_vote = standing.can_write && (!is_trial || trial.await == Ok(true));
        let has_log =
            can_vote && is_close(&standing, logged) && (!needs_log || syncs(run, id, logged).await);
        let lags = standing.applied == 0
            || standing.applied + CLOSE_BEHIND_ENTRIES < applied
            || (needs_log && has_log && !gets_near(run, id, applied).await);
        Some(Report { standing, can_vote, has_log, lags })
    };
    let ask = |id| async move { (id, report(id).await) };
    let mut asked: FuturesUnordered<_> = roll.awaited.iter().copied().map(ask).collect();
    loop {
        let verdict = roll.judge();
        let may_turn = verdict.is_err() && !roll.awaited.is_empty() && !roll.leaders().is_empty();
        if !may_turn {
            return verdict.map_err(|why| Code::InvalidArgument.because(why));
        }
        let (id, report) = asked.next().await.expect("a voter is awaited");
        roll.awaited.remove(&id);
        roll.reports.extend(report.map(|report| (id, report)));
    }
}

/// Whether a member acknowledges `count` entries.
async fn syncs(run: &Incarnation, id: ServerId, count: u64) -> bool {
    let Ok(raft) = run.raft() else { return false };
    let has_them = |synced: &BTreeMap<_, Option<LogId>>| {
        synced.get(&id).is_some_and(|last| last.next_index() >= count)
    };
    let wait = raft.wait(Some(HANG));
    wait.metrics(|now| now.replication.as_ref().is_some_and(has_them), "synced").await.is_ok()
}

/// Whether a member's store comes as near to `count` entries as blocks need it to. Under load a sound
/// one may always be further than that behind the leader's, but it soon reaches a fixed mark.
async fn gets_near(run: &Incarnation, id: ServerId, count: u64) -> bool {
    let applied = || run.answers.lock().get(&id).map_or(0, |it| it.standing.applied);
    let is_near = async {
        while applied() + MOST_BLOCKS_BEHIND <= count {
            sleep(CHECK_EVERY).await;
        }
    };
    timeout(HANG, is_near).await.is_ok()
}

impl<'a> Roll<'a> {
    /// No answer that is still awaited would take an approval back.
    fn judge(&self) -> Result<ServerId, String> {
        let leaders = self.leaders().into_iter().sorted_by_key(|id| !self.reports.contains_key(id));
        let best = leaders.map(|id| self.judge_under(id).map(|()| id)).find_or_first(Result::is_ok);
        best.unwrap_or_else(|| Err("there is no such voter that is caught up and healthy".into()))
    }

    fn judge_under(&self, leader: ServerId) -> Result<(), String> {
        let lack_at_most = |most, voters: &[Ids], task, work| {
            let obstacle = |id| match self.is_absent(id) {
                true => Some(format!("server {id} is draining or not ready")),
                false => Some(format!("server {id} {}", self.obstacle(id, leader, task)?)),
            };
            voters.iter().try_for_each(|set| {
                let lacking = shortfall(set, |id| obstacle(id).is_none());
                let (needed, why) =
                    (majority(set), set.iter().copied().filter_map(obstacle).join("; "));
                let left = needed - lacking;
                (lacking <= most).then_some(()).ok_or_else(|| {
                    format!(
                        "{left} of the {needed} voters that the chain needs could {work} ({why})"
                    )
                })
            })
        };
        lack_at_most(0, self.next(), self.least_task(), "go on")?;
        if leader != self.me {
            lack_at_most(0, self.present, Task::Vote, "elect a leader")?;
            let unfit = self.obstacle(leader, leader, Task::Vote);
            unfit.map_or(Ok(()), |why| {
                Err(format!("server {leader} would have to lead, and {why}"))
            })?;
        }
        if self.would_refuse_blocks(leader) {
            return Err(format!("server {leader} has too many layers to fold"));
        }
        lack_at_most(self.allowed_shortfall(), self.next(), Task::Blocks, "take blocks")
    }

    /// A leader with a pile takes no blocks, though a majority would. That may still beat the present one.
    fn would_refuse_blocks(&self, successor: ServerId) -> bool {
        let standing = |id| self.reports.get(&id).map(|it| &it.standing);
        matches!(self.change, Change::HandOver(_))
            && standing(successor).is_some_and(|it| it.pile.is_some())
            && standing(self.me).is_none_or(|it| it.fit && it.pile.is_none())
            && self.allowed_shortfall() == 0
    }

    /// How many voters blocks may lack afterwards: as many as now, unless the change only gives up
    /// room. A leaver counts unless it says that it has none, since any other fault may pass.
    fn allowed_shortfall(&self) -> usize {
        let leaves = |id| match self.change {
            Change::Voters { next, .. } => !next.contains(&id),
            Change::Stop { id: leaver, .. } => id == leaver,
            Change::HandOver(_) | Change::StandAside => false,
        };
        let may_count = |id| match self.reports.get(&id) {
            report if leaves(id) => report.is_none_or(|it| lack_of_room(&it.standing).is_none()),
            Some(_) => self.obstacle(id, self.me, Task::Blocks).is_none(),
            None => self.awaited.contains(&id),
        };
        let present = Ids::from_iter(self.present.iter().flatten().copied());
        let gives_up_room = present.iter().any(|&id| leaves(id) && may_count(id));
        match self.change {
            Change::StandAside => usize::MAX,
            Change::Voters { next, .. } if gives_up_room && next.is_subset(&present) => 0,
            _ => self.present.iter().map(|set| shortfall(set, may_count)).max().unwrap_or(0),
        }
    }

    /// Why a voter would be no help to `leader`.
    fn obstacle(&self, id: ServerId, leader: ServerId, task: Task) -> Option<String> {
        let fails_to_call =
            |from, to| self.reports.get(&from).map(|it| it.standing.unreachable.contains(&to));
        let Some(Report { standing, can_vote, has_log, lags }) = self.reports.get(&id) else {
            // A leader that cannot dial hears nothing of a voter that has restarted.
            let is_vouched_for = matches!(self.change, Change::StandAside)
                && fails_to_call(leader, id) == Some(false);
            return (!is_vouched_for).then(|| "does not answer".into());
        };
        Some(match () {
            () if [fails_to_call(id, leader), fails_to_call(leader, id)].contains(&Some(true)) => {
                format!("is cut off from {leader}")
            }
            () if !can_vote || (task >= Task::Log && !standing.can_write) => "cannot write".into(),
            () if !standing.caught_up || (task >= Task::Log && !has_log) => {
                "is not caught up".into()
            }
            // A leaver may have the last sound copy, however short of room it is.
            () if standing.is_damaged && task >= Task::Log && self.has_a_leaver() => {
                "has damage that it has yet to repair".into()
            }
            () if task < Task::Blocks => return None,
            () if *lags => "has no state, or one that is far behind".into(),
            () => lack_of_room(standing)?.into(),
        })
    }

    /// Those that may yet turn out able to lead. A leader that stays is not replaced for a better one.
    fn leaders(&self) -> Vec<ServerId> {
        let staying = self.next().iter().flatten().copied().filter(|id| !self.is_absent(*id));
        let may_be_fit = |id: &ServerId| match self.reports.get(id) {
            Some(report) => is_fit(&report.standing, self.logged),
            None => self.awaited.contains(id),
        };
        match self.change {
            Change::HandOver(to) => to.iter().copied().filter(may_be_fit).collect(),
            Change::StandAside => staying.filter(|id| *id != self.me).unique().collect(),
            _ if staying.clone().contains(&self.me) => vec![self.me],
            _ if staying.clone().next().is_none() => vec![self.me],
            _ => staying.unique().collect(),
        }
    }

    fn next(&self) -> &'a [Ids] {
        match self.change {
            Change::Voters { next, .. } => std::slice::from_ref(next),
            _ => self.present,
        }
    }

    fn has_a_leaver(&self) -> bool {
        self.present.iter().flatten().any(|id| self.next().iter().all(|set| !set.contains(id)))
    }

    fn is_absent(&self, id: ServerId) -> bool {
        match self.change {
            Change::Voters { absent, .. } | Change::Stop { absent, .. } => absent.contains(&id),
            Change::HandOver(_) | Change::StandAside => false,
        }
    }

    /// What a majority must be able to do afterwards, however things are now. A change to voters that
    /// cannot log could not be undone.
    fn least_task(&self) -> Task {
        match self.change {
            Change::Voters { .. } | Change::Stop { .. } => Task::Log,
            Change::HandOver(_) | Change::StandAside => Task::Vote,
        }
    }
}

fn lack_of_room(standing: &Standing) -> Option<&'static str> {
    let is_short = standing.room.is_none_or(|room| room.is_short());
    is_short
        .then_some("has no room")
        .or(standing.pile.as_ref().map(|_| "has too many layers to fold"))
}

/// How many more must count for a majority.
fn shortfall(voters: &Ids, counts: impl Fn(ServerId) -> bool) -> usize {
    majority(voters).saturating_sub(voters.iter().filter(|id| counts(**id)).count())
}

fn majority(voters: &Ids) -> usize {
    voters.len() / 2 + 1
}
