//! Waiting for a server to learn a published block's writes, in place of uploading them.
//!
//! Validators start together. If the publication is late, all would miss before the first upload
//! has arrived, and each would send the whole block. So each asks again a random number of times,
//! and the few that give up first upload it for the rest.

use super::Pipeline;
use std::time::Duration;

const RETRY_PAUSE: Duration = Duration::from_millis(30);
const MAX_RETRIES: u32 = 6;

impl Pipeline {
    pub(super) fn expect_known_writes(&mut self) {
        self.by_digest = self.client.cluster.dialer.config.digests;
        // Of a hundred forks, about two give up within one pause, and eight within two.
        self.digest_retries = (rand::random::<f64>().cbrt() * f64::from(MAX_RETRIES + 1)) as u32;
    }

    /// The server lacks a write that the oldest unanswered request named by its digest.
    pub(super) async fn resend_unknown_write(&mut self) {
        if self.digest_retries == 0 {
            return self.resend_after(self.acked).await;
        }
        self.digest_retries -= 1;
        tokio::time::sleep(RETRY_PAUSE).await;
        for at in 0..self.unanswered.len() {
            self.send(at).await;
        }
        self.send_seal();
    }
}
