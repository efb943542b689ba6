//! Voters ask each other for their standing all the time: to catch up, to keep tickets fresh,
//! to learn who keeps up and has room, and to notice who has gone silent.

use super::{
    Incarnation,
    evidence::Furthest,
    survey::{self, Floor, Heard, Standing},
};
use crate::{
    peer::{Lane, Request},
    state::node::Node,
};
use forkwood_trees::{Result, ServerId};
use futures::{StreamExt, stream::FuturesUnordered};
use std::{
    collections::{BTreeSet, HashMap},
    time::{Duration, Instant},
};

const EVERY: Duration = Duration::from_millis(200);
const EVERY_WHILE_WAITING: Duration = Duration::from_millis(40);
pub const TIMEOUT: Duration = Duration::from_millis(1500);

/// A peer's last answer.
pub struct Answer {
    pub standing: Standing,
    pub asked: Instant,
    /// When this run of the peer was first heard.
    first_heard: Instant,
}

pub type Answers = HashMap<ServerId, Answer>;

pub async fn run<T>(node: &Node, run: &Incarnation) -> T {
    let mut asking = BTreeSet::new();
    let mut probes = FuturesUnordered::new();
    let ask = |id| async move { (id, probe(node, run, id, TIMEOUT).await) };
    loop {
        let targets = targets(node, run);
        run.answers.lock().retain(|id, _| targets.contains(id));
        *node.surveyed_voters.lock() = newest_voters(node, run);
        node.links
            .suspects()
            .keys()
            .filter(|id| !targets.contains(id))
            .for_each(|id| node.links.trust(*id));
        probes.extend(targets.into_iter().filter(|id| asking.insert(*id)).map(ask));
        let pause = if run.floor().is_some() { EVERY } else { EVERY_WHILE_WAITING };
        let mut next_round = std::pin::pin!(tokio::time::sleep(pause));
        loop {
            let (id, result) = tokio::select! {
                () = &mut next_round => break,
                () = run.answers_wanted.notified() => {
                    let answering = Vec::from_iter(run.answers.lock().keys().copied());
                    probes.extend(answering.into_iter().filter(|id| asking.insert(*id)).map(ask));
                    continue;
                }
                Some(probed) = probes.next() => probed,
            };
            asking.remove(&id);
            match result {
                Ok(_) => node.links.trust(id),
                Err(error) => {
                    run.answers.lock().remove(&id);
                    run.callers.lock().remove(&id);
                    node.links.suspect(id, &error);
                    node.links.cut(id);
                }
            }
        }
    }
}

pub(super) fn targets(node: &Node, run: &Incarnation) -> BTreeSet<ServerId> {
    let own = run.voters(node);
    node.links.learn(&own);
    let mut targets: BTreeSet<_> = own.nodes().map(|(id, _)| *id).collect();
    if !run.is_caught_up() || !targets.contains(&node.me.id) {
        targets.extend(node.config.voter_ids());
        targets.extend(run.callers.lock().iter());
        let own = run.standing(node, 0);
        let answers = run.answers.lock();
        for standing in answers.values().map(|answer| &answer.standing).chain([&own]) {
            let Standing { previous_voters, voters, recorded, .. } = standing;
            let later = Some(recorded).filter(|recorded| recorded.log_id() > voters.log_id());
            for voters in previous_voters.iter().chain([voters]).chain(later) {
                node.links.learn(voters);
                targets.extend(voters.nodes().map(|(id, _)| *id));
            }
        }
    }
    targets.remove(&node.me.id);
    targets
}

fn newest_voters(node: &Node, run: &Incarnation) -> BTreeSet<ServerId> {
    let own = run.voters(node);
    let answers = run.answers.lock();
    let known = answers.values().map(|answer| &answer.standing.voters);
    let newest = known.fold(&own, |a, b| std::cmp::max_by_key(a, b, |voters| voters.log_id()));
    newest.voter_ids().collect()
}

pub async fn probe(
    node: &Node,
    run: &Incarnation,
    id: ServerId,
    timeout: Duration,
) -> Result<Standing> {
    let asked = Instant::now();
    let surveyor = run.floor().is_none().then_some(run.id);
    let to_reserve = run.to_reserve.lock().remove(&id).unwrap_or(0);
    let (address, voters) = (node.me.address.clone(), node.applier.position().voters.clone());
    let request = Request::Probe { address, surveyor, to_reserve, voters };
    let standing: Standing = node.links.call(id, Lane::Control, &request, timeout).await?;
    run.learn_ticket(id, standing.ticket);
    let mut answers = run.answers.lock();
    let same_run = answers.get(&id).filter(|before| before.standing.run == standing.run);
    let first_heard = same_run.map_or_else(Instant::now, |before| before.first_heard);
    answers.insert(id, Answer { standing: standing.clone(), asked, first_heard });
    Ok(standing)
}

/// Waits until the answers are enough, or `admin lost` has set the floor. Returns the answers too.
pub async fn survey(node: &Node, run: &Incarnation) -> (Floor, Heard) {
    loop {
        let heard = heard(node, run);
        match decide(node, run, &heard).await.or_else(|why| run.floor().ok_or(why)) {
            Err(why) => report(node, &heard, why),
            Ok(floor) => {
                tracing::info!(heard = ?heard.keys(), "heard enough to start Raft");
                node.progress.lock().waiting = None;
                run.set_floor(floor);
                return (floor, heard);
            }
        }
        tokio::time::sleep(EVERY_WHILE_WAITING / 4).await;
    }
}

/// [`survey::decide`], which also hears the others if it has only the voters' disks to go by.
async fn decide(node: &Node, run: &Incarnation, heard: &Heard) -> Result<Floor, String> {
    let floor = survey::decide(heard)?;
    if !survey::is_vouched_for(heard) {
        // To found a cluster is the operator's word that it has no past.
        let has_run = survey::newest_entry(heard).is_some_and(|entry| entry.index > 0);
        if has_run && !run.told.time_left().is_zero() {
            return Err("it listens for a moment, in case a caller has later blocks".into());
        }
        let furthest = Furthest::ask(node, run, &BTreeSet::new()).await;
        // The others may have gone on meanwhile.
        let newest = survey::newest_entry(heard).max(survey::newest_entry(&self::heard(node, run)));
        if let Err(why) = furthest.check_is_in(newest) {
            tokio::time::sleep(EVERY).await;
            return Err(why);
        }
    }
    Ok(floor)
}

/// The floor may include an entry that was never committed, and that its only holder has lost
/// since. No log would ever reach it, so a voter that is below its floor goes on surveying.
pub async fn survey_again(node: &Node, run: &Incarnation, present: Floor) {
    let heard = heard(node, run);
    let decided = match survey::decide(&heard) {
        Ok(floor) if floor.last < present.last => decide(node, run, &heard).await,
        no_lower => no_lower,
    };
    match decided {
        Ok(floor) => run.set_floor(floor),
        Err(why) if !node.in_touch() && survey::floor(&heard).last < present.last => {
            return report(node, &heard, why);
        }
        Err(_) => {}
    }
    node.progress.lock().waiting = None;
}

pub fn heard(node: &Node, run: &Incarnation) -> Heard {
    let mut heard = alive_together(&run.answers.lock());
    heard.insert(node.me.id, run.standing(node, 0));
    heard
}

fn report(node: &Node, heard: &Heard, why: String) {
    let suspects = node.links.suspects().into_iter().filter(|it| !survey::has_no_say(it.0, heard));
    let why = why + &suspects.map(|(_, why)| format!("; {why}")).collect::<String>();
    if node.progress.lock().waiting.replace(why.clone()).as_ref() != Some(&why) {
        tracing::info!("waiting: {why}");
    }
}

/// Answers from different times could each come from a voter in the middle of its own loss,
/// though no majority ever was. So only answers asked for after all had been heard once count.
fn alive_together(answers: &Answers) -> Heard {
    let all_heard = answers.values().map(|answer| answer.first_heard).max();
    let counted = answers.iter().filter(|(_, answer)| Some(answer.asked) >= all_heard);
    counted.map(|(id, answer)| (*id, answer.standing.clone())).collect()
}
