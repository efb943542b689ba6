//! The processes of a run as the coordinator sees them, and which notices each needs when.
//!
//! A packet to each of a thousand processes takes a small machine a tenth of a second or more,
//! and that would count as slot time. So a notice goes first to the clients that wait for it.

use crate::Workload;
use crate::deal::{Actor, Role};
use crate::message::{Notice, Round};
use parking_lot::Mutex;
use std::collections::HashSet;
use tokio::sync::{mpsc, watch};

/// Batches of notices that a slow process may fall behind by before it counts as lost.
const BACKLOG: usize = 1 << 12;

#[derive(Default)]
pub struct Crew {
    members: Mutex<Vec<Member>>,
    pub attendance: watch::Sender<Attendance>,
}

struct Member {
    actors: Vec<Actor>,
    line: Option<mpsc::Sender<Vec<Notice>>>,
    unsent: Vec<Notice>,
}

#[derive(Default)]
pub struct Attendance {
    /// The processes that are still connecting their clients, and those that owe their last tally.
    pub connecting: HashSet<u32>,
    pub working: HashSet<u32>,
    /// The clients of the processes that were lost.
    pub lost: HashSet<Actor>,
}

#[derive(Clone, Copy, PartialEq)]
enum Haste {
    First,
    Now,
    WithTheNext,
    Never,
}

impl Crew {
    /// Gives the process's notices. Processes hear a notice in the order of enlisting.
    pub fn enlist(&self, process: u32, actors: Vec<Actor>) -> mpsc::Receiver<Vec<Notice>> {
        let (line, notices) = mpsc::channel(BACKLOG);
        self.members.lock().push(Member { actors, line: Some(line), unsent: Vec::new() });
        self.attendance.send_modify(|all| {
            all.connecting.insert(process);
            all.working.insert(process);
        });
        notices
    }

    pub fn announce(&self, workload: &Workload, notice: &Notice) {
        let mut members = self.members.lock();
        let hastes: Vec<_> = members.iter().map(|one| one.haste(workload, notice)).collect();
        for turn in [Haste::First, Haste::Now, Haste::WithTheNext] {
            for (member, _) in members.iter_mut().zip(&hastes).filter(|(_, of)| **of == turn) {
                member.unsent.push(notice.clone());
                if turn != Haste::WithTheNext {
                    let batch = std::mem::take(&mut member.unsent);
                    member.line.take_if(|line| line.try_send(batch).is_err());
                }
            }
        }
    }
}

impl Member {
    fn haste(&self, workload: &Workload, notice: &Notice) -> Haste {
        let plays = |role| self.actors.iter().any(|actor| actor.0 == role);
        let proposes =
            |round: &Round| self.actors.contains(&(Role::Builder, round.proposer(workload)));
        let races = |racer: &u32| self.actors.contains(&(Role::Validator, *racer));
        match notice {
            // A `Build` follows each `Slot` at once, and the chain is needed no sooner.
            Notice::Chain(_) | Notice::Slot(_) => Haste::WithTheNext,
            Notice::Build(_) | Notice::Dropped(_) | Notice::End => Haste::Now,
            Notice::Proposed(..) if plays(Role::Validator) => Haste::Now,
            Notice::Agreed(round, racers) if proposes(round) || racers.iter().any(races) => {
                Haste::First
            }
            // Each validator keeps its fork until it hears that it is not to race.
            Notice::Agreed(..) if workload.racers > 1 && plays(Role::Validator) => Haste::Now,
            Notice::Proposed(..) | Notice::Agreed(..) => Haste::Never,
        }
    }
}
