//! The monitor of a server that only holds.

use super::{
    listener::{Page, Pages, TEXT},
    metrics::Scrape,
};
use crate::ServerConfig;
use forkwood_proto::{proto::ServerStatus, wire::off_thread_if_large};
use forkwood_replica::HolderServer;
use std::sync::Arc;

pub(crate) struct HolderMonitor {
    pub config: ServerConfig,
    pub holder: Arc<HolderServer>,
}

impl HolderMonitor {
    async fn status(&self) -> ServerStatus {
        let holder = self.holder.clone();
        off_thread_if_large(usize::MAX, move || holder.status()).await
    }
}

impl Pages for HolderMonitor {
    async fn page(&self, path: &str) -> Option<Page> {
        match path {
            "/" => Some((
                TEXT,
                "This server only holds. Each fork server has the status page.\n".into(),
            )),
            "/metrics" => Some(Scrape::of_any_server(&self.status().await, &self.config).page()),
            _ => None,
        }
    }

    async fn check_ready(&self) -> Result<(), String> {
        self.status().await.check_ready()
    }
}
