//! How a server's memory is divided between the server itself and its clients' account.

use super::Limits;
use forkwood_control::{Limit, LimitValues};
use forkwood_proto::wire::LEAST_ANSWERS_MEMORY_BYTES;
use forkwood_store::Options;
use forkwood_trees::BadSetting;

/// The buffers of TLS and HTTP/2 when all are full.
pub(crate) const CONNECTION_BYTES: u64 = 128 << 10;
/// A server with less is planned as if it had this much, and is then short of memory.
const LEAST_MEMORY_BYTES: u64 = 256 << 20;
const _: () = assert!(LEAST_MEMORY_BYTES / 16 >= LEAST_ANSWERS_MEMORY_BYTES as u64);
/// The log's newest entries, the threads and the program's tables.
const PROCESS_BYTES: u64 = 64 << 20;
/// All validators may connect in the same instant.
const MOST_LOBBY_PLACES: u64 = 8192;
/// A handshake that waits for its caller.
const LOBBY_PLACE_BYTES: u64 = 24 << 10;
/// The part of [`PROCESS_BYTES`] that is for those.
const LEAST_LOBBY_BYTES: u64 = 8 << 20;
/// A smaller server needs all its memory for forks, so by default it locks none.
const LEAST_LOCKING_MEMORY_BYTES: u64 = 12 << 30;

/// [`Limits`] with the defaults filled in.
#[derive(Clone)]
pub(crate) struct Sizes {
    /// The account's limit on what lasts: connections, calls, forks, and the window's index.
    pub lasting_bytes: u64,
    /// The part of that which readers cannot take.
    pub reserve_bytes: u64,
    /// How far large messages may go past a limit, and so the largest that there may be.
    pub large_headroom_bytes: u64,
    /// How far small messages may go past that.
    pub small_headroom_bytes: u64,
    /// One client's large requests that have yet to run.
    pub uploads_bytes: u64,
    pub share_percent: u64,
    /// The most connections, calls and forks, however much memory is free.
    pub count_limits: [u64; 3],
    /// The most handshakes that compute, or queue for a thread, at once.
    pub handshakes: u64,
    /// The most connections that have yet to finish their handshakes.
    pub lobby_places: u64,
    /// What committing or applying one block may take.
    pub block_bytes: u64,
    /// While the window's index is below this, a block may have any number of keys.
    pub window_bytes: u64,
    /// While it is below this, ordinary blocks are taken.
    pub ordinary_window_bytes: u64,
    pub hash_cache_bytes: u64,
    pub write_cache_bytes: u64,
    pub resident_bytes: u64,
}

impl Sizes {
    /// The limits whose memory is set aside, whether or not it is used.
    pub const SET_ASIDE: [Limit; 5] = [
        Limit::CommitBudgetBytes,
        Limit::HashCacheBytes,
        Limit::MessageBudgetBytes,
        Limit::ResidentBytes,
        Limit::WriteCacheBytes,
    ];

    pub fn new(limits: &Limits, memory_bytes: u64, open_files: u64) -> Self {
        let memory_bytes = memory_bytes.max(LEAST_MEMORY_BYTES);
        let store = Options::for_memory(memory_bytes);
        let hash_cache_bytes = limits.hash_cache_bytes.unwrap_or(store.hash_cache_bytes);
        let write_cache_bytes =
            limits.write_cache_bytes.unwrap_or((memory_bytes / 32).min(256 << 20));
        let block_bytes = limits.commit_budget_bytes.unwrap_or((memory_bytes / 8).min(2 << 30));
        let handshakes = (memory_bytes >> 24).clamp(16, 4096);
        let uploads_bytes = limits.message_budget_bytes.unwrap_or(memory_bytes / 16);
        let large_headroom_bytes = uploads_bytes.max(memory_bytes / 16);
        let small_headroom_bytes = memory_bytes / 64;
        let window_bytes = limits.window_budget_bytes.unwrap_or(memory_bytes / 8);
        let set_aside = [
            PROCESS_BYTES,
            // The allocator's slack, and the kernel's buffers for sockets.
            memory_bytes / 10,
            hash_cache_bytes,
            write_cache_bytes,
            2 * store.shortcut_bytes,
            handshakes * CONNECTION_BYTES,
            // Every server must apply the block that another has admitted.
            block_bytes,
            large_headroom_bytes,
            small_headroom_bytes,
        ];
        let unlocked_bytes = set_aside.into_iter().fold(memory_bytes, u64::saturating_sub);
        let reserve_bytes = memory_bytes / 8;
        // Locking only makes reads faster, so by default it gives way to every size that is set.
        let promised = [
            reserve_bytes,
            large_headroom_bytes,
            small_headroom_bytes,
            limits.forks_budget_bytes.unwrap_or(0),
        ];
        let spare_bytes = promised.into_iter().fold(unlocked_bytes, u64::saturating_sub);
        let is_large = memory_bytes >= LEAST_LOCKING_MEMORY_BYTES;
        let default_resident_bytes =
            if is_large { (memory_bytes / 8).min(spare_bytes / 2) } else { 0 };
        let resident_bytes = limits.resident_bytes.unwrap_or(default_resident_bytes);
        // The rest is for files and peers: without a descriptor, no block can be saved.
        let connections = limits.connections.unwrap_or(open_files / 2);
        let lobby_places = (LEAST_LOBBY_BYTES + handshakes * CONNECTION_BYTES) / LOBBY_PLACE_BYTES;
        let unlimited = |limit: Option<u64>| limit.unwrap_or(u64::MAX);
        Self {
            lasting_bytes: unlocked_bytes.saturating_sub(resident_bytes),
            reserve_bytes,
            large_headroom_bytes,
            small_headroom_bytes,
            uploads_bytes,
            share_percent: limits.client_share_percent.unwrap_or(75),
            count_limits: [connections, unlimited(limits.calls), unlimited(limits.forks)],
            handshakes,
            lobby_places: lobby_places.min(open_files / 8).clamp(16, MOST_LOBBY_PLACES),
            block_bytes,
            window_bytes,
            ordinary_window_bytes: window_bytes.max(memory_bytes / 4),
            hash_cache_bytes,
            write_cache_bytes,
            resident_bytes,
        }
    }

    /// A request that needs no more than this is small, and never waits behind a large one.
    pub fn small_claim_bytes(&self) -> u64 {
        self.small_headroom_bytes / 4
    }

    /// Blames the largest of `suspects` that is set aside, unless readers have some memory.
    pub fn check_fit(&self, suspects: &LimitValues) -> Result<(), BadSetting> {
        let largest = Self::SET_ASIDE.iter().max_by_key(|limit| suspects.get(limit));
        let key = largest.expect("the list is not empty").to_string();
        let why = "leaves no memory for readers; lower it or other sizes, or raise `memory_bytes`";
        BadSetting::unless(self.leaves_room_for_readers(), &key, why)
    }

    /// Whether readers have any memory, once the server and the committers have theirs.
    fn leaves_room_for_readers(&self) -> bool {
        let kept = [self.reserve_bytes, self.large_headroom_bytes, self.small_headroom_bytes];
        kept.into_iter().fold(self.lasting_bytes, u64::saturating_sub) > 0
    }
}

#[test]
fn the_defaults_leave_room_for_readers_on_any_machine() {
    for memory in [1, 256 << 20, 1 << 30, 3800 << 20, 32 << 30, 1 << 40] {
        assert!(Sizes::new(&Limits::default(), memory, u64::MAX).leaves_room_for_readers());
    }
}

#[test]
fn the_default_locked_memory_never_makes_other_sizes_invalid() {
    let sizes = |limits: &Limits| Sizes::new(limits, 32 << 30, u64::MAX);
    assert_eq!(sizes(&Limits::default()).resident_bytes, 4 << 30);
    let mut valid = 0;
    for hash_cache_bytes in (0..32 << 30).step_by(256 << 20) {
        let limits = Limits { hash_cache_bytes: Some(hash_cache_bytes), ..Limits::default() };
        let unlocked = sizes(&Limits { resident_bytes: Some(0), ..limits.clone() });
        assert_eq!(sizes(&limits).leaves_room_for_readers(), unlocked.leaves_room_for_readers());
        valid += usize::from(unlocked.leaves_room_for_readers());
    }
    assert!((40..100).contains(&valid), "{valid} sizes were valid");
    let for_forks = Limits { forks_budget_bytes: Some(20 << 30), ..Limits::default() };
    assert_eq!(sizes(&for_forks).resident_bytes, 0);
}
