//! The right to do work that several forks need. Whoever waits for it lends the holder its
//! priority.

use crate::work::Work;
use parking_lot::Mutex;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::watch;

/// Lets one request do a piece of work while others wait for it. Unlike a lock it has no queue.
/// Most who wait find their work done, and in a queue each of them would have to be scheduled
/// before the next could even look.
pub struct SingleFlight<Key>(Mutex<Option<InFlight<Key>>>);

/// Work that another request is doing.
#[derive(Clone)]
pub struct InFlight<Key> {
    /// What the holder set out to do.
    pub key: Key,
    holder: Option<Arc<Work>>,
    ended: watch::Receiver<()>,
}

pub struct Held<'a, Key> {
    turn: &'a SingleFlight<Key>,
    _ends_when_dropped: watch::Sender<()>,
}

impl<Key> Default for SingleFlight<Key> {
    fn default() -> Self {
        Self(Mutex::new(None))
    }
}

impl<Key: Clone> SingleFlight<Key> {
    pub fn take(&self, key: Key) -> Result<Held<'_, Key>, InFlight<Key>> {
        let mut taken = self.0.lock();
        if let Some(taken) = &*taken {
            return Err(taken.clone());
        }
        let (ends, ended) = watch::channel(());
        *taken = Some(InFlight { key, holder: Work::current(), ended });
        Ok(Held { turn: self, _ends_when_dropped: ends })
    }
}

impl<Key> InFlight<Key> {
    /// Waits for the turn to end, and returns false if it has not after `timeout`.
    pub async fn ends_within(self, timeout: Duration) -> bool {
        super::timeout(timeout, self.wait()).await.is_some()
    }

    /// Waits for the turn to end, however long it takes.
    pub async fn wait(mut self) {
        let _inheritance = self.holder.map(PriorityInheritance::to);
        let _fails_at_the_end = self.ended.changed().await;
    }
}

impl<Key> Drop for Held<'_, Key> {
    fn drop(&mut self) {
        self.turn.0.lock().take();
    }
}

/// Lends the priority of one waiter to the work that it waits for.
pub(crate) struct PriorityInheritance(Arc<Work>);

impl PriorityInheritance {
    pub fn to(work: Arc<Work>) -> Self {
        crate::work::bulk::add_follower(work.request());
        Self(work.request().clone())
    }
}

impl Drop for PriorityInheritance {
    fn drop(&mut self) {
        self.0.followers.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Share;
    use futures::poll;

    #[tokio::test]
    async fn the_holder_weighs_as_much_as_all_who_wait() {
        let holder = async {
            let (turn, work) = (SingleFlight::default(), Work::current().unwrap());
            let held = turn.take(1).ok().unwrap();
            let [mut first, mut second] =
                [2, 3].map(|key| Box::pin(turn.take(key).err().unwrap().wait()));
            assert!(poll!(&mut first).is_pending() && poll!(&mut second).is_pending());
            assert_eq!(work.weight(), 3);
            drop(second);
            assert_eq!(work.weight(), 2);
            drop(held);
            assert!(poll!(&mut first).is_ready() && turn.take(0).is_ok());
            assert_eq!(work.weight(), 1);
        };
        Share::default().run(Box::pin(holder)).await;
    }
}
