//! The leader's side of an operator's command: it checks the command, and logs its one verdict.

use super::{
    departures,
    handover::hand_over_to,
    hang, last_history, quorum, raise,
    reconfigure::{check_witnesses, dismiss, want},
};
use crate::{
    AdminCommand, Losses, Role,
    peer::{Lane, Request},
    raft::{
        Host, Incarnation,
        probe::{self, probe},
    },
    roles::{
        identities,
        submit::{submit, submit_as},
    },
    schema::{
        consensus::{Action, Leadership, MemberChange},
        position::Position,
        status::Order,
    },
};
use forkwood_control::Entry;
use forkwood_store::{Command, Setting, Verdict};
use forkwood_trees::{AttemptId, Code, Error, Result, ServerId};
use futures::future::select_ok;
use itertools::Itertools;
use openraft::{BasicNode, LogIdOptionExt};
use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

const CHECK_EVERY: Duration = Duration::from_millis(100);
/// A new server that was started a moment ago gets this long to begin to listen.
const START_TIMEOUT: Duration = Duration::from_secs(5);
/// A refusal is final, and a busy voter is unfit to lead for a moment now and then.
const FITNESS_TIMEOUT: Duration = Duration::from_secs(5);
/// A successor that answers but still lags after this cannot keep up, so new blocks wait for it.
const CATCH_UP_PATIENCE: Duration = Duration::from_millis(500);
/// For any one wait on the other voters. Only a newcomer's catching up may take longer.
const STEP_TIMEOUT: Duration = Duration::from_secs(20);
/// For one look at the voters' stores.
const VERDICT_TIMEOUT: Duration = Duration::from_secs(1);

const NOT_APPLIED: &str = "what the leader has logged is not being committed and applied";
const NOT_FINISHED: &str =
    "the change is accepted, and will be finished once enough of its voters are healthy";

/// Returns the count of entries after which the command has taken effect. After `Unavailable` or
/// `OutcomeUnknown`, send it again to whoever leads by then.
pub async fn administer(node: &Host, order: Order) -> Result<u64> {
    tokio::select! {
        done = carry_out(node, order) => done,
        why = hang::until_hopeless(node) => Err(why),
    }
}

async fn carry_out(node: &Host, order: Order) -> Result<u64> {
    let (run, attempt) = (node.run()?, order.attempt);
    let (add, remove) = match order.command {
        AdminCommand::AddVoter { id, address } => (Some((id, address)), None),
        AdminCommand::Remove { id } if node.applier.position().only_holds(id) => {
            identities::log_leaver(node, id, None).await?;
            let check = || departures::check_is_emptied(node, id, order.accepted);
            let action = Action::Control { attempt: Some(attempt), entry: Entry::GiveUp(id) };
            return log_checked(node, &run, attempt, action, check).await;
        }
        AdminCommand::Remove { id } => (None, Some(id)),
        AdminCommand::ReplaceVoter { old, new } if old == new.id || new.role != Role::Voter => {
            return Err(invalid("the replacement must be a voter with an id of its own"));
        }
        AdminCommand::ReplaceVoter { old, new } => (Some((new.id, new.address)), Some(old)),
        AdminCommand::HandOver { to } => {
            move_leadership(node, &run, attempt, to, order.leader_before).await?;
            return Ok(node.applier.applied());
        }
        AdminCommand::ChangeMap(entry) => {
            let check = || departures::check_entry(node, entry.clone(), order.accepted);
            let action = Action::Control { attempt: Some(attempt), entry: entry.clone() };
            return log_checked(node, &run, attempt, action, check).await;
        }
        AdminCommand::RaiseClusterVersion(version) => {
            let action = Action::RaiseClusterVersion { attempt, version };
            return log_checked(node, &run, attempt, action, || raise::check(node, version)).await;
        }
        AdminCommand::PrepareStop { id } => {
            let twins = match node.applier.position().archives.contains(&id) {
                true => last_history::have_twins_read(node, id).await,
                false => Vec::new(),
            };
            let _turn = run.change_turn.lock().await;
            if !(order.accepted.copies && node.applier.position().only_holds(id)) {
                let check = || async {
                    departures::check_may_stop(node, &run, id).await?;
                    last_history::check_may_stop(node, id, &twins).await
                };
                until_allowed(node, &run, check).await?;
            }
            return departures::mark(node, id, attempt, true).await.map(|()| 0);
        }
        AdminCommand::CancelStop { id } => {
            return departures::mark(node, id, attempt, false).await.map(|()| 0);
        }
        AdminCommand::Lost { .. } => return Err(invalid("that command is not for the leader")),
    };
    // The log will forget where a leaver is, and it must still be told that it is revoked.
    if let Some(id) = remove
        && let Some(address) = node.applier.position().address_of(id, &node.config)
        && node.config.name_in.is_some()
    {
        node.links.learn_address(id, &address);
    }
    let change = MemberChange { add, remove };
    let mut leaders = node.leader.subscribe();
    let is_done = async {
        match in_time(NOT_APPLIED, verdict(node, &run, attempt)).await?? {
            Some(verdict) => verdict?,
            None => decide_and_tidy(node, &run, attempt, &change, order.accepted).await?,
        };
        let is_met =
            |at: &Position| change.servers().all(|id| at.goal().is_met_for(id, &at.voters));
        in_time(NOT_FINISHED, node.applier.until(is_met)).await
    };
    tokio::select! {
        // What this leader has checked must not be offered to the next.
        biased;
        _ = leaders.wait_for(|leader| leader.is_none_or(|it| it.node_id != node.me.id)) => {
            return Err(Code::OutcomeUnknown.because("the next leader will finish the change"));
        }
        done = is_done => done?,
    }
    // The operator may now destroy a removed voter, so no restart may need to hear from it.
    let applied = node.applier.applied();
    node.applier.make_durable(applied).await;
    Ok(applied)
}

async fn in_time<T>(otherwise: &str, wait: impl Future<Output = T>) -> Result<T> {
    let late = format!("{otherwise}; `forkwood status` shows which voters are not ready");
    tokio::time::timeout(STEP_TIMEOUT, wait).await.map_err(|_| Code::OutcomeUnknown.because(late))
}

/// The verdict that another copy of the command has had.
async fn verdict(node: &Host, run: &Incarnation, attempt: AttemptId) -> Result<Option<Verdict>> {
    node.applier.verdict_after(attempt, run.confirmed_count().await?).await
}

/// [`verdict`], from the first voter that has applied enough. A leader whose own store is stuck
/// must still be able to hand over.
async fn verdict_of_any(
    node: &Host,
    run: &Incarnation,
    attempt: AttemptId,
) -> Result<Option<Verdict>> {
    let count = run.confirmed_count().await?;
    let ask = |id| async move {
        if id == node.me.id {
            return node.applier.verdict_after(attempt, count).await;
        }
        let request = Request::VerdictAfter { attempt, count };
        node.links.call(id, Lane::Control, &request, VERDICT_TIMEOUT).await
    };
    let voters = run.voters(node);
    let asked = voters.voter_ids().chain([node.me.id]).unique().map(ask).map(Box::pin);
    Ok(select_ok(asked).await?.0)
}

/// Logs a final refusal, so that no late copy of the command succeeds. One may have already.
async fn refuse(node: &Host, attempt: AttemptId, why: Error) -> Verdict {
    if why.code != Code::InvalidArgument {
        return Err(why);
    }
    let verdict = submit(node, Action::Chain(Command::Fence { attempt })).await;
    verdict.map_err(|error| if error.code == Code::NotCommitted { why } else { error })
}

/// The leader that the command asks for logs its verdict.
async fn move_leadership(
    node: &Host,
    run: &Incarnation,
    attempt: AttemptId,
    to: Option<ServerId>,
    leader_before: ServerId,
) -> Verdict {
    let start = Instant::now();
    let is_eligible = |id| id != node.me.id && to.is_none_or(|to| to == id);
    let mut closed_gate = None;
    loop {
        let found = tokio::time::timeout(VERDICT_TIMEOUT, verdict_of_any(node, run, attempt)).await;
        let is_new = match found.ok().transpose()? {
            Some(Some(verdict)) => return verdict,
            found => found.is_some(),
        };
        if to.map_or(leader_before != node.me.id, |to| to == node.me.id) {
            let done = Command::Administer { attempt, setting: Setting::Members };
            return submit(node, Action::Chain(done)).await;
        }
        let handed_over = match is_new {
            true => hand_over_to(node, is_eligible).await,
            false => Err(invalid("no voter has applied all that is committed")),
        };
        let error = match handed_over {
            Ok(id) => return Err(Code::OutcomeUnknown.because(format!("server {id} leads now"))),
            Err(error) => error,
        };
        let may_get_fit =
            error.code == Code::InvalidArgument && run.voters(node).voter_ids().any(is_eligible);
        if !may_get_fit || start.elapsed() > FITNESS_TIMEOUT {
            drop(closed_gate);
            return refuse(node, attempt, error).await;
        }
        let can_catch_up = run.answers.lock().iter().any(|(id, answer)| {
            let has_room = answer.standing.room.is_some_and(|room| !room.is_short());
            is_eligible(*id) && answer.standing.caught_up && has_room
        });
        if !can_catch_up {
            closed_gate = None;
        } else if closed_gate.is_none() && start.elapsed() > CATCH_UP_PATIENCE {
            closed_gate = Some(run.block_gate.write().await);
        }
        tokio::time::sleep(CHECK_EVERY).await;
    }
}

/// A refusal leaves no newcomer among the members, for whom a restart of all would wait.
async fn decide_and_tidy(
    node: &Host,
    run: &Incarnation,
    attempt: AttemptId,
    change: &MemberChange,
    accepted: Losses,
) -> Verdict {
    let newcomer = change.add.as_ref().map(|(id, _)| *id);
    let wanted = newcomer.map(|id| want(run, id));
    let verdict = decide(node, run, attempt, change, accepted).await;
    drop(wanted);
    if let (Some(id), Err(Error { code: Code::InvalidArgument, .. })) = (newcomer, &verdict) {
        let _or_else_in_a_minute = dismiss(node, run, id).await;
    }
    verdict
}

/// Logs a change or its refusal.
async fn decide(
    node: &Host,
    run: &Incarnation,
    attempt: AttemptId,
    change: &MemberChange,
    accepted: Losses,
) -> Verdict {
    if let Err(error) = prepare(node, run, change).await {
        return refuse(node, attempt, error).await;
    }
    let read = match change.remove.filter(|_| !accepted.history) {
        Some(id) => last_history::have_twins_read(node, id).await,
        None => Vec::new(),
    };
    if let Some(id) = change.remove {
        identities::log_leaver(node, id, change.add.as_ref().map(|it| it.0)).await?;
    }
    let _turn = run.change_turn.lock().await;
    let leader = match until_allowed(node, run, || check(node, run, change, &read, accepted)).await
    {
        Ok(leader) => leader,
        Err(error) => return refuse(node, attempt, error).await,
    };
    if let Some(id) = change.remove.filter(|&id| node.applier.position().map.counts_on(id)) {
        submit_as(node, leader, Action::Control { attempt: None, entry: Entry::GiveUp(id) })
            .await?;
    }
    submit_as(node, leader, Action::ChangeMembers { attempt, change: change.clone() }).await
}

/// Logs an operator's entry or its refusal, and returns the count of entries with it.
async fn log_checked<F: Future<Output = Result<()>>>(
    node: &Host,
    run: &Incarnation,
    attempt: AttemptId,
    action: Action,
    check: impl Fn() -> F,
) -> Result<u64> {
    let _turn = run.change_turn.lock().await;
    match until_allowed(node, run, check).await {
        Ok(leader) => submit_as(node, leader, action).await?,
        Err(error) => refuse(node, attempt, error).await?,
    };
    Ok(node.applier.applied())
}

/// Checks a command after all those before it, and gives a passing obstacle time to go. Returns the
/// leadership under which it has passed.
async fn until_allowed<F: Future<Output = Result<()>>>(
    node: &Host,
    run: &Incarnation,
    check: impl Fn() -> F,
) -> Result<Leadership> {
    let start = Instant::now();
    loop {
        let checked = async {
            let leader = run.settled_leadership(node).await?;
            check().await.map(|()| leader)
        };
        match in_time(NOT_APPLIED, checked).await? {
            Err(why) if why.code == Code::InvalidArgument && start.elapsed() < FITNESS_TIMEOUT => {
                tokio::time::sleep(CHECK_EVERY).await;
            }
            checked => return checked,
        }
    }
}

/// Checks whom a change names, and brings its new voter up to date.
async fn prepare(node: &Host, run: &Incarnation, change: &MemberChange) -> Result<()> {
    let position = node.applier.position();
    if let Some(id) = change.remove
        && !removes_follower(&position, change)
        && position.voters.get_node(&id).is_none()
    {
        let what = if position.followers.contains_key(&id) { "voter" } else { "member" };
        return Err(invalid(format!("server {id} is not a {what}")));
    }
    voters_after(&position, change)?;
    match &change.add {
        Some((id, address)) => bring_up(node, run, *id, address).await,
        None => Ok(()),
    }
}

/// Whether the voters can make the change. The archives that are `read` have just checked themselves.
async fn check(
    node: &Host,
    run: &Incarnation,
    change: &MemberChange,
    read: &[ServerId],
    accepted: Losses,
) -> Result<()> {
    let position = node.applier.position();
    if let Some(leaver) = change.remove {
        let staying = members_after(&position, change);
        departures::check_is_emptied(node, leaver, accepted).await?;
        last_history::check(node, leaver, staying.clone(), read, accepted).await?;
        if removes_follower(&position, change) {
            return departures::check_has_not_the_last_layers(node, leaver, staying, accepted)
                .await;
        }
    }
    let next = voters_after(&position, change)?;
    departures::check_may_become(node, run, &next).await?;
    if let Some(leaver) = change.remove.filter(|&id| position.is_voter(id)) {
        departures::check_layers(node, leaver, next.clone(), accepted).await?;
    }
    check_witnesses(node, run, &next).await
}

/// Those that stay after this change and all before it, though the voters may lag behind their goal.
fn members_after(position: &Position, change: &MemberChange) -> Vec<ServerId> {
    let members = position.goal().voter_ids().into_iter().chain(position.followers.keys().copied());
    let newcomer = change.add.iter().map(|(id, _)| *id);
    members.chain(newcomer).filter(|id| Some(*id) != change.remove).collect()
}

fn removes_follower(position: &Position, change: &MemberChange) -> bool {
    change.add.is_none() && change.remove.is_some_and(|id| position.followers.contains_key(&id))
}

fn voters_after(position: &Position, change: &MemberChange) -> Result<BTreeSet<ServerId>> {
    if let MemberChange { add: Some((new, _)), remove: Some(old) } = change {
        let voters = position.goal().voter_ids();
        if !voters.contains(old) {
            return Err(invalid(format!("server {old} is not a voter")));
        }
        if voters.contains(new) {
            return Err(invalid(format!("server {new} is a voter already, so it replaces nobody")));
        }
    }
    let goal = position.goal().after(change);
    let next = goal.ok_or_else(|| invalid("the last voter cannot be removed"))?.voter_ids();
    if let Some(added) = &change.add {
        position.voter_sets().allow(&position.goal().voter_ids(), &next, added).map_err(invalid)?;
    }
    Ok(next)
}

/// Sends the log to a server without counting it, until it is close behind.
async fn bring_up(node: &Host, run: &Incarnation, id: ServerId, address: &str) -> Result<()> {
    let voters = run.voters(node);
    match voters.get_node(&id) {
        Some(known) if known.addr != address => {
            return Err(invalid(format!("server {id} is a member already, at {}", known.addr)));
        }
        Some(_) if voters.voter_ids().any(|voter| voter == id) => return Ok(()),
        Some(_) => {}
        None => {
            check_address(node, run, id, address).await?;
            let added = run.raft()?.add_learner(id, BasicNode::new(address), false);
            let added = in_time(NOT_APPLIED, added).await?;
            added.map_err(|error| Code::Unavailable.because(error.to_string()))?;
        }
    }
    // It ends its proposals as it applies this entry, and nobody may ask it for them before.
    let taken_in = run.voters(node).log_id().next_index();
    loop {
        run.awaited.lock().insert(id, Instant::now());
        let logged = run.log.index().last().next_index();
        let standing = probe(node, run, id, probe::TIMEOUT).await;
        if run.voters(node).get_node(&id).is_none() {
            return Err(invalid(format!("server {id} was removed while it caught up")));
        }
        if standing.map(|it| quorum::is_fit(&it, logged) && it.applied >= taken_in)? {
            return Ok(());
        }
        run.confirmed_count().await?;
        tokio::time::sleep(CHECK_EVERY).await;
    }
}

async fn check_address(node: &Host, run: &Incarnation, id: ServerId, address: &str) -> Result<()> {
    if let Some(known) = node.applier.position().address_of(id, &node.config)
        && known != address
    {
        return Err(invalid(format!(
            "the leader knows server {id} at {known}, from its config or as a follower"
        )));
    }
    let start = Instant::now();
    loop {
        node.links.learn_address(id, address);
        match probe(node, run, id, probe::TIMEOUT).await {
            Ok(_) => return Ok(()),
            Err(error) if error.code == Code::Unavailable && start.elapsed() < START_TIMEOUT => {
                tokio::time::sleep(CHECK_EVERY).await;
            }
            Err(Error { message, .. }) => {
                return Err(invalid(format!(
                    "no voter {id} of this cluster answers at {address}; start it first ({message})"
                )));
            }
        }
    }
}

fn invalid(message: impl Into<String>) -> Error {
    Code::InvalidArgument.because(message)
}

#[test]
fn a_voter_whose_removal_is_not_finished_does_not_count_as_staying() {
    use crate::schema::consensus::{Entry, LogId, Submission, Voters};
    let [stayer, leaver, follower] = [1, 2, 3].map(ServerId);
    let remove = |id| MemberChange { add: None, remove: Some(id) };
    let voters = openraft::Membership::new_with_defaults(vec![[stayer, leaver].into()], []);
    let mut position = Position::default();
    position.voters = Voters::new(None, voters);
    position.followers.insert(follower, String::new());
    let action = Action::ChangeMembers { attempt: AttemptId(1), change: remove(leaver) };
    let entry = Entry {
        log_id: LogId::new(Leadership { term: 1, node_id: stayer }, 0),
        payload: openraft::EntryPayload::Normal(Submission { origin: stayer, nonce: 0, action }),
    };
    let (position, _) = position.after(&entry, false);
    assert!(position.is_voter(leaver));
    assert_eq!(members_after(&position, &remove(follower)), [stayer]);
}
