//! Where connections wait for their handshakes, before anyone knows who they are.
//!
//! All that is known of them is their address, so each address has a line of its own. Strangers can
//! then keep waiting only those who share theirs.

use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, HashMap},
    net::{IpAddr, Ipv6Addr},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    sync::{Notify, OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep, timeout_at},
};

pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// The time for a handshake while others wait for one, and for a stay while the lobby is full.
const CROWDED_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct Lobby {
    places: Arc<Semaphore>,
    handshakes: Arc<Semaphore>,
    /// The most of those for one address.
    handshakes_each: usize,
    lines: Mutex<HashMap<IpAddr, Line>>,
}

struct Line {
    handshakes: Arc<Semaphore>,
    /// By the order of their coming.
    guests: BTreeMap<u64, Arc<Stay>>,
    /// When it began, or one of its guests last got in.
    moved_at: Instant,
}

struct Stay {
    came: Instant,
    has_its_turn: AtomicBool,
    turned_out: Notify,
}

/// One connection in the lobby.
pub(crate) struct Guest {
    lobby: Arc<Lobby>,
    source: IpAddr,
    number: u64,
    own_handshakes: Arc<Semaphore>,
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
    pub fn new(places: usize, handshakes: usize) -> Arc<Self> {
        Arc::new(Self {
            places: Arc::new(Semaphore::new(places)),
            handshakes: Arc::new(Semaphore::new(handshakes)),
            // A guest in its handshake is not turned out, so those must leave some places.
            handshakes_each: handshakes.min(places).div_ceil(2),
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
            Stay { came: Instant::now(), has_its_turn: false.into(), turned_out: Notify::new() };
        let (source, stay) = (source_of(address), Arc::new(stay));
        let mut lines = self.lines.lock();
        let line = lines.entry(source).or_insert_with(|| Line {
            handshakes: Arc::new(Semaphore::new(self.handshakes_each)),
            guests: BTreeMap::new(),
            moved_at: stay.came,
        });
        let number = line.guests.last_key_value().map_or(0, |(last, _)| last + 1);
        line.guests.insert(number, stay.clone());
        let own_handshakes = line.handshakes.clone();
        Guest { lobby: self.clone(), source, number, own_handshakes, stay, _place: place }
    }

    /// Turns a guest out if one has had its time, and says when to look again. Handshakes under way
    /// go on, or in a rush none might ever finish.
    ///
    /// Nobody is accepted meanwhile, from any address. So a line from which nobody gets in has its
    /// time once, and not for each guest.
    fn make_room(&self) -> Instant {
        let (now, lines) = (Instant::now(), self.lines.lock());
        let longest = lines.values().max_by_key(|line| {
            (line.guests.len(), line.guests.values().next().map(|stay| now - stay.came))
        });
        if let Some(line) = longest
            && let Some(oldest) = line.guests.values().find(|it| !it.has_its_turn.load(Relaxed))
        {
            let due = oldest.came.min(line.moved_at) + CROWDED_TIMEOUT;
            if now < due {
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
        lines.get_mut(&self.source).expect("a guest is in its line").moved_at = Instant::now();
    }

    /// Runs `handshake` in its turn. `None` if it takes too long.
    pub async fn in_its_turn<T>(&self, handshake: impl AsyncFnOnce() -> T) -> Option<T> {
        let _turn = (take(&self.own_handshakes).await, take(&self.lobby.handshakes).await);
        self.stay.has_its_turn.store(true, Relaxed);
        tokio::select! {
            biased;
            // Only now, since it takes kilobytes.
            done = Box::pin(handshake()) => Some(done),
            () = self.until_overdue() => None,
        }
    }

    async fn until_overdue(&self) {
        const TICKS: u32 = 8;
        for _ in 0..HANDSHAKE_TIMEOUT.div_duration_f32(CROWDED_TIMEOUT) as u32 {
            // Each tick waits its turn as the handshake does, so a busy server blames no caller.
            for _ in 0..TICKS {
                sleep(CROWDED_TIMEOUT / TICKS).await;
            }
            let wanted = [&self.own_handshakes, &self.lobby.handshakes, &self.lobby.places];
            if wanted.iter().any(|permits| permits.available_permits() == 0) {
                return;
            }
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
    let guests = [enter().await, enter().await];
    let stall = |at: usize| Box::pin(guests[at].in_its_turn(std::future::pending::<()>));
    let mut handshakes = [stall(0), stall(1)];
    for handshake in &mut handshakes {
        assert!(futures::poll!(handshake).is_pending());
    }
    lobby.lines.lock().values_mut().for_each(|line| line.moved_at -= CROWDED_TIMEOUT);
    lobby.make_room();
    assert!(futures::FutureExt::now_or_never(guests[1].until_turned_out()).is_some());
}
