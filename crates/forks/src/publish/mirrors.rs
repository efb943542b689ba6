//! Publications for mirrors, to which nobody announces them, and which can reach any server.

use super::{Announcement, Offer, Publications, gone};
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

    /// A publication's steps, whether it was made here or elsewhere.
    pub async fn offer_steps(&self, id: u128) -> Result<Offer> {
        let steps = self.find(id)?.steps.clone().ok_or_else(gone)?;
        steps.wait().await.map(Offer::Whole)
    }
}
