//! A loopback proxy that can cut connections, or hold back what they carry.

use std::{net::SocketAddr, sync::Arc, time::Duration};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    sync::watch,
};

#[derive(Clone, Copy, Default)]
struct State {
    accepted: u64,
    uploaded_bytes: u64,
    downloaded_bytes: u64,
    is_closed: bool,
    is_paused: bool,
    /// These count connections in the order of their coming.
    cut_below: u64,
    tripwire_below: u64,
    requests_held_below: u64,
    replies_held_below: u64,
    uplink_bytes_per_s: Option<u32>,
}

pub struct Proxy {
    address: SocketAddr,
    state: Arc<watch::Sender<State>>,
}

impl Proxy {
    pub async fn to(server: &str) -> Self {
        Self::on("127.0.0.1", server).await
    }

    pub async fn on(host: &str, server: &str) -> Self {
        let listener = TcpListener::bind((host, 0)).await.unwrap();
        let proxy = Self { address: listener.local_addr().unwrap(), state: Arc::default() };
        let (server, state) = (server.to_owned(), proxy.state.clone());
        tokio::spawn(async move {
            let mut changes = state.subscribe();
            loop {
                let client = tokio::select! {
                    Ok((client, _)) = listener.accept() => client,
                    _ = changes.wait_for(|state| state.is_closed) => return,
                };
                let number = state.borrow().accepted;
                state.send_modify(|state| state.accepted += 1);
                tokio::spawn(relay(client, server.clone(), state.clone(), number));
            }
        });
        proxy
    }

    pub fn address(&self) -> String {
        self.address.to_string()
    }

    pub fn connections_accepted(&self) -> u64 {
        self.state.borrow().accepted
    }

    /// What clients have sent. The server's own count also has its peers' traffic.
    #[allow(dead_code, reason = "`call_rules` does not use it")]
    pub fn uploaded_bytes(&self) -> u64 {
        self.state.borrow().uploaded_bytes
    }

    /// What clients have been sent.
    #[allow(dead_code, reason = "`call_rules` does not use it")]
    pub fn downloaded_bytes(&self) -> u64 {
        self.state.borrow().downloaded_bytes
    }

    /// Breaks the open connections. New ones work.
    pub fn cut(&self) {
        self.state.send_modify(|state| state.cut_below = state.accepted);
    }

    /// Breaks the open connections, and refuses all new ones.
    #[allow(dead_code, reason = "`call_rules` does not use it")]
    pub fn close(&self) {
        self.state.send_modify(|state| (state.cut_below, state.is_closed) = (u64::MAX, true));
    }

    /// Breaks the open connections, and each new one until [`Proxy::cut`] is called.
    #[allow(dead_code, reason = "`call_rules` does not use it")]
    pub fn keep_cutting(&self) {
        self.state.send_modify(|state| state.cut_below = u64::MAX);
    }

    /// Makes the open connections lose the server's replies. New ones work.
    pub fn hold_replies(&self) {
        self.state.send_modify(|state| state.replies_held_below = state.accepted);
    }

    /// Makes the open connections lose the client's requests. New ones work.
    pub fn hold_requests(&self) {
        self.state.send_modify(|state| state.requests_held_below = state.accepted);
    }

    /// Breaks the open connections as the client next sends on them, which is lost.
    #[allow(dead_code, reason = "only `call_rules` uses it")]
    pub fn cut_at_next_request(&self) {
        self.state.send_modify(|state| state.tripwire_below = state.accepted);
    }

    /// From now on the server seems frozen, to new connections too.
    pub fn freeze(&self) {
        self.state.send_modify(|state| state.replies_held_below = u64::MAX);
    }

    /// Caps what clients send.
    pub fn slow_uplink(&self, bytes_per_s: u32) {
        self.state.send_modify(|state| state.uplink_bytes_per_s = Some(bytes_per_s));
    }

    /// Breaks the open connections, and lets new ones work again.
    pub fn thaw(&self) {
        self.hold_replies();
        self.cut();
    }

    /// From now on nothing reaches the server, on new connections too.
    pub fn isolate(&self) {
        self.state.send_modify(|state| state.requests_held_below = u64::MAX);
    }

    /// While it is paused, it keeps what either side sends, and delivers that afterwards.
    #[allow(dead_code, reason = "`call_rules` does not use it")]
    pub fn set_paused(&self, is_paused: bool) {
        self.state.send_modify(|state| state.is_paused = is_paused);
    }

    /// Ends [`Self::isolate`] and [`Self::freeze`].
    #[allow(dead_code, reason = "`call_rules` does not use it")]
    pub fn rejoin(&self) {
        self.hold_requests();
        self.thaw();
    }
}

async fn relay(client: TcpStream, server: String, state: Arc<watch::Sender<State>>, number: u64) {
    let Ok(server) = TcpStream::connect(server).await else { return };
    let [(from_client, to_client), (from_server, to_server)] = [client, server].map(|socket| {
        socket.set_nodelay(true).unwrap();
        socket.into_split()
    });
    let mut changes = state.subscribe();
    let is_request_held = |bytes: usize| {
        state.send_if_modified(|state| {
            state.uploaded_bytes += bytes as u64;
            false
        });
        let State { tripwire_below, requests_held_below, .. } = *state.borrow();
        if number < tripwire_below {
            state.send_modify(|state| state.cut_below = state.cut_below.max(tripwire_below));
        }
        number < requests_held_below.max(tripwire_below)
    };
    let is_reply_held = |bytes: usize| {
        state.send_if_modified(|state| {
            state.downloaded_bytes += bytes as u64;
            false
        });
        number < state.borrow().replies_held_below
    };
    tokio::select! {
        _ = changes.wait_for(|state| number < state.cut_below) => {}
        _ = copy(from_client, to_server, &state, is_request_held, || state.borrow().uplink_bytes_per_s) => {}
        _ = copy(from_server, to_client, &state, is_reply_held, || None) => {}
    }
}

async fn copy(
    mut from: OwnedReadHalf,
    mut to: OwnedWriteHalf,
    state: &watch::Sender<State>,
    is_held: impl Fn(usize) -> bool,
    bytes_per_s: impl Fn() -> Option<u32>,
) {
    let mut buffer = vec![0; 16 << 10];
    while let Ok(count @ 1..) = from.read(&mut buffer).await {
        if let Some(rate) = bytes_per_s() {
            tokio::time::sleep(Duration::from_secs(count as u64) / rate).await;
        }
        state.subscribe().wait_for(|state| !state.is_paused).await.unwrap();
        if !is_held(count) && to.write_all(&buffer[..count]).await.is_err() {
            return;
        }
    }
}
