//! How a server's memory is divided, so that every budget can be full at once.

use crate::Limits;
use forkwood_client::wire::STREAM_WINDOW_BYTES;
use forkwood_store::Options;

/// The buffers of TLS and HTTP/2 when all are full. A handshake takes less.
const CONNECTION_BYTES: u64 = 128 << 10;
/// A call's task, its small request and its response.
const CALL_BYTES: u64 = 32 << 10;
/// What a fork may hold of requests and responses without asking anyone.
pub(crate) const FORK_MESSAGES_BYTES: u64 = 64 << 10;
/// That, its task, and the piece of its stream that is being read.
const FORK_BYTES: u64 = FORK_MESSAGES_BYTES + (48 << 10);

/// [`Limits`] with the defaults filled in.
pub(crate) struct Sizes {
    pub connections: u64,
    pub handshakes: u64,
    pub calls: u64,
    pub forks: u64,
    /// For requests that wait their turn. Every fork can fill its window.
    pub queues_bytes: u64,
    pub small_messages_bytes: u64,
    /// For large requests, and as much again for large responses.
    pub large_messages_bytes: u64,
    pub largest_message_bytes: u64,
    pub forks_budget_bytes: u64,
    pub commits_bytes: u64,
    pub window_bytes: u64,
    pub hash_cache_bytes: u64,
    pub write_cache_bytes: u64,
    pub share_percent: u64,
}

impl Sizes {
    pub fn new(limits: &Limits, memory_bytes: u64, open_files: u64) -> Self {
        let one_for = |mib: u64| ((memory_bytes >> 20) / mib).clamp(16, 1 << 16);
        // The rest is for files and peers: without a descriptor, no block can be saved.
        let connections = limits.connections.unwrap_or(one_for(1).min(open_files / 2));
        let forks = limits.forks.unwrap_or(one_for(2));
        let large_messages_bytes = limits.message_budget_bytes.unwrap_or(memory_bytes / 16);
        let hash_cache_bytes = Options::for_memory(memory_bytes).hash_cache_bytes;
        let write_cache_bytes = (memory_bytes / 32).min(256 << 20);
        Self {
            connections,
            handshakes: (connections / 16).clamp(16, 1 << 16),
            calls: limits.calls.unwrap_or(one_for(1)),
            forks,
            queues_bytes: forks.max(16).saturating_mul(STREAM_WINDOW_BYTES.into()),
            small_messages_bytes: memory_bytes / 64,
            large_messages_bytes,
            largest_message_bytes: large_messages_bytes.max(memory_bytes / 16),
            forks_budget_bytes: limits.forks_budget_bytes.unwrap_or(memory_bytes / 3),
            commits_bytes: limits.commit_budget_bytes.unwrap_or((memory_bytes / 4).min(2 << 30)),
            window_bytes: limits.window_budget_bytes.unwrap_or(memory_bytes / 8),
            hash_cache_bytes: limits.hash_cache_bytes.unwrap_or(hash_cache_bytes),
            write_cache_bytes: limits.write_cache_bytes.unwrap_or(write_cache_bytes),
            share_percent: limits.client_share_percent.unwrap_or(75),
        }
    }

    /// What clients can make the server hold, with every budget full.
    pub fn sum_bytes(&self) -> u64 {
        let parts = [
            (self.connections, CONNECTION_BYTES),
            (self.handshakes, CONNECTION_BYTES),
            (self.calls, CALL_BYTES),
            (self.forks, FORK_BYTES),
            (1, self.queues_bytes),
            (1, self.small_messages_bytes),
            (2, self.largest_message_bytes),
            (1, self.forks_budget_bytes),
            (1, self.hash_cache_bytes),
            (1, self.write_cache_bytes),
        ];
        parts.iter().fold(0, |sum, (count, each)| sum.saturating_add(count.saturating_mul(*each)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_defaults_leave_a_twelfth_of_any_machine_to_the_replica() {
        for memory in [256 << 20, 1 << 30, 3800 << 20, 4 << 30, 32 << 30, 1 << 40] {
            let sum = Sizes::new(&Limits::default(), memory, u64::MAX).sum_bytes();
            assert!(sum <= memory - memory / 12, "{sum} of {memory}");
        }
    }

    #[test]
    fn four_thousand_validators_of_one_identity_fit_on_six_cores_of_4_gib() {
        for servers in [3, 6] {
            // The kernel keeps a little.
            let sizes = Sizes::new(&Limits::default(), (3900 << 20) * 6 / servers, 1 << 16);
            let room = |each: u64| servers * each * sizes.share_percent / 100;
            assert!(room(sizes.forks) >= 2 * 4000, "this slot's forks, and the last one's");
            assert!(room(sizes.calls) >= 2 * 4000, "a subscription, and a fork that is opening");
            assert!(room(sizes.connections) >= servers.min(4) * 4000, "placement asks four");
        }
    }
}
