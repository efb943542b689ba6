//! The leader logs a submission. A block must first pass the [intake](super::intake).

use super::{
    Incarnation,
    intake::{Cost, End, Intake, MOST_BLOCKS_BEHIND, Refusal, Report},
    probe::Answer,
    stopped,
    survey::Standing,
    tenure,
};
use crate::{
    schema::consensus::{self, Action, Leadership, Submission},
    state::node::{Node, joined},
};
use forkwood_store::Command;
use forkwood_trees::{Code, Error, Parent, Result, ServerId};
use futures::future::OptionFuture;
use openraft::{LogIdOptionExt, errors::ClientWriteError, impls::ProgressResponder};
use parking_lot::{MappedMutexGuard, MutexGuard};
use std::{
    sync::Arc,
    time::{Duration, Instant},
};

/// A block waits this long for voters that are behind, which is half of the time that a commit has.
const PATIENCE: Duration = Duration::from_secs(5);
/// A commit waits this long for a disk that has refused a write to take one again.
pub const FULL_DISK_PATIENCE: Duration = Duration::from_secs(2);
const SHORTEST_PAUSE: Duration = Duration::from_millis(1);
const LONGEST_PAUSE: Duration = Duration::from_millis(25);

/// Gives a commit that was taken its place in the log, however its caller ends.
struct Placing<'a>(&'a Incarnation, End);

impl Drop for Placing<'_> {
    fn drop(&mut self) {
        self.1.get_or_init(|| self.0.log.index().last().next_index());
    }
}

impl Incarnation {
    /// True once committed, and false if not logged. After an error it may be either, but `Storage`
    /// and `Overloaded` mean that it was not logged, and is not worth offering again. `layer_bytes`
    /// is the size of a block's layer, if its sender knows it. That sender has applied `sent_at` entries.
    pub async fn propose(
        self: &Arc<Self>,
        node: &Node,
        leader: Leadership,
        submission: Submission,
        layer_bytes: Option<u64>,
        sent_at: u64,
    ) -> Result<bool> {
        let is_proposal = tenure::proposal_of(&submission).is_some();
        let is_vouched = || !is_proposal || self.log.index().members_settled_at <= sent_at;
        // The log of a leader that cannot send stands still, so that a successor can fetch it all.
        let is_open = can_log(node, leader) && !self.cannot_send(node);
        let Some(raft) = self.raft().ok().filter(|_| is_open && is_vouched()) else {
            return Ok(false);
        };
        // A follower is current once it has enlisted, and must then know what is expected of it.
        if matches!(submission.action, Action::Enlist { .. })
            && !node.applier.position().unnamed_archives(&node.config).is_empty()
        {
            return Ok(false);
        }
        let Some(charge) = self.charge(node, leader, &submission.action).await else {
            return Ok(false);
        };
        let (mut turn, mut _placing) = (None, None);
        if let Some(block) = block(&submission, layer_bytes) {
            let start = Instant::now();
            turn = Some(self.block_turn.lock().await);
            let Some(end) = self.admit(node, leader, block, start, &mut turn).await? else {
                return Ok(false);
            };
            _placing = Some(Placing(self, end));
        } else if let Action::Chain(Command::Rewind { .. } | Command::RewindIf { .. }) =
            submission.action
        {
            self.intake(leader).note_rewind();
        }
        let changes_members = matches!(submission.action, Action::ChangeMembers { .. });
        let closed_gate =
            OptionFuture::from(changes_members.then(|| self.members_gate.write())).await;
        let Ok(open_gate) = is_proposal.then(|| self.members_gate.try_read()).transpose() else {
            return Ok(false);
        };
        if !is_vouched() {
            return Ok(false);
        }
        node.applier.prepare(&submission.action);
        let (responder, committed, completed) = ProgressResponder::new();
        raft.write(submission).with_leader(leader).responder(responder).await.map_err(stopped)?;
        drop((turn, open_gate));
        let voters = self.voters(node);
        let completed = node.runtime.spawn(self.clone().keep(charge, voters, completed));
        let is_committed = committed.await.is_ok();
        drop(closed_gate);
        // The leader's own apply may wait for a layer from the very server that asks.
        if is_committed {
            return Ok(true);
        }
        match joined(completed.await)?.map_err(stopped)? {
            Ok(_) => Ok(true),
            Err(ClientWriteError::ForwardToLeader(_)) => Ok(false),
            Err(error) => Err(Code::OutcomeUnknown.because(error.to_string())),
        }
    }

    /// Waits until the block, which came at `start`, is taken. `None` if another offer may do better.
    async fn admit(
        &self,
        node: &Node,
        leader: Leadership,
        block: (Parent, Cost),
        start: Instant,
        turn: &mut Option<impl Sized>,
    ) -> Result<Option<End>> {
        let first_try = Instant::now();
        loop {
            drop(self.block_gate.read().await);
            if !can_log(node, leader) {
                return Ok(None);
            }
            node.pile().or_else(|| self.pile_on_peers(node)).map_or(Ok(()), Err)?;
            let has_waited = start.elapsed() > PATIENCE;
            let doubted = self.doubted(start);
            match self.take(node, leader, block) {
                Ok(end) => return Ok(Some(end)),
                Err(Refusal::NoRoom(voters)) if !voters.iter().any(|id| doubted.contains(id)) => {
                    return Err(Code::Storage.because(format!(
                        "the disks of voters {voters:?} are nearly full, and the block needs {} \
                         bytes; make room, or keep fewer blocks with `forkwood admin history`",
                        block.1.bytes()
                    )));
                }
                Err(Refusal::Behind(voters)) if has_waited => {
                    return Err(Code::Overloaded
                        .because(format!("voters {voters:?} have yet to apply earlier blocks")));
                }
                Err(Refusal::Unheard) if has_waited => return Ok(None),
                Err(_) => self.answers_wanted.notify_one(),
            }
            // One that has all but lost its race must not keep the next block waiting.
            drop(turn.take_if(|_| self.intake(leader).has_taken_one_on(block.0)));
            tokio::time::sleep((first_try.elapsed() / 4).clamp(SHORTEST_PAUSE, LONGEST_PAUSE))
                .await;
        }
    }

    /// If layers pile up on so many voters that the rest of those that answer are no majority. The
    /// leader may have no pile, as with a base that is still whole.
    fn pile_on_peers(&self, node: &Node) -> Option<Error> {
        let (voters, answers) = (self.voters(node), self.answers.lock());
        let pile = |id: &ServerId| answers.get(id)?.standing.pile.clone();
        let is_heard = |id: &ServerId| *id == node.me.id || answers.contains_key(id);
        let is_borne = consensus::are_majority(&voters, |id| is_heard(id) && pile(id).is_none());
        voters.voter_ids().find_map(|id| pile(&id)).filter(|_| !is_borne)
    }

    /// The voters whose last word may be from before room was made, for a commit that came at `start`.
    fn doubted(&self, start: Instant) -> Vec<ServerId> {
        let is_doubted = |answer: &Answer| {
            (answer.asked < start || !answer.standing.can_write)
                && start.elapsed() < FULL_DISK_PATIENCE
        };
        self.answers.lock().iter().filter(|(_, it)| is_doubted(it)).map(|(id, _)| *id).collect()
    }

    fn take(&self, node: &Node, leader: Leadership, block: (Parent, Cost)) -> Result<End, Refusal> {
        let (voters, own) = (self.voters(node), self.standing(node, 0));
        let reports = {
            let answers = self.answers.lock();
            let standings = answers.iter().map(|(id, answer)| (*id, &answer.standing));
            let standings = standings.chain([(node.me.id, &own)]);
            standings.filter_map(|(id, standing)| Some((id, report(standing)?))).collect()
        };
        let mut intake = self.intake(leader);
        let mut to_reserve = intake.to_reserve(block.1, &reports);
        node.reserve_for(to_reserve.remove(&node.me.id).unwrap_or(0));
        *self.to_reserve.lock() = to_reserve;
        let end = intake.take(block, own.last.next_index(), &voters, &reports)?;
        // Or quick blocks would wait for news of voters that are not behind at all.
        if intake.blocks().is_multiple_of(MOST_BLOCKS_BEHIND / 4) {
            self.answers_wanted.notify_one();
        }
        Ok(end)
    }

    /// That of `leader`, or of a later leadership.
    fn intake(&self, leader: Leadership) -> MappedMutexGuard<'_, Intake> {
        MutexGuard::map(self.intake.lock(), |intake| {
            intake.take_if(|it| it.leader < leader);
            intake.get_or_insert_with(|| {
                let index = self.log.index();
                let logged = index.last().next_index();
                let newest = index.slots(logged.saturating_sub(MOST_BLOCKS_BEHIND)..);
                Intake::new(leader, logged, &Vec::from_iter(newest.map(|slot| slot.bytes)))
            })
        })
    }
}

fn can_log(node: &Node, leader: Leadership) -> bool {
    *node.leader.borrow() == Some(leader)
        && leader.node_id == node.me.id
        && node.trouble().is_none()
}

/// What the submission builds on and what it costs, if it is a commit.
fn block(submission: &Submission, layer_bytes: Option<u64>) -> Option<(Parent, Cost)> {
    let Action::Chain(command) = &submission.action else { return None };
    let candidate = command.candidate()?;
    let guessed = Cost::guessed(consensus::weight_with(Some(candidate)));
    // The order of its writes is stored beside its layer, and is as large as the entry.
    let layer_bytes = layer_bytes.map(|bytes| bytes + guessed.entry_bytes);
    let cost = layer_bytes.map_or(guessed, |layer_bytes| Cost { layer_bytes, ..guessed });
    Some((command.links().parent.map_or(candidate.base.into(), Parent::from), cost))
}

/// A voter that has not caught up may not even be running Raft.
fn report(standing: &Standing) -> Option<Report> {
    let Standing { caught_up, applied, can_write, room, .. } = *standing;
    Some(Report { applied, can_write, room: room.filter(|_| caught_up)? })
}
