//! Publications for mirrors, to which nobody announces them, and which can reach any server.

use super::supply::Supply;
use super::{Announcement, Content, Offer, Publications, gone};
use forkwood_trees::Result;

impl Publications {
    /// Waits for publications that are not `known`, and whose steps can be had here.
    pub async fn news(&self, known: &[u128]) -> Vec<Announcement> {
        loop {
            let admitted = self.admitted.notified();
            let news = Vec::from_iter(
                (self.live.lock().iter())
                    .filter(|it| it.steps.is_some() && !known.contains(&it.announcement.id))
                    .map(|it| it.announcement.clone()),
            );
            if !news.is_empty() {
                return news;
            }
            admitted.await;
        }
    }

    /// A publication's steps or its new ones, whether it was made here or elsewhere.
    pub async fn offer_steps(&self, id: u128, content: Content) -> Result<Offer> {
        let steps = match content {
            Content::NewSteps => self.find(id)?.new_steps.get().cloned(),
            _ => self.find(id)?.steps.clone(),
        };
        Supply::of_bytes(steps.ok_or_else(gone)?.wait().await?, 0).offer(id, content).await
    }
}
