//! Telling a silent server, or a dead connection, from one that is merely idle, distant or slow.

use super::{Dialer, Health, uplink::Uplink};
use crate::{
    rules::Penalty,
    wire::{STREAM_WINDOW_BYTES, Traffic, Window},
};
use h2::{Ping, PingPong};
use http::uri::Authority;
use parking_lot::Mutex;
use std::{
    convert::Infallible,
    future::{pending, poll_fn},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};
use tokio::{sync::Notify, time::sleep};

/// Silence is counted in ticks of this client's own timer, not by the clock, so that a client that
/// was itself paused or starved does not blame the server. So many make up `liveness_ms`.
pub(super) const TICKS: u32 = 8;
/// After this many ticks of silence the server is passed over, and replayable forks start anew.
pub(super) const SUSPECT_TICKS: u32 = 3;
/// A ping waits behind the requests before it, which are given the time that this rate needs.
const SLOW_UPLINK_BYTES_PER_S: f64 = 128e3;
const MAX_DOUBLINGS: u32 = 4;
/// Any kernel takes this much at once, so a client that has sent less has no more waiting.
const SMALL_UPLOAD_BYTES: u64 = 4 << 10;

/// What a connection's calls tell its watch.
#[derive(Default)]
pub(super) struct Watch {
    pub traffic: Arc<Traffic>,
    pub window: Mutex<Window>,
    /// Calls that wait for the server. An idle connection is not watched, and costs nothing.
    waiting: AtomicUsize,
    /// What those calls have sent and had no answer to.
    unanswered_bytes: AtomicUsize,
    /// The bytes sent before the last ping that was answered, which have therefore all arrived.
    arrived_bytes: AtomicU64,
    /// The bytes received when a call last began to wait. While that is all, an answer is owed,
    /// even if its caller has given up.
    received_before_call: AtomicU64,
    started_waiting: Notify,
    /// Set when the connection has ended: true if it was given up for its silence.
    pub ended_silent: OnceLock<bool>,
}

/// Keeps the connection under watch.
pub(super) struct Waiting<'a> {
    watch: &'a Watch,
    bytes: usize,
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.watch.waiting.fetch_sub(1, Relaxed);
        self.watch.unanswered_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

impl Watch {
    pub fn waiting(&self, unanswered_bytes: usize) -> Waiting<'_> {
        // On a slow link, flow control lets no more than this be on its way.
        let bytes = unanswered_bytes.min(STREAM_WINDOW_BYTES as usize);
        self.unanswered_bytes.fetch_add(bytes, Relaxed);
        self.received_before_call.store(self.received(), Relaxed);
        if self.waiting.fetch_add(1, Relaxed) == 0 {
            self.started_waiting.notify_one();
        }
        Waiting { watch: self, bytes }
    }

    pub fn has_waiting_calls(&self) -> bool {
        self.waiting.load(Relaxed) > 0
    }

    pub fn received(&self) -> u64 {
        self.traffic.bytes_received.load(Relaxed)
    }

    fn sent(&self) -> u64 {
        self.traffic.bytes_sent.load(Relaxed)
    }

    /// What a ping may have to wait behind. A request that has arrived explains no silence,
    /// however long it runs.
    fn bytes_on_their_way(&self) -> usize {
        if self.sent() - self.arrived_bytes.load(Relaxed) < SMALL_UPLOAD_BYTES {
            return 0;
        }
        self.unanswered_bytes.load(Relaxed).min(STREAM_WINDOW_BYTES as usize)
    }

    fn is_owed_an_answer(&self) -> bool {
        self.has_waiting_calls() || self.received_before_call.load(Relaxed) == self.received()
    }

    /// Whether nothing arrives for `ticks` ticks: false as soon as one ends with more bytes
    /// received than `before`.
    pub async fn stays_at(&self, before: u64, ticks: u32, tick: Duration) -> bool {
        for _ in 0..ticks {
            sleep(tick).await;
            if self.received() != before {
                return false;
            }
        }
        true
    }
}

/// Watches one connection.
pub(super) struct Watchdog<'a> {
    pub dialer: &'a Dialer,
    pub server: &'a Authority,
    pub health: &'a Health,
    pub watch: &'a Watch,
    pub uplink: Uplink,
    /// The shortest that a ping has taken.
    pub round_trip: Duration,
}

impl Watchdog<'_> {
    /// Returns when the connection must be given up.
    pub async fn run(mut self, mut pings: PingPong) {
        loop {
            if !self.watch.is_owed_an_answer() {
                self.watch.started_waiting.notified().await;
            }
            let before = self.watch.received();
            let is_silent = self.stays_at(before, 1).await && self.watch.is_owed_an_answer();
            // A greeting in a rush is slow, and a busy connection would never time another ping.
            let seems_distant = self.round_trip >= self.dialer.tick();
            if !is_silent && !seems_distant {
                continue;
            }
            // Only one ping can be under way, and any bytes at all count as its answer.
            let _ = futures::poll!(poll_fn(|cx| pings.poll_pong(cx)));
            let sent = self.watch.sent();
            let pinged = pings.send_ping(Ping::opaque()).map(|()| Instant::now());
            tokio::select! {
                biased;
                Ok(_) = poll_fn(|cx| pings.poll_pong(cx)) => if let Ok(pinged) = pinged {
                    self.note_round_trip(pinged.elapsed());
                    self.watch.arrived_bytes.store(sent, Relaxed);
                },
                is_dead = self.stays_silent(before) => if is_dead { return },
            }
            self.health.note_answer();
        }
    }

    fn note_round_trip(&mut self, round_trip: Duration) {
        self.round_trip = self.round_trip.min(round_trip);
        self.watch.window.lock().note_round_trip(round_trip);
        if round_trip < self.dialer.tick() {
            self.health.replacements.store(0, Relaxed);
        }
    }

    /// Follows a silence from its second tick on, and says whether it is the connection's end.
    async fn stays_silent(&self, before: u64) -> bool {
        let distance_ticks = self.ticks_in(self.round_trip);
        let mut unexplained_ticks = 0;
        let mut upload_ticks = self.ticks_in(self.round_trip + self.upload_time()) - distance_ticks;
        let is_explained = upload_ticks > SUSPECT_TICKS;
        // An upload explains a silence only while TCP gets it through.
        let lasting = async {
            while unexplained_ticks < distance_ticks + SUSPECT_TICKS - 1 {
                if !self.stays_at(before, 1).await {
                    return false;
                }
                if upload_ticks > 0 && !self.uplink.is_stalled() {
                    (upload_ticks, unexplained_ticks) = (upload_ticks - 1, 0);
                } else {
                    unexplained_ticks += 1;
                }
            }
            true
        };
        tokio::select! {
            biased;
            lasts = lasting => if !lasts { return false },
            never = Box::pin(self.doubt(distance_ticks)), if is_explained => match never {},
        }
        let is_stalled = upload_ticks > 0;
        let has_resumed = || is_stalled && !self.uplink.is_stalled();
        self.health.note_silence();
        if !self.stays_at(before, TICKS / 2 - SUSPECT_TICKS).await || has_resumed() {
            return false;
        }
        tokio::select! {
            biased;
            // A tick may have passed unseen before the silence began, hence one fewer.
            is_silent = self.stays_at(before, TICKS / 2 - 1) => is_silent && !has_resumed(),
            // If the server greets a new connection, only this one is dead.
            Ok(_) = self.dialer.greet(self.server, Arc::default()) => {
                let is_dead = self.watch.received() == before && !has_resumed();
                self.health.note_answer();
                if is_dead && is_stalled {
                    // A greeting is small, and crosses a link that loses large packets.
                    self.health.penalise(Penalty::Long);
                } else if is_dead {
                    self.health.replacements.fetch_add(1, Relaxed);
                }
                is_dead
            }
        }
    }

    /// A frozen server's kernel takes an upload too, and so looks like a slow link. But then no new
    /// connection is greeted either. That passes the server over, and gives up nothing.
    async fn doubt(&self, distance_ticks: u32) -> Infallible {
        let (tick, watch) = (self.dialer.tick(), Watch::default());
        sleep(tick).await;
        let pass_over = async {
            if watch.stays_at(0, 2 * distance_ticks + SUSPECT_TICKS, tick).await {
                self.health.note_silence();
            }
            pending().await
        };
        tokio::select! {
            biased;
            Ok(_) = self.dialer.greet(self.server, watch.traffic.clone()) => self.health.note_answer(),
            () = pass_over => {}
        }
        pending().await
    }

    /// The silence that this client's own upload may explain.
    fn upload_time(&self) -> Duration {
        let doublings = self.health.replacements.load(Relaxed).min(MAX_DOUBLINGS);
        let bytes = self.watch.bytes_on_their_way();
        Duration::from_secs_f64((bytes << doublings) as f64 / SLOW_UPLINK_BYTES_PER_S)
    }

    fn ticks_in(&self, time: Duration) -> u32 {
        time.div_duration_f64(self.dialer.tick()) as u32
    }

    async fn stays_at(&self, before: u64, ticks: u32) -> bool {
        self.watch.stays_at(before, ticks, self.dialer.tick()).await
    }
}

#[test]
fn an_upload_explains_a_silence_only_until_a_ping_behind_it_is_answered() {
    let watch = Watch::default();
    let _waiting = watch.waiting(100_000);
    watch.traffic.bytes_sent.store(60_000, Relaxed);
    assert_eq!(watch.bytes_on_their_way(), 100_000);
    watch.arrived_bytes.store(60_000, Relaxed);
    watch.traffic.bytes_sent.store(60_040, Relaxed);
    assert_eq!(watch.bytes_on_their_way(), 0);
    watch.traffic.bytes_sent.store(100_000, Relaxed);
    assert_eq!(watch.bytes_on_their_way(), 100_000);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn an_upload_whose_packets_are_lost_explains_no_silence() {
    use nix::{
        libc, setsockopt_impl,
        sys::socket::{setsockopt, sockopt::SetUsize},
    };
    use std::os::fd::AsFd;
    #[derive(Clone)]
    struct LeastTtl;
    setsockopt_impl!(LeastTtl, libc::IPPROTO_IP, libc::IP_MINTTL, usize, SetUsize);

    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let (accepted, sockets) = std::sync::mpsc::channel();
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            accepted.send(socket.as_fd().try_clone_to_owned().unwrap()).unwrap();
            let Ok(mut server) = h2::server::handshake(socket).await else { continue };
            tokio::spawn(async move { server.accept().await.map(drop) });
        }
    });
    let (dialer, health) = (Dialer::new(&<_>::default()).unwrap(), Arc::<Health>::default());
    let connection = dialer.dial(&address, None, 100, health.clone()).await.unwrap();
    // The server's kernel now drops this connection's packets in silence.
    setsockopt(&sockets.recv().unwrap(), LeastTtl, &255).unwrap();
    // By its size, the upload may take over 30 s.
    health.replacements.store(MAX_DOUBLINGS, Relaxed);
    let upload = connection.unary("/upload", vec![0; STREAM_WINDOW_BYTES as usize].into());
    let ended = tokio::time::timeout(Duration::from_secs(25), upload).await.unwrap();
    assert!(matches!(ended, Err(super::Failure::Cut(why)) if why.ends_with("went silent")));
    assert!(health.is_penalised());
}
