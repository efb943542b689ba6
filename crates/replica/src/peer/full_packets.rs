//! Makes signs of life as large as the work, so that a link which loses large packets is a dead one.
//!
//! Small messages cross a link with a wrong MTU, and entries, layers and leaves do not. So once a
//! second a small call is padded to a full packet, and so is its reply. If either is lost, every
//! call behind it fails too, and all that already avoids a silent peer avoids this one.

use bytes::Bytes;
use forkwood_trees::{Code, Result};
use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::{Duration, Instant},
};

const EVERY: Duration = Duration::from_secs(1);
const ETHERNET_BYTES: usize = 1460;
/// Larger segments are of loopback or a virtual link, which count as Ethernet.
const JUMBO_BYTES: usize = 9216;

/// The most that a packet carries on any of this server's links.
#[derive(Default)]
pub(super) struct PacketSize(AtomicUsize);

impl PacketSize {
    pub fn note(&self, segment_bytes: usize) {
        if segment_bytes <= JUMBO_BYTES {
            self.0.fetch_max(segment_bytes, Relaxed);
        }
    }

    /// For a call on a connection that last carried full packets both ways at that time.
    pub fn padding(&self, proved: Option<Instant>) -> usize {
        match proved.is_some_and(|at| at.elapsed() < EVERY) {
            true => 0,
            false => self.0.load(Relaxed).max(ETHERNET_BYTES),
        }
    }
}

/// A request is padded by whatever follows its encoding, and its reply by as many zeros.
pub(super) fn pad(message: Bytes, padding: usize) -> Bytes {
    if padding == 0 { message } else { [&message[..], &vec![0; padding]].concat().into() }
}

pub(super) fn unpad(reply: Bytes, padding: usize) -> Result<Bytes> {
    let short = || Code::Corrupt.because("a peer's reply lacks its padding");
    Ok(reply.slice(..reply.len().checked_sub(padding).ok_or_else(short)?))
}

#[test]
fn a_call_fills_a_packet_of_the_widest_real_link_unless_one_has_just_passed() {
    let size = PacketSize::default();
    size.note(65_483);
    assert_eq!(size.padding(None), 1460);
    [8948, 1448].into_iter().for_each(|bytes| size.note(bytes));
    let (now, earlier) = (Instant::now(), Instant::now() - EVERY);
    assert_eq!([Some(now), Some(earlier)].map(|at| size.padding(at)), [0, 8948]);
}
