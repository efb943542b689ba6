//! How far each server is, and which are on this machine. Round trips between pairs of machines
//! differ twofold, and steadily.

use crate::servers::Link;
use futures::future::join_all;
use std::{
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket},
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{
    net::TcpStream,
    time::{sleep, timeout},
};

/// The least of these counts, since a queue only ever adds to a round trip.
const SAMPLES: usize = 6;
/// All of a slot's clients start at once, so samples in a row would all meet the same queues.
const SAMPLE_PAUSE_MS: std::ops::Range<u64> = 200..1000;
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(1);
/// A name that takes longer to look up counts from when it is known.
const LOOKUP_PATIENCE: Duration = Duration::from_millis(250);

/// Finds out which of these servers are on this machine, if that is not known yet.
pub(crate) async fn find_local(mut links: Vec<Arc<Link>>) {
    links.retain(|link| link.is_local.get().is_none());
    let find = |link: Arc<Link>| {
        tokio::spawn(async move { link.is_local.set(is_local(address_of(&link).await?)).ok() })
    };
    let _or_they_go_on = timeout(LOOKUP_PATIENCE, join_all(links.into_iter().map(find))).await;
}

/// A packet to one of this machine's addresses would also come from it. None is sent.
fn is_local(to: SocketAddr) -> bool {
    let any: IpAddr =
        if to.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let source = || {
        let socket = UdpSocket::bind((any, 0))?;
        socket.connect(to).and_then(|()| socket.local_addr())
    };
    to.ip().is_loopback() || source().is_ok_and(|from| from.ip() == to.ip())
}

/// `None` for a server behind `via`, of which its address says nothing.
async fn address_of(link: &Link) -> Option<SocketAddr> {
    let address =
        Some(&link.server.address).filter(|it| !link.dialer.config.via.contains_key(*it))?;
    link.dialer.names.look_up(address).await.ok()?.first().copied()
}

/// Times TCP's handshake, which the server's kernel answers however busy the server is. Nothing is
/// learned of a server behind `via`, or on this host.
pub(crate) async fn measure(link: Arc<Link>) -> Option<()> {
    let address = address_of(&link).await.filter(|it| !it.ip().is_loopback())?;
    let mut least = Duration::MAX;
    for _ in 0..SAMPLES {
        let started = Instant::now();
        timeout(SAMPLE_TIMEOUT, TcpStream::connect(address)).await.ok()?.ok()?;
        least = least.min(started.elapsed());
        link.note_round_trip(least);
        sleep(Duration::from_millis(rand::random_range(SAMPLE_PAUSE_MS))).await;
    }
    Some(())
}
