//! What a server shows over HTTP: its metrics, its readiness and a read-only status page.
//!
//! Loopback callers need no certificate, so nothing here may name a fork or a client.

mod history;
mod holder;
mod listener;
mod metrics;
mod report;

pub(crate) use holder::HolderMonitor;
pub(crate) use listener::Listener;

use crate::state::node::Node;
use history::History;
use listener::{Page, Pages};
use std::sync::Arc;

/// A fork server's.
pub(crate) struct Monitor {
    node: Arc<Node>,
    history: History,
}

impl Monitor {
    pub fn start(node: Arc<Node>) -> Arc<Self> {
        let monitor = Arc::new(Self { history: History::default(), node: node.clone() });
        let (sampler, watcher) = (monitor.clone(), monitor.clone());
        node.spawn(async move { sampler.history.sample_load(&sampler.node).await });
        node.spawn(async move { watcher.history.follow_chain(&watcher.node).await });
        monitor
    }
}

impl Pages for Monitor {
    async fn page(&self, path: &str) -> Option<Page> {
        Some(match path {
            "/" => ("text/html; charset=utf-8", include_str!("page/index.html").into()),
            "/page.css" => ("text/css", include_str!("page/page.css").into()),
            "/page.js" => ("text/javascript", include_str!("page/page.js").into()),
            "/drawings.js" => ("text/javascript", include_str!("page/drawings.js").into()),
            "/status.json" => ("application/json", self.report().await.into()),
            "/metrics" => self.metrics().await,
            _ => return None,
        })
    }

    async fn check_ready(&self) -> Result<(), String> {
        if self.node.takes_forks() {
            self.node.check_tip().await;
        }
        self.node.status().check_ready()
    }
}
