//! Chains of rounds to twelve copies of 13 holders with uneven delays, on a simulated clock.

use super::*;
use forkwood_trees::{ExtentId, ExtentLevel, TreeId};
use std::time::Duration;
use xxhash_rust::xxh3::xxh3_64;

const WIDTH: u64 = 13;
const COPIES: u64 = 12;
const ROUNDS: u32 = 3000;

struct Simulation {
    routes: Routes,
    width: u64,
    now: Instant,
    draws: u64,
    /// The rounds in each message.
    sharing: usize,
}

/// Means for a round.
#[derive(Debug, Default)]
struct Outcome {
    ms: f64,
    /// If it had gone to the own copy alone.
    own_ms: f64,
    messages: f64,
    own_messages: f64,
}

impl Simulation {
    fn new(sharing: usize) -> Self {
        Self::of_width(WIDTH, sharing)
    }

    fn of_width(width: u64, sharing: usize) -> Self {
        let cut = Cut::Extents(ExtentLevel::MAX);
        let holder = |id| {
            let extent = ExtentId { tree: TreeId::NOTES, number: (id % width) as u32 };
            Holder::new(Batcher::new(ServerId(id), cut).into(), PartSet::from_iter([extent]), false)
        };
        let routes = Routes { cut, holders: (0..width * COPIES).map(holder).collect() };
        Self { routes, width, now: Instant::now(), draws: 0, sharing }
    }

    /// A reply takes 2.5 to 3.5 ms, and what `extra_ms` makes of its holder and a random fraction.
    fn run(&mut self, name: &str, extra_ms: impl Fn(u64, f64) -> f64) -> Outcome {
        let Self { ref routes, width, ref mut now, ref mut draws, sharing } = *self;
        let mut draw = || {
            *draws += 1;
            xxh3_64(&draws.to_le_bytes()) as f64 / u64::MAX as f64
        };
        let mut delay_ms = |holder| 2.5 + draw() + extra_ms(holder, draw());
        let all = routes.holders.iter().fold(PartSet::default(), |all, it| all.union(&it.parts));
        let (mut outcome, weight) = (Outcome::default(), 1.0 / f64::from(ROUNDS));
        for _ in 0..ROUNDS {
            let mut chosen = routes.choose(&all, &[], Health::Down, false, *now);
            routes.add_seconds(&mut chosen, sharing == 1, *now);
            let mut first_ms = vec![f64::INFINITY; width as usize];
            for (batcher, _) in chosen {
                let (holder, ms) = (batcher.holder.0, delay_ms(batcher.holder.0));
                batcher.pace().note(Duration::from_secs_f64(ms / 1e3), *now);
                let first_ms = &mut first_ms[(holder % width) as usize];
                *first_ms = first_ms.min(ms);
                outcome.messages += weight;
                outcome.own_messages += weight * f64::from(holder < width);
            }
            let ms = first_ms.into_iter().fold(0.0, f64::max);
            outcome.ms += weight * ms;
            outcome.own_ms += weight * (0..width).map(&mut delay_ms).fold(0.0, f64::max);
            *now += Duration::from_secs_f64(ms / 1e3);
        }
        println!("{name}, {sharing} to a message: {outcome:.2?}");
        outcome
    }

    /// The means once the change has lasted for a run. That run may stray, but at next to no cost.
    fn settle(&mut self, name: &str, extra_ms: impl Fn(u64, f64) -> f64) -> Outcome {
        let (first, settled) = (self.run(name, &extra_ms), self.run(name, &extra_ms));
        assert!(first.ms < 1.01 * first.own_ms, "{first:?}");
        assert!(first.messages < 1.02 * settled.messages, "{first:?}");
        assert!(first.own_messages > 0.8 * settled.own_messages, "{first:?}");
        settled
    }
}

#[test]
fn a_busy_server_keeps_to_its_own_copy_unless_another_is_much_quicker() {
    let mut simulation = Simulation::new(15);
    for outcome in [
        simulation.run("even", |_, _| 0.0),
        simulation.settle("all slow", |_, _| 6.0),
        simulation.settle("a little further", |holder, _| 0.1 * f64::from(holder < WIDTH)),
    ] {
        // Trials add 3%.
        assert!(outcome.own_messages > 12.9 && outcome.messages < 13.6, "{outcome:?}");
    }
}

#[test]
fn only_a_slow_holder_s_extents_move_and_they_come_back() {
    for (sharing, messages) in [(1, 26.1), (15, 13.5)] {
        let mut simulation = Simulation::new(sharing);
        let slow = simulation.run("one slow", |holder, _| 6.0 * f64::from(holder == 5));
        assert!(slow.own_ms > 8.9 && slow.ms < 3.6, "{slow:?}");
        assert!(slow.own_messages > 11.9 && slow.messages < messages, "{slow:?}");
        assert!(sharing == 1 || slow.own_messages < 12.2, "{slow:?}");
        let both = simulation.run("its second too", |it, _| 6.0 * f64::from(it == 5 || it == 18));
        assert!(both.ms < 4.2 && both.messages < messages, "{both:?}");
        let well = simulation.settle("well again", |_, _| 0.0);
        assert!(well.own_messages > 12.8, "{well:?}");
    }
}

#[test]
fn holders_that_stall_in_a_few_of_their_replies_are_left() {
    let is_bad = |holder| [5, 7, 18, 31].contains(&holder);
    let stall_ms = |holder, draw| 10.0 * f64::from(is_bad(holder) && draw < 0.2);
    let outcome = Simulation::new(15).run("bad disks", stall_ms);
    assert!(outcome.own_ms > 6.5 && outcome.ms < 4.0 && outcome.messages < 13.6, "{outcome:?}");
}

#[test]
fn a_copy_at_the_margin_costs_no_time_and_no_messages_whether_it_is_left_or_not() {
    let outcome = Simulation::new(15).run("margin", |holder, _| 0.5 * f64::from(holder < WIDTH));
    assert!(outcome.ms <= outcome.own_ms && outcome.messages < 13.6, "{outcome:?}");
}

#[test]
fn a_distant_copy_is_left_for_the_next() {
    let outcome = Simulation::new(15).run("far", |holder, _| 3.0 * f64::from(holder < WIDTH));
    assert!(outcome.ms < 3.6 && outcome.messages < 13.5, "{outcome:?}");
}

#[test]
fn a_second_copy_is_asked_over_a_network_unless_rounds_queue() {
    let stall_ms = |draw| 8.0 * f64::from(draw < 0.1);
    let mut simulation = Simulation::new(1);
    let one = simulation.run("one tail", |holder, draw| f64::from(holder == 5) * stall_ms(draw));
    assert!(one.ms < one.own_ms - 0.4, "{one:?}");
    let all = simulation.run("all tails", |_, draw| stall_ms(draw));
    assert!(all.ms < 0.7 * all.own_ms, "{all:?}");
    let near = simulation.run("one machine", |_, _| -2.4);
    assert!(near.messages < 13.7, "{near:?}");
    let busy = Simulation::new(15).settle("all tails", |_, draw| stall_ms(draw));
    assert!(busy.messages < 13.5, "{busy:?}");
}

#[test]
fn a_copy_of_over_thirty_holders_is_not_asked_twice() {
    let messages = |width| Simulation::of_width(width, 1).run("even", |_, _| 0.0).messages;
    let (narrow, wide) = (messages(30), messages(31));
    // Trials add 3%.
    assert!(narrow > 1.9 * 30.0 && wide < 1.05 * 31.0, "{narrow} and {wide}");
}
