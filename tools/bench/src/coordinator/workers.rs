//! The processes of a run as the coordinator sees them, and which notices each needs when.
//!
//! A packet to each of a thousand processes takes a small machine a tenth of a second or more,
//! and that would count as slot time. So a notice goes first to the clients that wait for it.

use crate::Workload;
use crate::assignment::{Actor, Role};
use crate::message::{Notice, Round};
use parking_lot::Mutex;
use std::collections::HashSet;
use tokio::sync::{mpsc, watch};

/// Batches of notices that a slow process may fall behind by before it counts as lost.
const BACKLOG: usize = 1 << 12;

#[derive(Default)]
pub struct Workers {
    processes: Mutex<Vec<Process>>,
    pub membership: watch::Sender<Membership>,
}

struct Process {
    actors: Vec<Actor>,
    connection: Option<mpsc::Sender<Vec<Notice>>>,
    unsent: Vec<Notice>,
}

#[derive(Default)]
pub struct Membership {
    /// The processes that are still connecting their clients, and those that owe their last tally.
    pub connecting: HashSet<u32>,
    pub working: HashSet<u32>,
    /// The clients of the processes that were lost.
    pub lost: HashSet<Actor>,
}

#[derive(Clone, Copy, PartialEq)]
enum Urgency {
    First,
    Now,
    WithTheNext,
    Never,
}

impl Workers {
    /// Gives the process's notices. Processes hear a notice in the order of registering.
    pub fn register(&self, process: u32, actors: Vec<Actor>) -> mpsc::Receiver<Vec<Notice>> {
        let (connection, notices) = mpsc::channel(BACKLOG);
        self.processes.lock().push(Process {
            actors,
            connection: Some(connection),
            unsent: Vec::new(),
        });
        self.membership.send_modify(|all| {
            all.connecting.insert(process);
            all.working.insert(process);
        });
        notices
    }

    pub fn announce(&self, workload: &Workload, notice: &Notice) {
        let mut processes = self.processes.lock();
        let urgencies: Vec<_> = processes.iter().map(|one| one.urgency(workload, notice)).collect();
        for turn in [Urgency::First, Urgency::Now, Urgency::WithTheNext] {
            for (process, _) in processes.iter_mut().zip(&urgencies).filter(|(_, of)| **of == turn)
            {
                process.unsent.push(notice.clone());
                if turn != Urgency::WithTheNext {
                    let batch = std::mem::take(&mut process.unsent);
                    process.connection.take_if(|connection| connection.try_send(batch).is_err());
                }
            }
        }
    }
}

impl Process {
    fn urgency(&self, workload: &Workload, notice: &Notice) -> Urgency {
        let plays = |role| self.actors.iter().any(|actor| actor.0 == role);
        let proposes =
            |round: &Round| self.actors.contains(&(Role::Builder, round.proposer(workload)));
        let races = |racer: &u32| self.actors.contains(&(Role::Validator, *racer));
        match notice {
            // A `Build` follows each `Slot` at once, and the chain is needed no sooner.
            Notice::Chain(_) | Notice::Ahead(_) | Notice::Slot(_) => Urgency::WithTheNext,
            Notice::Build(_) | Notice::Dropped(_) | Notice::End => Urgency::Now,
            Notice::Proposed(..) if plays(Role::Validator) => Urgency::Now,
            Notice::Undecided { .. } if plays(Role::Builder) => Urgency::Now,
            Notice::Agreed(round, racers) if proposes(round) || racers.iter().any(races) => {
                Urgency::First
            }
            // Each validator keeps its fork until it hears that it is not to race.
            Notice::Agreed(..) if workload.racers > 1 && plays(Role::Validator) => Urgency::Now,
            Notice::Proposed(..) | Notice::Undecided { .. } | Notice::Agreed(..) => Urgency::Never,
        }
    }
}
