//! Keeping the socket's thread awake while a VM is at work.
//!
//! A VM asks about 50 times a transaction, each time just after the last reply. To wake a sleeping
//! core takes longer than most of the answers do (journal/aztec-socket.md).

use futures::FutureExt;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::Notify;

/// Covers a VM's turn between two requests, and a round trip to a server on the same machine.
const POLL_TIMEOUT: Duration = Duration::from_millis(1);
/// With fewer, the polling thread would take the core of the node or its VM.
const MIN_CORES: usize = 4;

#[derive(Clone, Default)]
pub struct BusyPoll(Arc<Notify>);

impl BusyPoll {
    pub fn start() -> Self {
        let busy_poll = Self::default();
        if std::thread::available_parallelism().is_ok_and(|cores| cores.get() >= MIN_CORES) {
            tokio::spawn(busy_poll.clone().run());
        }
        busy_poll
    }

    /// Another message is likely to come soon.
    pub fn extend(&self) {
        self.0.notify_one();
    }

    async fn run(self) {
        loop {
            self.0.notified().await;
            let mut extended = Instant::now();
            while extended.elapsed() < POLL_TIMEOUT {
                // The first has the runtime check its sockets, and the second leaves the core to
                // any other thread that wants it.
                tokio::task::yield_now().await;
                std::thread::yield_now();
                if self.0.notified().now_or_never().is_some() {
                    extended = Instant::now();
                }
            }
        }
    }
}
