//! How far each server is. Round trips between pairs of machines differ twofold, and steadily.

use crate::servers::Link;
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{
    net::{TcpStream, lookup_host},
    time::{sleep, timeout},
};

/// The least of these counts, since a queue only ever adds to a round trip.
const SAMPLES: usize = 6;
/// All of a slot's clients start at once, so samples in a row would all meet the same queues.
const SAMPLE_PAUSE_MS: std::ops::Range<u64> = 200..1000;
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(1);

/// Times TCP's handshake, which the server's kernel answers however busy the server is. Nothing is
/// learned of a server behind `via`, or on this host.
pub(crate) async fn measure(link: Arc<Link>) -> Option<()> {
    let address =
        Some(&link.server.address).filter(|it| !link.dialer.config.via.contains_key(*it))?;
    let address = lookup_host(address).await.ok()?.next().filter(|it| !it.ip().is_loopback())?;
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
