//! When small rounds leave for their holders.
//!
//! A message costs both servers far more than the queries in it, so under load rounds wait and share
//! their messages. A round needs all its holders, so all leave on one beat.
//!
//! Clients that were answered together come back together. A beat that leaves once its share of
//! them is here falls into step with them, where a timer would make each wait half its period.

use super::laggards::Laggards;
use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// The *load* is the mean number of rounds in flight, over this many flights.
const LOAD_FLIGHTS: u32 = 8;
/// Below this load no round waits, so three builders on a server never do.
const LEAST_LOAD: f64 = 3.25;
/// Below this one a second copy may be asked too.
const CALM_LOAD: f64 = 2.0;
/// The share of the load that makes a beat. From 0.6 to 0.9 the slowest validator is about as
/// quick, and the messages fall by a tenth (journal/the-beat.md).
const BEAT_SHARE: f64 = 0.75;
/// A round waits for half a flight at most, and never longer than this however slow the holders.
const LONGEST_WAIT: Duration = Duration::from_millis(4);

/// `T` is what one round asks of one holder.
pub(super) struct Beat<T> {
    waiting: Vec<T>,
    /// The client of each round that waits.
    clients: Vec<usize>,
    due_at: Option<Instant>,
    /// When each of the rounds that make up the load came.
    arrivals: VecDeque<Instant>,
    /// From a round's leaving to the reply that ends it: a moving average.
    flight: Duration,
    laggards: Laggards,
    /// Whether a task will look again at [`Beat::due_at`], in case nothing else happens.
    pub is_timed: bool,
}

impl<T> Default for Beat<T> {
    fn default() -> Self {
        let (waiting, clients, due_at, arrivals, flight, laggards, is_timed) = Default::default();
        Self { waiting, clients, due_at, arrivals, flight, laggards, is_timed }
    }
}

impl<T> Beat<T> {
    pub fn add(&mut self, client: usize, errands: impl IntoIterator<Item = T>, now: Instant) {
        self.waiting.extend(errands);
        self.clients.push(client);
        self.arrivals.push_back(now);
        let load = self.load(now);
        let is_laggard = self.laggards.comes_back(client, self.flight, now);
        if is_laggard || load < LEAST_LOAD || self.clients.len() as f64 >= BEAT_SHARE * load {
            self.due_at = Some(now);
        }
        self.due_at.get_or_insert(now + LONGEST_WAIT.min(self.flight / 2));
    }

    fn load(&mut self, now: Instant) -> f64 {
        let span = LOAD_FLIGHTS * self.flight;
        while self.arrivals.pop_front_if(|at| *at + span < now).is_some() {}
        self.arrivals.len() as f64 / f64::from(LOAD_FLIGHTS)
    }

    /// Whether rounds are so few that more messages would delay none of them.
    pub fn is_calm(&mut self, now: Instant) -> bool {
        self.load(now) < CALM_LOAD
    }

    /// Takes the round trip of a message that has ended a round. A reply that nobody waited for
    /// would make a distant copy look like load.
    pub fn note(&mut self, flight: Duration) {
        self.flight = match self.flight {
            Duration::ZERO => flight.min(LONGEST_WAIT),
            // One stall says little about the next round.
            usual => (usual * 31 + flight.min(2 * usual)) / 32,
        };
    }

    /// The latest time at which the waiting rounds leave, if there are any.
    pub fn due_at(&self) -> Option<Instant> {
        self.due_at
    }

    /// All that waits, if it may leave now.
    pub fn take_due(&mut self, now: Instant) -> Vec<T> {
        if self.due_at.take_if(|due_at| *due_at <= now).is_none() {
            return Vec::new();
        }
        self.clients.drain(..).for_each(|client| self.laggards.leaves(client, now));
        std::mem::take(&mut self.waiting)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::{cmp::Reverse, collections::BinaryHeap};
    use xxhash_rust::xxh3::xxh3_64;

    const FLIGHT_US: u64 = 3000;
    const ROUNDS: u32 = 600;

    /// Chains whose clients are away for these times, and up to 1 ms more. Gives each one's mean
    /// wait to leave in µs, and the rounds on a beat.
    fn run(away_us: &[u64], client_of: fn(usize) -> usize) -> (Vec<u64>, f64) {
        let (start, mut beat) = (Instant::now(), Beat::default());
        let at = |us| start + Duration::from_micros(us);
        let random = |of: u64| xxh3_64(&of.to_le_bytes());
        let chains = 0..away_us.len();
        let mut due =
            BinaryHeap::from_iter(chains.map(|it| Reverse((random(it as u64) % 8000, it))));
        let (mut waits, mut beats) = (vec![(0, 0); away_us.len()], 0);
        while waits.iter().all(|&(_, rounds)| rounds < ROUNDS) {
            let timer = beat.due_at().map(|it| (it - start).as_micros() as u64 + 1);
            let next = due.peek().map(|it| it.0).filter(|it| timer.is_none_or(|us| it.0 < us));
            let us = next.map(|it| it.0).or(timer).unwrap();
            if let Some((_, chain)) = next {
                due.pop();
                beat.add(client_of(chain), [(chain, us)], at(us));
            }
            let leaving = beat.take_due(at(us));
            beats += u32::from(!leaving.is_empty());
            for (chain, since) in leaving {
                beat.note(Duration::from_micros(FLIGHT_US));
                waits[chain] = (waits[chain].0 + us - since, waits[chain].1 + 1);
                let away = away_us[chain] + random(since + chain as u64) % 1000;
                due.push(Reverse((us + FLIGHT_US + away, chain)));
            }
        }
        let rounds: u32 = waits.iter().map(|it| it.1).sum();
        let means = waits.iter().map(|&(sum, rounds)| sum / u64::from(rounds));
        (means.collect(), f64::from(rounds) / f64::from(beats))
    }

    #[test]
    fn three_builders_never_wait() {
        assert_eq!(run(&[0; 3], |it| it).0, [0; 3]);
    }

    #[test]
    fn a_crowd_shares_beats_and_hardly_waits_even_on_one_connection() {
        for client_of in [|it| it, |_| 7] as [fn(usize) -> usize; 2] {
            let (waits, sharing) = run(&[3000; 16], client_of);
            assert!(
                sharing > 3.5 && waits.iter().all(|&us| us < FLIGHT_US / 3),
                "{waits:?} {sharing}"
            );
        }
    }

    #[test]
    fn the_slowest_of_a_crowd_do_not_wait_for_the_others() {
        let mut away_us = [3000; 16];
        (away_us[3], away_us[9]) = (5000, 7000);
        let (waits, sharing) = run(&away_us, |it| it);
        assert!(sharing > 3.0 && waits[3] < 30 && waits[9] < 30, "{waits:?} {sharing}");
    }

    #[test]
    fn rounds_that_hang_hold_up_a_client_whose_own_are_answered_for_a_few_flights_only() {
        let (mut beat, mut now, flight) =
            (Beat::default(), Instant::now(), Duration::from_micros(FLIGHT_US));
        beat.note(flight);
        (1..=100).for_each(|client| beat.add(client, [client], now));
        assert_eq!(beat.take_due(now).len(), 100);
        for round in 0..50 {
            beat.add(0, [0], now);
            let wait = beat.due_at().unwrap() - now;
            assert!(wait <= flight / 2 && (round < 8 || wait.is_zero()), "{round}: {wait:?}");
            assert_eq!(beat.take_due(now + wait), [0]);
            beat.note(flight);
            now += wait + flight;
        }
    }

    #[test]
    fn a_round_that_gets_no_company_waits_only_briefly_however_slow_the_holders() {
        let (mut beat, start) = (Beat::default(), Instant::now());
        (0..500).for_each(|_| beat.note(Duration::from_secs(1)));
        (0..500).for_each(|client| beat.add(client, [client], start));
        assert_eq!(beat.take_due(start).len(), 500);
        beat.add(0, [0], start);
        assert!(beat.take_due(start).is_empty());
        assert_eq!(beat.take_due(start + LONGEST_WAIT), [0]);
    }
}
