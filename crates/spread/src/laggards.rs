//! Which of the busy clients are the slowest.
//!
//! A slot ends with its last validators, so a wait to leave costs the slot time only if it is
//! theirs. The others have time to spare, and travel with them.

use std::collections::HashMap;
use std::time::{Duration, Instant};

/// Each adds up to one beat to the three or four that the others need for a request.
const MOST_LAGGARDS: usize = 2;
/// A laggard's lap is at least this share of the median one, in percent.
const LEAST_PERCENT: u32 = 103;
/// A client's laps that are averaged, and that it needs before it is ranked.
const KEPT_LAPS: u32 = 32;
const LEAST_LAPS: u32 = 8;
/// A lap counts for at most this many flights. A client whose laps average over three quarters of
/// that is not busy, and a wait is small beside its pauses.
const LONGEST_LAP_FLIGHTS: u32 = 8;
const RANKING_PERIOD: Duration = Duration::from_millis(20);
/// A client that has had no round for this long is forgotten.
const IDLE_TIME: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Laggards {
    clients: HashMap<usize, Client>,
    slowest: Vec<usize>,
    ranked_at: Option<Instant>,
}

struct Client {
    left_at: Instant,
    /// From one round's leaving to the next one's coming, which leaves out the wait itself.
    lap: Duration,
    laps: u32,
}

impl Laggards {
    pub fn leaves(&mut self, client: usize, now: Instant) {
        let new = Client { left_at: now, lap: Duration::ZERO, laps: 0 };
        self.clients.entry(client).or_insert(new).left_at = now;
    }

    /// Takes a client's next round, and says whether it is a laggard's.
    pub fn comes_back(&mut self, client: usize, flight: Duration, now: Instant) -> bool {
        let longest = LONGEST_LAP_FLIGHTS * flight;
        if let Some(Client { left_at, lap, laps }) = self.clients.get_mut(&client) {
            *laps = KEPT_LAPS.min(*laps + 1);
            *lap = (*lap * (*laps - 1) + longest.min(now - *left_at)) / *laps;
        }
        if self.ranked_at.is_none_or(|at| at + RANKING_PERIOD <= now) {
            self.rank(longest * 3 / 4, now);
        }
        self.slowest.contains(&client)
    }

    fn rank(&mut self, longest: Duration, now: Instant) {
        self.ranked_at = Some(now);
        self.clients.retain(|_, it| now < it.left_at + IDLE_TIME);
        let busy = self.clients.iter().filter(|(_, it)| it.laps >= LEAST_LAPS && it.lap < longest);
        let mut laps = Vec::from_iter(busy.map(|(client, it)| (it.lap, *client)));
        laps.sort_unstable();
        let least = laps.get(laps.len() / 2).map(|(median, _)| *median * LEAST_PERCENT / 100);
        let slowest = laps.iter().rev().take(MOST_LAGGARDS).filter(|(lap, _)| Some(*lap) > least);
        self.slowest = slowest.map(|(_, client)| *client).collect();
    }
}
