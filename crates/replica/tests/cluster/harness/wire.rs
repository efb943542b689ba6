//! A loopback proxy for each ordered pair of servers, which a test can cut, slow down or lengthen.

use forkwood_trees::ServerId;
use futures::future::{FutureExt, OptionFuture, pending};
use parking_lot::Mutex;
use std::{collections::HashMap, net::SocketAddr, sync::Arc, time::Duration};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::{mpsc, watch},
    time::{Instant, sleep, sleep_until},
};

const CHUNKS_IN_FLIGHT: usize = 256;

type Pair = (ServerId, ServerId);

#[derive(Clone, Default)]
struct Conditions {
    cut: Vec<Pair>,
    cannot_dial: Vec<ServerId>,
    /// For each connection and direction.
    bytes_per_s: Option<u64>,
    /// The one server whose calls are throttled, if not all.
    throttled: Option<ServerId>,
    /// A server that is far from all others, with the time that bytes take one way.
    distant: Option<(ServerId, Duration)>,
}

#[derive(Clone, Default)]
pub struct Wire {
    listening: Arc<Mutex<HashMap<ServerId, SocketAddr>>>,
    conditions: watch::Sender<Conditions>,
}

impl Wire {
    pub fn listen(&self, id: ServerId, address: SocketAddr) {
        self.listening.lock().insert(id, address);
    }

    /// Its port may go to someone else now, so the proxies must stop dialling it.
    pub fn unplug(&self, id: ServerId) {
        self.listening.lock().remove(&id);
    }

    /// Nothing passes between the two sides, and neither is told.
    pub fn cut(&self, one: &[ServerId], other: &[ServerId]) {
        self.cut_calls(one, other);
        self.cut_calls(other, one);
    }

    /// Cuts the connections that `from` dial, and leaves those that `to` dial.
    pub fn cut_calls(&self, from: &[ServerId], to: &[ServerId]) {
        let pairs = from.iter().flat_map(|a| to.iter().map(|b| (*a, *b)));
        self.conditions.send_modify(|conditions| conditions.cut.extend(pairs));
    }

    /// Its open connections go on working.
    pub fn fail_dials_of(&self, id: ServerId) {
        self.conditions.send_modify(|conditions| conditions.cannot_dial.push(id));
    }

    pub fn allow_dials_of(&self, id: ServerId) {
        self.conditions.send_modify(|conditions| conditions.cannot_dial.retain(|it| *it != id));
    }

    pub fn throttle(&self, bytes_per_s: u64) {
        self.conditions.send_modify(|conditions| conditions.bytes_per_s = Some(bytes_per_s));
    }

    pub fn throttle_calls_of(&self, id: ServerId, bytes_per_s: u64) {
        self.conditions.send_modify(|conditions| conditions.throttled = Some(id));
        self.throttle(bytes_per_s);
    }

    pub fn move_away(&self, id: ServerId, round_trip: Duration) {
        self.conditions.send_modify(|conditions| conditions.distant = Some((id, round_trip / 2)));
    }

    pub fn heal(&self) {
        self.conditions.send_replace(Conditions::default());
    }

    /// The address at which `from` dials `to`.
    pub async fn proxy(&self, from: ServerId, to: ServerId) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, wire) = (listener.local_addr().unwrap(), self.clone());
        tokio::spawn(async move {
            while let Ok((near, _)) = listener.accept().await {
                tokio::spawn(wire.clone().carry((from, to), near));
            }
        });
        address.to_string()
    }

    async fn carry(self, pair: Pair, mut near: TcpStream) -> Option<()> {
        (!self.conditions.borrow().cannot_dial.contains(&pair.0)).then_some(())?;
        let address = *self.listening.lock().get(&pair.1)?;
        let mut far = TcpStream::connect(address).await.ok()?;
        near.set_nodelay(true).and(far.set_nodelay(true)).ok()?;
        let ((near_in, near_out), (far_in, far_out)) = (near.split(), far.split());
        tokio::select! {
            ended = self.pump(pair, near_in, far_out) => ended,
            ended = self.pump(pair, far_in, near_out) => ended,
        }
    }

    async fn pump(
        &self,
        pair: Pair,
        mut from: impl AsyncRead + Unpin,
        mut to: impl AsyncWrite + Unpin,
    ) -> Option<()> {
        let (in_flight, mut arriving) = mpsc::channel(CHUNKS_IN_FLIGHT);
        let send = async move {
            let (mut buffer, mut conditions) = (vec![0; 64 << 10], self.conditions.subscribe());
            while let Ok(length @ 1..) = from.read(&mut buffer).await {
                let now = conditions.wait_for(|now| !now.cut.contains(&pair)).await.ok()?.clone();
                let rate = now.bytes_per_s.filter(|_| now.throttled.is_none_or(|id| id == pair.0));
                if let Some(rate) = rate {
                    sleep(Duration::from_secs_f64(length as f64 / rate as f64)).await;
                }
                let distant = now.distant.filter(|(id, _)| [pair.0, pair.1].contains(id));
                let arrival = distant.map(|(_, delay)| Instant::now() + delay);
                in_flight.send((arrival, buffer[..length].to_vec())).await.ok()?;
            }
            Some(())
        };
        let deliver = async {
            loop {
                let (arrival, bytes) = arriving.recv().await?;
                OptionFuture::from(arrival.map(sleep_until)).await;
                to.write_all(&bytes).await.ok()?;
            }
        };
        // The end of the stream comes after all that is in flight.
        tokio::select! {
            ended = deliver => ended,
            never = send.then(|_| pending()) => never,
        }
    }
}
