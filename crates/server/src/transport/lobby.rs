//! Where connections wait for their handshakes, before anyone knows who they are.
//!
//! Each guest has the memory for a handshake, and takes a turn only to compute, so one that stalls
//! keeps nobody waiting. If the lobby fills, the address with the most guests makes room.

use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, HashMap},
    net::{IpAddr, Ipv6Addr},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    task::Poll,
    time::Duration,
};
use tokio::{
    sync::{Notify, OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep, timeout_at},
};

pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// The time for a stay while the lobby is full.
const CROWDED_TIMEOUT: Duration = Duration::from_secs(1);
/// TLS keeps what it has read up to twice, so a guest needs a place for each such part of it.
const RECEIVED_BYTES_PER_PLACE: u64 = 6 << 10;

pub(crate) struct Lobby {
    places: Arc<Semaphore>,
    /// The steps of handshakes that may queue for a thread, ahead of the open connections.
    turns: Arc<Semaphore>,
    /// The most of those for one address.
    turns_each: usize,
    lines: Mutex<HashMap<IpAddr, Line>>,
}

struct Line {
    turns: Arc<Semaphore>,
    /// By the order of their coming.
    guests: BTreeMap<u64, Arc<Stay>>,
    /// When it began, or one of its guests last got in.
    moved_at: Instant,
    /// When that guest had come.
    served_up_to: Instant,
}

struct Stay {
    came: Instant,
    waits_for_turn: AtomicBool,
    turned_out: Notify,
}

/// One connection in the lobby.
pub(crate) struct Guest {
    lobby: Arc<Lobby>,
    source: IpAddr,
    number: u64,
    own_turns: Arc<Semaphore>,
    stay: Arc<Stay>,
    _place: OwnedSemaphorePermit,
}

/// One host has a whole network of IPv6 addresses.
fn source_of(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

async fn take(permits: &Arc<Semaphore>) -> OwnedSemaphorePermit {
    permits.clone().acquire_owned().await.expect("it is never closed")
}

impl Lobby {
    pub fn new(places: usize, turns: usize) -> Arc<Self> {
        Arc::new(Self {
            places: Arc::new(Semaphore::new(places)),
            turns: Arc::new(Semaphore::new(turns)),
            turns_each: turns.div_ceil(2),
            lines: Mutex::default(),
        })
    }

    /// Waits for a place. If none comes free, the address with the most loses its oldest.
    pub async fn enter(self: &Arc<Self>, address: IpAddr) -> Guest {
        let place = loop {
            if let Ok(place) = self.places.clone().try_acquire_owned() {
                break place;
            }
            if let Ok(place) = timeout_at(self.make_room(), take(&self.places)).await {
                break place;
            }
        };
        let stay =
            Stay { came: Instant::now(), waits_for_turn: false.into(), turned_out: Notify::new() };
        let (source, stay) = (source_of(address), Arc::new(stay));
        let mut lines = self.lines.lock();
        let line = lines.entry(source).or_insert_with(|| Line {
            turns: Arc::new(Semaphore::new(self.turns_each)),
            guests: BTreeMap::new(),
            moved_at: stay.came,
            served_up_to: stay.came,
        });
        let number = line.guests.last_key_value().map_or(0, |(last, _)| last + 1);
        line.guests.insert(number, stay.clone());
        let own_turns = line.turns.clone();
        Guest { lobby: self.clone(), source, number, own_turns, stay, _place: place }
    }

    /// Turns a guest out if one has had its time, and says when to look again. A line that moves in
    /// its order loses nobody, or in a rush no handshake might ever finish.
    ///
    /// Nobody is accepted meanwhile, from any address. So a line from which nobody gets in has its
    /// time once, and not for each guest.
    fn make_room(&self) -> Instant {
        let (now, lines) = (Instant::now(), self.lines.lock());
        let with_oldest = lines.values().filter_map(|line| {
            Some((line, line.guests.values().find(|it| !it.waits_for_turn.load(Relaxed))?))
        });
        let longest = with_oldest.max_by_key(|(line, it)| (line.guests.len(), now - it.came));
        if let Some((line, oldest)) = longest {
            let is_overtaken = line.served_up_to >= oldest.came + CROWDED_TIMEOUT;
            let due = line.moved_at + CROWDED_TIMEOUT;
            if now < due && !is_overtaken {
                return due;
            }
            oldest.turned_out.notify_one();
        }
        now + CROWDED_TIMEOUT
    }
}

impl Guest {
    pub async fn until_turned_out(&self) {
        self.stay.turned_out.notified().await;
    }

    /// Its handshake has succeeded.
    pub fn note_entry(&self) {
        let mut lines = self.lobby.lines.lock();
        let line = lines.get_mut(&self.source).expect("a guest is in its line");
        (line.moved_at, line.served_up_to) = (Instant::now(), self.stay.came);
    }

    /// Runs each step of `handshake` in a turn. `received_bytes` counts what it has read.
    pub async fn in_turns<T>(
        &self,
        mut handshake: impl Future<Output = T> + Unpin,
        received_bytes: &AtomicU64,
    ) -> Result<T, &'static str> {
        let mut more_places = Vec::new();
        let steps = async {
            loop {
                self.stay.waits_for_turn.store(true, Relaxed);
                let turn = (take(&self.own_turns).await, take(&self.lobby.turns).await);
                tokio::task::yield_now().await;
                if let Poll::Ready(done) = futures::poll!(&mut handshake) {
                    return Ok(done);
                }
                drop(turn);
                self.stay.waits_for_turn.store(false, Relaxed);
                let needed = received_bytes.load(Relaxed) / RECEIVED_BYTES_PER_PLACE;
                for _ in more_places.len() as u64..needed {
                    let place = self.lobby.places.try_acquire();
                    more_places.push(place.or(Err("there is no room for so long a handshake"))?);
                }
                // The handshake wakes this task.
                futures::pending!();
            }
        };
        tokio::select! {
            biased;
            done = steps => done,
            () = sleep(HANDSHAKE_TIMEOUT) => Err("its handshake took too long"),
        }
    }
}

impl Drop for Guest {
    fn drop(&mut self) {
        let mut lines = self.lobby.lines.lock();
        let line = lines.get_mut(&self.source).expect("a guest is in its line");
        line.guests.remove(&self.number);
        if line.guests.is_empty() {
            lines.remove(&self.source);
        }
    }
}

#[tokio::test]
async fn a_full_lobby_turns_out_the_oldest_of_the_address_with_the_most() {
    let lobby = Lobby::new(3, 2);
    let enter = async |address: &str| lobby.enter(address.parse().unwrap()).await;
    let modest = enter("192.0.2.1").await;
    let (older, newer) = (enter("2001:db8::1").await, enter("2001:db8::2").await);
    let one_leaves = async {
        tokio::select! {
            () = older.until_turned_out() => {}
            () = newer.until_turned_out() => panic!("it came later"),
            () = modest.until_turned_out() => panic!("it is alone at its address"),
        }
        drop(older);
    };
    tokio::join!(enter("192.0.2.2"), one_leaves);
}

#[tokio::test]
async fn a_line_from_which_nobody_gets_in_keeps_the_door_shut_once() {
    let lobby = Lobby::new(2, 2);
    let rush = async {
        for _ in 0..200 {
            let guest = lobby.enter("192.0.2.1".parse().unwrap()).await;
            tokio::spawn(async move { guest.until_turned_out().await });
        }
    };
    let in_time = tokio::time::timeout(20 * CROWDED_TIMEOUT, rush).await;
    in_time.expect("other addresses would have waited while each guest had its time");
}

#[tokio::test]
async fn guests_have_their_time_while_others_of_their_line_get_in() {
    let lobby = Lobby::new(1, 2);
    let guest = lobby.enter("192.0.2.1".parse().unwrap()).await;
    lobby.lines.lock().values_mut().for_each(|line| line.moved_at -= CROWDED_TIMEOUT);
    guest.note_entry();
    assert!(lobby.make_room() >= guest.stay.came + CROWDED_TIMEOUT);
    assert!(futures::FutureExt::now_or_never(guest.until_turned_out()).is_none());
}

#[tokio::test]
async fn stalled_handshakes_of_one_address_do_not_fill_the_lobby() {
    let lobby = Lobby::new(2, 100);
    let enter = async || lobby.enter("192.0.2.1".parse().unwrap()).await;
    let (guests, nothing) = ([enter().await, enter().await], AtomicU64::new(0));
    let stall = |at: usize| Box::pin(guests[at].in_turns(std::future::pending::<()>(), &nothing));
    let mut handshakes = [stall(0), stall(1)];
    // Each yields once in its turn.
    for at in [0, 0, 1, 1] {
        assert!(futures::poll!(&mut handshakes[at]).is_pending());
    }
    lobby.lines.lock().values_mut().for_each(|line| line.moved_at -= CROWDED_TIMEOUT);
    lobby.make_room();
    assert!(futures::FutureExt::now_or_never(guests[0].until_turned_out()).is_some());
}

#[tokio::test]
async fn a_line_that_moves_loses_only_the_guests_that_later_ones_have_overtaken() {
    let lobby = Lobby::new(3, 2);
    let enter = async || lobby.enter("192.0.2.1".parse().unwrap()).await;
    let (stalled, of_its_rush) = (enter().await, enter().await);
    sleep(CROWDED_TIMEOUT).await;
    for (entrant, is_turned_out) in [(of_its_rush, false), (enter().await, true)] {
        entrant.note_entry();
        lobby.make_room();
        let turned_out = futures::FutureExt::now_or_never(stalled.until_turned_out());
        assert_eq!(turned_out.is_some(), is_turned_out);
    }
}
