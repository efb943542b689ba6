//! The servers that a client knows, and the order in which it tries them.

use crate::{
    Server,
    connection::{Connection, Dialer, Failure, Health, run_to_end},
    transit::Transits,
};
use parking_lot::Mutex;
use std::{
    cmp::Reverse,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

/// A validator that holds its last forks keeps its server, and a fleet in one process spreads.
const FORKS_KEPT_TOGETHER: usize = 4;
/// Nine seconds on a chain of 296 requests.
const USELESS_SLOW_BY: Duration = Duration::from_millis(30);
const CROWDED_LIFE: Duration = Duration::from_secs(300);

#[derive(Default)]
struct Nearness {
    is_claimed: bool,
    round_trip: Option<Duration>,
    crowded_at: Option<Instant>,
}

type Dialled = (Instant, Result<Connection, Failure>);

/// The way to one server. Its connection is opened when first needed.
pub(crate) struct Link {
    pub server: Server,
    pub dialer: Arc<Dialer>,
    /// Held while dialling, so that callers share one dial. Keeps the last dial's end and result.
    dialled: Arc<tokio::sync::Mutex<Option<Dialled>>>,
    pub health: Arc<Health>,
    /// This client's live forks there.
    pub forks: AtomicUsize,
    /// What the server offers to clients. One that nobody has heard from yet counts as small.
    pub cores: AtomicU32,
    /// Random, so that a dead server's clients scatter. The lowest for each core is the favourite,
    /// and since it is exponential, each server's chance is in proportion to its cores.
    draw: AtomicU64,
    /// Higher for the server that was favoured later, and 0 for one that never was.
    favoured: AtomicU64,
    /// The cluster gathers its validators on some servers, and this is one.
    pub is_for_validators: AtomicBool,
    pub is_archive: AtomicBool,
    /// As its last response to any fork said.
    pub is_draining: AtomicBool,
    /// Whether it is on this client's machine, and whether it takes only such clients.
    pub is_local: OnceLock<bool>,
    pub is_local_only: AtomicBool,
    nearness: Mutex<Nearness>,
    pub transits: Mutex<Transits>,
}

impl Link {
    pub fn new(server: Server, dialer: Arc<Dialer>) -> Arc<Self> {
        Arc::new(Self {
            server,
            dialer,
            dialled: Arc::default(),
            health: Arc::default(),
            forks: 0.into(),
            cores: 1.into(),
            draw: draw().into(),
            favoured: 0.into(),
            is_for_validators: false.into(),
            is_draining: false.into(),
            is_archive: false.into(),
            is_local: OnceLock::new(),
            is_local_only: false.into(),
            nearness: Mutex::default(),
            transits: Mutex::default(),
        })
    }

    pub async fn connection(&self, timeout_factor: u32) -> Result<Connection, Failure> {
        if let Ok(Some((_, Ok(connection)))) = self.dialled.try_lock().as_deref()
            && connection.is_open()
        {
            return Ok(connection.clone());
        }
        let (asked, dialled) = (Instant::now(), self.dialled.clone());
        let (dialer, health) = (self.dialer.clone(), self.health.clone());
        let address = self.server.address.clone();
        // A configured address has no id.
        let id = Some(self.server.id).filter(|id| *id != 0);
        // Callers with short deadlines would otherwise never finish a dial, nor learn that it
        // fails. And the lock would pass to a caller that is not being polled, and stay there.
        run_to_end(async move {
            let mut dialled = dialled.lock().await;
            match &*dialled {
                Some((_, Ok(connection))) if connection.is_open() => return Ok(connection.clone()),
                Some((ended, Err(failure))) if *ended > asked => return Err(failure.clone()),
                _ => {}
            }
            let result = dialer.dial(&address, id, timeout_factor, health).await;
            *dialled = Some((Instant::now(), result.clone()));
            result
        })
        .await
    }

    /// The shortest ping on the last connection. Unlike [`Self::distance`] it sees through tunnels,
    /// but includes the server's queues.
    pub fn ping_time(&self) -> Option<Duration> {
        self.dialled.try_lock().ok()?.as_ref()?.1.as_ref().ok()?.round_trip()
    }

    /// Prefers this server to all others that are as near, from now on.
    pub fn favour(&self) {
        static FAVOURS: AtomicU64 = AtomicU64::new(1);
        self.favoured.store(FAVOURS.fetch_add(1, Relaxed), Relaxed);
    }

    pub fn draw_again(&self) {
        self.draw.store(draw(), Relaxed);
        self.favoured.store(0, Relaxed);
    }

    /// A server is tried only after all of a lower tier.
    pub fn tier(&self) -> impl Ord + use<> {
        let is_preferred = self.dialer.config.prefer.as_ref() == Some(&self.server.address);
        let is_open =
            self.cores.load(Relaxed) > 0 || (self.is_local() && self.is_local_only.load(Relaxed));
        (self.health.is_penalised(), !is_preferred, !is_open)
    }

    /// Finer than the tier. Only servers of one class are compared by their distance and load.
    pub fn class(&self, purpose: Purpose) -> impl Ord + use<> {
        let is_for_validators = self.is_for_validators.load(Relaxed);
        let is_amiss = match purpose {
            Purpose::Fork => !is_for_validators,
            Purpose::Build => is_for_validators,
            Purpose::Call | Purpose::Beside(_) | Purpose::Admin | Purpose::Follow => false,
        };
        (self.tier(), !self.is_own(), is_amiss)
    }

    /// What slows a server on this machine slows this client too, wherever its fork is. So it is
    /// kept for as long as it is of any use.
    pub fn is_own(&self) -> bool {
        self.is_local() && self.slow_by() < USELESS_SLOW_BY
    }

    fn is_local(&self) -> bool {
        self.is_local.get() == Some(&true)
    }

    /// By its own word, or by what this client has seen.
    pub fn is_slow(&self) -> bool {
        !self.slow_by().is_zero() || self.is_sluggish()
    }

    fn slow_by(&self) -> Duration {
        Duration::from_micros(self.health.slow_by_us.load(Relaxed).into())
    }

    pub fn is_sluggish(&self) -> bool {
        self.transits.lock().is_sluggish(Instant::now())
    }

    /// Whether to measure the round trip now. It says so once.
    pub fn claim_measuring(&self) -> bool {
        !std::mem::replace(&mut self.nearness.lock().is_claimed, true)
    }

    pub fn note_round_trip(&self, round_trip: Duration) {
        self.nearness.lock().round_trip = Some(round_trip);
    }

    pub fn note_crowded(&self) {
        self.nearness.lock().crowded_at = Some(Instant::now());
    }

    fn is_crowded(&self) -> bool {
        self.nearness.lock().crowded_at.is_some_and(|at| at.elapsed() < CROWDED_LIFE)
    }

    /// The round trip, if it is known, with what a slow server adds to it.
    pub fn distance(&self) -> Option<Duration> {
        Some(self.nearness.lock().round_trip? + self.slow_by())
    }
}

/// The longest round trip that is worth an idle core, for a client whose shortest is `nearest`.
pub(crate) fn reach(nearest: Duration) -> Duration {
    2 * nearest + Duration::from_millis(2)
}

/// The longest round trip that is not worth telling from this one.
fn as_near_as(round_trip: Duration) -> Duration {
    round_trip * 5 / 4 + Duration::from_micros(100)
}

fn draw() -> u64 {
    (-(1.0 - rand::random::<f64>()).ln() * 1e15) as u64
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Purpose {
    /// Goes where validators gather, and stays with one server until it has several there.
    Fork,
    /// Goes where validators do not gather, and where this client has the fewest forks.
    Build,
    /// Stays with one server, and so with one connection.
    Call,
    /// Goes to the server with this id, where a fork is, if that is as good as a call's.
    Beside(u64),
    /// Goes where a call does, and waits there however far it lags.
    Admin,
    /// Goes where a call does, and outlasts any outage that is shorter than its time.
    Follow,
}

/// Sorts the servers into the order in which to try them.
///
/// Among the servers within reach, load counts for more than distance: a queue for a core costs a
/// request more than they differ by, and is what the favourite and the crowded ones were chosen by.
pub(crate) fn rank(links: &mut [Arc<Link>], purpose: Purpose) {
    let class = |link: &Link| link.class(purpose);
    let best = links.iter().map(|link| class(link)).min();
    let nearest = |counts: fn(&Link) -> bool| {
        let candidates = links.iter().filter(|link| Some(class(link)) == best && counts(link));
        candidates.filter_map(|link| link.distance()).min()
    };
    let in_reach = nearest(|_| true).map(reach);
    let near = nearest(|link| !link.is_crowded()).map(as_near_as);
    links.sort_by_cached_key(|link| {
        let is_past = |limit| link.distance().is_none_or(|own| own > limit);
        let forks = match purpose {
            Purpose::Fork => link.forks.load(Relaxed) / FORKS_KEPT_TOGETHER,
            Purpose::Build => link.forks.load(Relaxed),
            Purpose::Beside(id) => usize::from(link.server.id != id),
            Purpose::Call | Purpose::Admin | Purpose::Follow => 0,
        };
        let draw = link.draw.load(Relaxed) / u64::from(link.cores.load(Relaxed).max(1));
        let load = (link.is_slow(), forks, Reverse(link.favoured.load(Relaxed)), link.is_crowded());
        (class(link), in_reach.is_some_and(is_past), load, near.is_some_and(is_past), draw)
    });
}

/// The servers among which a builder looks for idle cores, the best first: at most `most` of one
/// class, and then some that gather validators in place of those that are slow.
///
/// Sound servers stand in for the validators' slow ones, so all the loss would fall on the builders.
/// Validators are mostly idle while they build.
pub(crate) fn for_a_builder(mut links: Vec<Arc<Link>>, most: usize) -> Vec<Arc<Link>> {
    rank(&mut links, Purpose::Build);
    let Some(first) = links.first().cloned() else { return links };
    let class = |link: &Link| link.class(Purpose::Build);
    let slow = links.iter().filter(|link| class(link) == class(&first) && link.is_slow()).count();
    let (mut best, others): (Vec<_>, Vec<_>) = links
        .into_iter()
        .partition(|it| class(it) == class(&first) && it.is_slow() == first.is_slow());
    let farthest = best.iter().filter_map(|link| link.distance()).min().map(reach);
    let is_in_reach = |link: &Arc<Link>| farthest.is_none() || link.distance() <= farthest;
    best.retain(is_in_reach);
    best.truncate(most);
    let may_stand_in = |link: &Arc<Link>| {
        (link.tier(), link.is_own()) == (first.tier(), first.is_own())
            && class(link) != class(&first)
            && !link.is_slow()
            && is_in_reach(link)
    };
    best.extend(others.into_iter().filter(may_stand_in).take(slow.min(most / 2)));
    best.sort_by_cached_key(|link| link.is_slow());
    best
}

/// Counts one fork against a server for as long as it lives.
pub(crate) struct Seat(pub Arc<Link>);

impl Seat {
    pub fn take(link: &Arc<Link>) -> Self {
        link.forks.fetch_add(1, Relaxed);
        Self(link.clone())
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.0.forks.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ClientConfig;

    /// Servers 0, 1, ... at these round trips, with the first `gathering` of them for validators.
    fn links(round_trips_us: &[u64], gathering: u64) -> Vec<Arc<Link>> {
        let dialer = Dialer::new(&ClientConfig::default()).unwrap();
        let link = |(id, us): (u64, &u64)| {
            let link = Link::new(Server { id, ..Server::default() }, dialer.clone());
            link.note_round_trip(Duration::from_micros(*us));
            link.is_for_validators.store(id < gathering, Relaxed);
            link
        };
        (0..).zip(round_trips_us).map(link).collect()
    }

    /// The servers that come first in some draw.
    fn firsts(links: &[Arc<Link>], purpose: Purpose) -> Vec<u64> {
        let first = |_| {
            let mut links = links.to_vec();
            links.iter().for_each(|link| link.draw_again());
            rank(&mut links, purpose);
            links[0].server.id
        };
        (0..200).map(first).collect::<std::collections::BTreeSet<_>>().into_iter().collect()
    }

    #[test]
    fn validators_go_to_the_nearest_that_gather_and_builders_to_the_nearest_others() {
        let links = links(&[2500, 1300, 1400, 900, 2400], 3);
        assert_eq!(firsts(&links, Purpose::Fork), [1, 2]);
        assert_eq!(firsts(&links, Purpose::Build), [3]);
    }

    #[test]
    fn a_builder_may_use_a_server_of_the_validators_for_each_of_its_own_that_is_slow() {
        let links = links(&[1000; 8], 4);
        let gather = |slow: usize| {
            links[4..4 + slow].iter().for_each(|it| it.health.slow_by_us.store(500, Relaxed));
            let chosen = for_a_builder(links.clone(), 8);
            assert!(!chosen.iter().any(|link| link.is_slow()));
            Vec::from_iter(chosen.iter().map(|link| link.server.id < 4))
        };
        assert_eq!(gather(0), [false; 4]);
        assert_eq!(gather(3), [false, true, true, true]);
    }

    #[test]
    fn a_builder_whose_own_servers_are_all_slow_tries_those_of_the_validators_first() {
        let links = links(&[1000; 6], 4);
        links[4..].iter().for_each(|it| it.health.slow_by_us.store(500, Relaxed));
        let gathers = for_a_builder(links, 8).into_iter().map(|link| link.server.id < 4);
        assert_eq!(Vec::from_iter(gathers), [true, true, false, false]);
    }

    #[test]
    fn a_crowded_server_is_left_for_one_a_little_further_and_not_for_one_far_away() {
        for (other_us, first) in [(1300, 1), (3500, 1), (50_000, 0)] {
            let links = links(&[1000, other_us], 0);
            links[0].note_crowded();
            assert_eq!(firsts(&links, Purpose::Fork), [first]);
        }
    }

    #[test]
    fn a_slow_server_is_left_unless_the_others_are_further_than_it_is_slow() {
        for (slow_by_us, other_us, first) in
            [(2000, 5000, 1), (2000, 150_000, 0), (99_000, 150_000, 1)]
        {
            let mut links = links(&[100, other_us], 0);
            links[0].favour();
            links[0].health.slow_by_us.store(slow_by_us, Relaxed);
            rank(&mut links, Purpose::Fork);
            assert_eq!(links[0].server.id, first);
        }
    }

    #[test]
    fn a_slow_server_on_this_machine_is_left_only_once_it_is_of_no_use() {
        for (slow_by_us, first) in [(2000, 1), (29_000, 1), (30_000, 0)] {
            let mut links = links(&[2500], 0);
            let own = Link::new(Server { id: 1, ..Server::default() }, links[0].dialer.clone());
            own.is_local.set(true).unwrap();
            own.note_round_trip(Duration::from_micros(50));
            own.health.slow_by_us.store(slow_by_us, Relaxed);
            links.push(own);
            let offered = for_a_builder(links.clone(), 8).into_iter().map(|it| it.server.id);
            assert_eq!(Vec::from_iter(offered), [first]);
            assert_eq!(firsts(&links, Purpose::Fork), [first]);
        }
    }

    #[test]
    fn a_server_on_this_machine_comes_first_unless_it_takes_no_clients() {
        let links = links(&[1000; 3], 1);
        links[2].is_local.set(true).unwrap();
        links[2].note_crowded();
        let of_both = || [Purpose::Fork, Purpose::Build].map(|it| firsts(&links, it));
        assert_eq!(of_both(), [[2], [2]]);
        links[2].cores.store(0, Relaxed);
        assert_eq!(of_both(), [[0], [1]]);
    }

    #[test]
    fn a_server_on_this_machine_is_not_left_for_being_sluggish() {
        let (links, mut usual) = (links(&[1000; 2], 0), Default::default());
        for us in std::iter::repeat_n(100, 512).chain([2000; 32]) {
            links[0].transits.lock().add(Duration::from_micros(us), &mut usual, Instant::now());
        }
        assert_eq!(firsts(&links, Purpose::Fork), [1]);
        links[0].is_local.set(true).unwrap();
        assert_eq!(firsts(&links, Purpose::Fork), [0]);
    }

    #[test]
    fn a_server_that_had_room_is_kept_unless_another_is_much_nearer() {
        for (own_us, first) in [(3500, 1), (50_000, 0)] {
            let mut links = links(&[1000, own_us], 0);
            links[1].favour();
            rank(&mut links, Purpose::Fork);
            assert_eq!(links[0].server.id, first);
        }
    }
}
