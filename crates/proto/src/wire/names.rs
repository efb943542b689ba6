//! Looks up servers' names, and connects to what it finds.
//!
//! A look-up may take longer than any dial does: glibc waits 5 s for a name server that is down. So it
//! outlives the dial that began it, and its answer serves until there is a newer one.

use parking_lot::Mutex;
use std::{
    collections::HashMap,
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::Arc,
    time::Duration,
};
use tokio::{
    net::TcpStream,
    sync::watch,
    task::{JoinSet, spawn_blocking},
    time::{sleep, timeout},
};

/// A name that was found before gets this long to show that it has moved.
const PATIENCE: Duration = Duration::from_millis(100);
/// An address has this long to itself before the next is tried too, as in RFC 8305.
const HEAD_START: Duration = Duration::from_millis(250);

/// What is known of each `host:port` that has been asked for.
#[derive(Default)]
pub struct Names(Mutex<HashMap<String, watch::Receiver<Known>>>);

/// A look-up is under way for as long as this has a sender. The error is that of a name never found.
type Known = Result<Vec<SocketAddr>, Arc<io::Error>>;

impl Names {
    /// The addresses of `host:port`, or the last that it had if the name server is slow or fails.
    pub async fn look_up(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(literal) = address.parse() {
            return Ok(vec![literal]);
        }
        let mut known = self.begin_or_join(address);
        let patience = if known.borrow().is_ok() { PATIENCE } else { Duration::MAX };
        let _it_ends_as_its_sender_goes =
            timeout(patience, known.wait_for(|_| false)).await.is_ok();
        known.borrow().clone().map_err(|error| io::Error::new(error.kind(), error))
    }

    fn begin_or_join(&self, address: &str) -> watch::Receiver<Known> {
        let mut names = self.0.lock();
        let before = match names.get(address) {
            Some(under_way) if under_way.has_changed().is_ok() => return under_way.clone(),
            Some(ended) => ended.borrow().clone(),
            None => Err(Arc::new(io::ErrorKind::Interrupted.into())),
        };
        let ((tell, known), address) = (watch::channel(before), address.to_owned());
        names.insert(address.clone(), known.clone());
        spawn_blocking(move || {
            let found = address.to_socket_addrs().map(Vec::from_iter).map_err(Arc::new);
            if found.is_ok() || tell.borrow().is_err() {
                tell.send_modify(|known| *known = found);
            }
        });
        known
    }
}

/// Connects to the first of these that accepts. One that drops packets does not hide the others.
pub async fn connect_to_any(addresses: Vec<SocketAddr>) -> io::Result<TcpStream> {
    if let [only] = addresses[..] {
        return TcpStream::connect(only).await;
    }
    let (mut untried, mut tries) = (addresses.into_iter(), JoinSet::new());
    let mut failure = io::Error::new(io::ErrorKind::NotFound, "its name has no address");
    loop {
        if let Some(address) = untried.next() {
            tries.spawn(TcpStream::connect(address));
        }
        tokio::select! {
            Some(ended) = tries.join_next() => match ended? {
                Ok(tcp) => return Ok(tcp),
                Err(error) => failure = error,
            },
            () = sleep(HEAD_START), if untried.len() > 0 => {}
            else => return Err(failure),
        }
    }
}

#[tokio::test]
async fn an_address_that_drops_packets_does_not_hide_the_next() {
    let clogged = tokio::net::TcpSocket::new_v4().unwrap();
    clogged.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let clogged = clogged.listen(0).unwrap();
    let open = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let addresses = [&clogged, &open].map(|listener| listener.local_addr().unwrap());
    let _fills_its_queue = TcpStream::connect(addresses[0]).await.unwrap();
    let connected = timeout(Duration::from_secs(60), connect_to_any(addresses.into())).await;
    assert_eq!(connected.unwrap().unwrap().peer_addr().unwrap(), addresses[1]);
}
