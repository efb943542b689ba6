//! Which process plays which clients.

use crate::Workload;
use serde::{Deserialize, Serialize};

/// Each history read is a packet of its own. This many keep a small core about a fifth busy.
const HISTORY_READS_PER_PROCESS_S: f64 = 500.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Role {
    Builder,
    Validator,
    Replayer,
    BulkWriter,
    HistoryReader,
}

/// A client: its role, and its number among those of that role.
pub type Actor = (Role, u32);

/// Who a client is to the servers. Work is private, and budgets are shared out, by identity.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Identity {
    pub name: String,
    /// Whether it needs the committer's role. Otherwise it is a reader.
    pub commits: bool,
}

impl Identity {
    pub(crate) fn of((role, number): Actor, workload: &Workload) -> Self {
        let (part, commits) = match role {
            Role::Builder => ("builder", true),
            Role::Validator => ("validator", workload.racers > 1),
            Role::Replayer => ("replayer", false),
            Role::BulkWriter => ("bulk-writer", false),
            Role::HistoryReader => ("history-reader", false),
        };
        Self { name: format!("bench-{part}-{number}"), commits }
    }
}

/// The clients of each process. The first is the coordinator's, and those of builders come next.
///
/// With few processes, the clients are assigned in turn. With enough, roles are kept apart, so that
/// no client on a slot's clock waits for a core behind one that is not.
pub fn assign(workload: &Workload, processes: usize) -> Vec<Vec<Actor>> {
    let actors_of = |role, count| (0..count).map(move |number| (role, number));
    let singles: Vec<_> = actors_of(Role::Builder, workload.builders)
        .chain(actors_of(Role::Replayer, workload.replayers))
        .chain(actors_of(Role::BulkWriter, workload.bulk_forks))
        .collect();
    let validators = actors_of(Role::Validator, workload.validators);
    let readers = actors_of(Role::HistoryReader, workload.history_readers);

    let mut assignments = vec![Vec::new(); processes];
    if processes <= 4 * (singles.len() + 1) {
        in_turn(singles.into_iter().chain(validators).chain(readers), &mut assignments);
        // The last assignment has the fewest.
        assignments.rotate_right(1);
        return assignments;
    }
    let (own, rest) = assignments[1..].split_at_mut(singles.len());
    let reads_per_s = f64::from(workload.history_readers) * workload.history_reads_per_s;
    let readers_need = (reads_per_s / HISTORY_READS_PER_PROCESS_S).ceil() as usize;
    let readers_need = readers_need.max(1).min(readers.len()).min(rest.len() / 2);
    let (of_validators, of_readers) =
        rest.split_at_mut(validators.len().min(rest.len() - readers_need));
    in_turn(singles.into_iter(), own);
    in_turn(validators, of_validators);
    in_turn(readers, of_readers);
    assignments
}

fn in_turn(actors: impl Iterator<Item = Actor>, assignments: &mut [Vec<Actor>]) {
    for (place, actor) in actors.enumerate() {
        assignments[place % assignments.len()].push(actor);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::HashSet;

    fn workload(validators: u32, history_readers: u32) -> Workload {
        Workload { validators, history_readers, bulk_forks: 8, ..Workload::default() }
    }

    #[test]
    fn every_client_is_assigned_once() {
        for (validators, readers) in [(0, 0), (0, 7), (400, 0), (400, 500), (4000, 1)] {
            for processes in 1..200 {
                let assigned = assign(&workload(validators, readers), processes).concat();
                assert_eq!(assigned.len() as u32, 38 + validators + readers);
                assert_eq!(assigned.iter().collect::<HashSet<_>>().len(), assigned.len());
            }
        }
    }

    #[test]
    fn many_processes_keep_the_roles_apart() {
        for (validators, processes, most_validators, most_readers) in
            [(400, 950, 1, 1), (400, 600, 1, 4), (4000, 950, 5, 5)]
        {
            let assignments = assign(&workload(validators, 500), processes);
            assert_eq!(assignments[0], [], "the coordinator only keeps the clock");
            for assignment in assignments.iter().filter(|assignment| !assignment.is_empty()) {
                let role = assignment[0].0;
                let most = match role {
                    Role::Validator => most_validators,
                    Role::HistoryReader => most_readers,
                    _ => 1,
                };
                assert!(
                    assignment.len() <= most && assignment.iter().all(|actor| actor.0 == role),
                    "{assignment:?}"
                );
            }
        }
    }
}
