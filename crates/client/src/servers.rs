//! The servers that a client knows, and the order in which it tries them.

use crate::{
    Server,
    connection::{Connection, Dialer, Failure, Health, run_to_end},
};
use std::{
    cmp::Reverse,
    sync::{
        Arc,
        atomic::{AtomicU32, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Instant,
};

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
}

impl Link {
    pub fn new(server: Server, dialer: Arc<Dialer>) -> Arc<Self> {
        let (dialled, health, forks, favoured) = Default::default();
        let (cores, draw) = (1.into(), draw().into());
        Arc::new(Self { server, dialer, dialled, health, forks, cores, draw, favoured })
    }

    pub async fn connection(&self, timeout_factor: u32) -> Result<Connection, Failure> {
        let asked = Instant::now();
        let mut dialled = self.dialled.clone().lock_owned().await;
        match &*dialled {
            Some((_, Ok(connection))) if connection.is_open() => return Ok(connection.clone()),
            Some((ended, Err(failure))) if *ended > asked => return Err(failure.clone()),
            _ => {}
        }
        let (dialer, health) = (self.dialer.clone(), self.health.clone());
        let address = self.server.address.clone();
        // Callers with short deadlines would otherwise never finish a dial, nor learn that it fails.
        run_to_end(async move {
            let result = dialer.dial(&address, timeout_factor, health).await;
            *dialled = Some((Instant::now(), result.clone()));
            result
        })
        .await
    }

    /// Prefers this server to all others from now on.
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
        (self.health.is_shunned(), !is_preferred, self.cores.load(Relaxed) == 0)
    }
}

fn draw() -> u64 {
    (-(1.0 - rand::random::<f64>()).ln() * 1e15) as u64
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Purpose {
    /// Goes where this client has the fewest.
    Fork,
    /// Stays with one server, and so with one connection.
    Call,
    /// Likewise, and waits there however far it lags.
    Admin,
}

/// Sorts the servers into the order in which to try them.
pub(crate) fn rank(links: &mut [Arc<Link>], purpose: Purpose) {
    links.sort_by_cached_key(|link| {
        let forks = if purpose == Purpose::Fork { link.forks.load(Relaxed) } else { 0 };
        let draw = link.draw.load(Relaxed) / u64::from(link.cores.load(Relaxed).max(1));
        (link.tier(), forks, Reverse(link.favoured.load(Relaxed)), draw)
    });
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
