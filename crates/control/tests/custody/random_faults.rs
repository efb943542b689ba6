//! Proposals move among servers that stop, restart and are cut off, while heartbeats come late, out
//! of order or not at all.

use crate::world::{State, World};
use forkwood_control::Fate;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IteratorRandom};
use rayon::prelude::*;

const SERVERS: u64 = 5;

#[test]
fn no_proposal_is_absent_while_a_server_has_it_and_in_the_end_each_is_found_or_absent() {
    let absences: u64 = (0..400).into_par_iter().map(run).sum();
    assert!(absences > 100, "only {absences} verdicts were put to the test");
}

/// Counts the published proposals that were called absent without having been given up.
fn run(seed: u64) -> u64 {
    let (rng, mut world) = (&mut StdRng::seed_from_u64(seed), World::of(SERVERS));
    let (mut ids, mut heartbeats, mut questions) = (vec![], vec![], vec![]);
    let mut absences = 0;
    for _ in 0..3000 {
        let [server, other] = [(); 2].map(|()| rng.random_range(1..=SERVERS));
        let (state, others_state) = (world.server(server).state, world.server(other).state);
        let own = world.server(server).kept.iter().copied().choose(rng);
        match (rng.random_range(0..200), state, own) {
            (0..10, State::Stopped, _) | (0, ..) => world.start(server),
            (1..8, State::CutOff, _) => world.server(server).state = State::Well,
            (1, ..) => world.stop(server),
            (2, ..) => world.server(server).state = State::CutOff,
            (3, ..) => world.elect(),
            (4, State::Well, _) => world.begin_run(server),
            (10..20, State::Well, _) => ids.push(world.publish(&[server])),
            (20..35, State::Well, Some(id)) if others_state == State::Well => world.copy(id, other),
            (35..65, _, Some(id)) => _ = world.server(server).kept.remove(&id),
            (65..100, State::Well, _) => heartbeats.push((server, world.inventory(server))),
            (100..102, ..) => _ = take_any(&mut heartbeats, rng),
            (102..140, ..) => {
                take_any(&mut heartbeats, rng).into_iter().for_each(|it| world.hear(it.0, it.1));
            }
            (140..146, ..) => world.tick(),
            (146..160, ..) => world.plan(),
            (160..180, ..) => {
                let id = ids.iter().rev().take(20).copied().choose(rng);
                questions.extend(id.and_then(|id| Some((id, world.denials(id)?))));
            }
            (180.., ..) => {
                if let Some((id, denials)) = take_any(&mut questions, rng)
                    && world.custody.fate(id, &world.members, &denials) == Fate::Absent
                    && !world.settled.contains(&id)
                {
                    assert!(world.servers.values().all(|it| !it.kept.contains(&id)), "seed {seed}");
                    absences += 1;
                }
            }
            _ => {}
        }
    }

    for server in 1..=SERVERS {
        match world.server(server).state {
            State::Stopped => world.start(server),
            _ => world.server(server).state = State::Well,
        }
    }
    world.pass(5);
    for id in ids {
        let is_kept = world.servers.values().any(|it| it.kept.contains(&id));
        assert_eq!(world.fate(id), (!is_kept).then_some(Fate::Absent), "seed {seed}");
        assert_eq!(world.custody.ids().any(|it| it == id), is_kept, "seed {seed}");
    }
    absences
}

fn take_any<T>(all: &mut Vec<T>, rng: &mut StdRng) -> Option<T> {
    (0..all.len()).choose(rng).map(|at| all.swap_remove(at))
}
