//! Whether a fork has this server to itself, so that its bulk work has nobody to give way to.
//!
//! A *party* is a fork, or a connection's calls outside its forks. One is alone while the last short
//! request was its own, and requests have not lately changed hands.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Each change of party keeps all of them in company for this much longer. So a stray call costs a
/// builder little, and a server that is shared stays so through its pauses.
const PER_CHANGE_NS: u64 = 10_000_000;
const LONGEST_NS: u64 = 1_000_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Party(pub(super) u64);

impl Party {
    /// The store's own work, and a holder's answers. It is never alone.
    pub const OTHERS: Self = Self(0);
}

/// A new one.
impl Default for Party {
    fn default() -> Self {
        static NEXT: AtomicU64 = AtomicU64::new(1);
        Self(NEXT.fetch_add(1, Relaxed))
    }
}

pub(super) struct Company {
    last: AtomicU64,
    until_ns: AtomicU64,
}

impl Company {
    pub const fn new() -> Self {
        Self { last: AtomicU64::new(Party::OTHERS.0), until_ns: AtomicU64::new(0) }
    }

    pub fn note_short_request(&self, party: Party, now_ns: u64) {
        // Mostly a read, so that the cores do not fight over the cache line.
        let until_ns = self.until_ns.load(Relaxed);
        if until_ns < now_ns + LONGEST_NS && self.last.load(Relaxed) != party.0 {
            self.until_ns.store(until_ns.max(now_ns) + PER_CHANGE_NS, Relaxed);
            self.last.store(party.0, Relaxed);
        }
    }

    pub fn lone_party(&self, now_ns: u64) -> Option<Party> {
        let last = Party(self.last.load(Relaxed));
        (last != Party::OTHERS && now_ns >= self.until_ns.load(Relaxed)).then_some(last)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: u64 = 1_000_000;

    #[test]
    fn a_builder_is_alone_again_soon_after_a_stray_call_and_in_its_next_fork() {
        let (company, [builder, stray, next]) = (Company::new(), <[Party; 3]>::default());
        (0..100).for_each(|ms| company.note_short_request(builder, ms * MS));
        assert_eq!(company.lone_party(100 * MS), Some(builder));
        company.note_short_request(stray, 100 * MS);
        company.note_short_request(builder, 101 * MS);
        assert_eq!(company.lone_party(119 * MS), None);
        assert_eq!(company.lone_party(120 * MS), Some(builder));
        company.note_short_request(next, 200 * MS);
        assert_eq!(company.lone_party(210 * MS), Some(next));
    }

    #[test]
    fn a_server_that_is_shared_stays_so_for_a_second() {
        let (company, parties) = (Company::new(), <[Party; 2]>::default());
        for ms in 0..5000 {
            company.note_short_request(parties[ms as usize % 2], ms * MS);
            assert_eq!(company.lone_party(ms * MS), None);
        }
        company.note_short_request(parties[0], 5900 * MS);
        assert_eq!(company.lone_party(5900 * MS), None);
        assert_eq!(company.lone_party(6020 * MS), Some(parties[0]));
    }

    #[test]
    fn nobody_is_alone_on_a_holder_that_is_being_asked() {
        let company = Company::new();
        company.note_short_request(Party::default(), 0);
        company.note_short_request(Party::OTHERS, 100 * MS);
        assert_eq!(company.lone_party(500 * MS), None);
    }
}
