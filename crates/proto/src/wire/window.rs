//! How much the other end of a connection may send on each stream, ahead of its reader.
//!
//! A stream moves one window a round trip. So the window is three times the most that one round
//! trip has brought: it grows for as long as it is the limit, and stops once the link is. A wider
//! one would only put pings and small requests behind a longer queue.

use super::{MAX_STREAM_WINDOW_BYTES, STREAM_WINDOW_BYTES};
use std::time::{Duration, Instant};

/// With a shorter round trip, the first window already moves a gigabit a second.
const NEAR: Duration = Duration::from_millis(2);

/// Measures what a connection receives, and says when its streams' window should change.
pub struct Window {
    bytes: u32,
    /// The shortest so far, since a queue only ever adds to it.
    round_trip: Option<Duration>,
    trip_start: Instant,
    trip_bytes: u64,
    most_trip_bytes: u64,
}

impl Default for Window {
    fn default() -> Self {
        let (bytes, trip_start) = (STREAM_WINDOW_BYTES, Instant::now());
        Self { bytes, round_trip: None, trip_start, trip_bytes: 0, most_trip_bytes: 0 }
    }
}

impl Window {
    /// Takes the time of a ping.
    pub fn note_round_trip(&mut self, took: Duration) {
        self.round_trip = Some(self.round_trip.map_or(took, |least| least.min(took)));
    }

    /// The shortest that a ping has taken.
    pub fn round_trip(&self) -> Option<Duration> {
        self.round_trip
    }

    /// Takes the number of bytes that have just arrived.
    pub fn note_received(&mut self, bytes: u64, now: Instant) {
        let Some(round_trip) = self.round_trip.filter(|it| *it >= NEAR) else {
            self.most_trip_bytes = 0;
            return;
        };
        if bytes > 0 && now >= self.trip_start + round_trip {
            (self.trip_start, self.trip_bytes) = (now, 0);
        }
        self.trip_bytes += bytes;
        self.most_trip_bytes = self.most_trip_bytes.max(self.trip_bytes);
    }

    /// Calls `set` if the window should change, and says whether it has. `room_bytes` is the most
    /// that this end can afford, and is asked only if the link could use more than the first window.
    pub fn adjust(
        &mut self,
        room_bytes: impl FnOnce() -> u64,
        set: impl FnOnce(u32) -> Result<(), h2::Error>,
    ) -> bool {
        let least = u64::from(STREAM_WINDOW_BYTES);
        let wanted = (3 * self.most_trip_bytes).next_power_of_two();
        let allowed = if wanted > least { wanted.min(room_bytes()) } else { least };
        let bytes = 1 << allowed.clamp(least, MAX_STREAM_WINDOW_BYTES.into()).ilog2();
        // HTTP/2 refuses a change until the last one is acknowledged, and the room may go on
        // shrinking meanwhile. So a window that must narrow goes all the way, and then widens again.
        let bytes = if bytes < self.bytes { STREAM_WINDOW_BYTES } else { bytes };
        let has_changed = bytes != self.bytes && set(bytes).is_ok();
        if has_changed {
            self.bytes = bytes;
        }
        has_changed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The window in KiB after each round trip of an endless upload.
    fn growth(window: &mut Window, round_trip_ms: u64, bytes_per_ms: u64) -> [u32; 4] {
        let (round_trip, start) = (Duration::from_millis(round_trip_ms), Instant::now());
        window.note_round_trip(round_trip);
        [1, 2, 3, 4].map(|trips| {
            let bytes = (round_trip_ms * bytes_per_ms).min(window.bytes.into());
            window.note_received(bytes, start + trips * round_trip);
            window.adjust(|| u64::MAX, |_| Ok(()));
            window.bytes >> 10
        })
    }

    #[test]
    fn it_grows_only_while_it_is_the_limit() {
        assert_eq!(growth(&mut Window::default(), 150, 6250), [1024, 4096, 4096, 4096]);
        assert_eq!(growth(&mut Window::default(), 150, 1 << 30), [1024, 4096, 16384, 16384]);
        assert_eq!(growth(&mut Window::default(), 600, 128), [256; 4]);
        assert_eq!(growth(&mut Window::default(), 1, 1 << 30), [256; 4]);
    }

    #[test]
    fn it_narrows_without_room_and_when_a_ping_shows_that_the_first_was_merely_late() {
        let mut window = Window::default();
        growth(&mut window, 150, 6250);
        let steps = [(3 << 20, 256 << 10), (3 << 20, 2 << 20), (0, 256 << 10), (u64::MAX, 4 << 20)];
        for (room_bytes, bytes) in steps {
            assert!(!window.adjust(|| room_bytes, |_| Err(h2::Reason::INTERNAL_ERROR.into())));
            assert!(window.adjust(|| room_bytes, |_| Ok(())));
            assert_eq!(window.bytes, bytes);
        }
        assert_eq!(growth(&mut window, 1, 1 << 30), [256; 4]);
    }
}
