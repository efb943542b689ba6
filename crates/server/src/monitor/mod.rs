//! What a server shows over HTTP: its metrics, its readiness and a read-only status page.
//!
//! Loopback callers need no certificate, so nothing here may name a fork or a client.

mod history;
mod listener;
mod metrics;
mod peers;
mod report;

pub(crate) use listener::Listener;

use crate::node::Node;
use bytes::Bytes;
use history::History;
use http::{Method, Request, Response, StatusCode, header};
use http_body_util::Full;
use peers::Peers;
use std::{sync::Arc, time::Duration};

/// How long a server may take to prove that it is caught up.
const READY_TIMEOUT: Duration = Duration::from_millis(900);

const TEXT: &str = "text/plain; charset=utf-8";
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

struct Monitor {
    node: Arc<Node>,
    history: History,
    peers: Peers,
}

impl Monitor {
    fn start(node: Arc<Node>) -> Arc<Self> {
        let monitor = Arc::new(Self {
            history: History::default(),
            peers: Peers::default(),
            node: node.clone(),
        });
        let (sampler, watcher) = (monitor.clone(), monitor.clone());
        node.spawn(async move { sampler.history.sample_load(&sampler.node).await });
        node.spawn(async move { watcher.history.follow_chain(&watcher.node).await });
        monitor
    }

    async fn respond<B>(&self, request: Request<B>) -> Response<Full<Bytes>> {
        if ![Method::GET, Method::HEAD].contains(request.method()) {
            return response(StatusCode::METHOD_NOT_ALLOWED, TEXT, "this port is read-only\n");
        }
        let (content_type, body): (_, Bytes) = match request.uri().path() {
            "/" => ("text/html; charset=utf-8", include_str!("page/index.html").into()),
            "/page.css" => ("text/css", include_str!("page/page.css").into()),
            "/page.js" => ("text/javascript", include_str!("page/page.js").into()),
            "/drawings.js" => ("text/javascript", include_str!("page/drawings.js").into()),
            "/status.json" => ("application/json", self.report().await.into()),
            "/metrics" => (OPEN_METRICS, self.metrics().into()),
            "/live" => (TEXT, "alive\n".into()),
            "/ready" => match self.check_caught_up().await {
                Ok(()) => (TEXT, "ready\n".into()),
                Err(why) => return response(StatusCode::SERVICE_UNAVAILABLE, TEXT, why + "\n"),
            },
            _ => return response(StatusCode::NOT_FOUND, TEXT, "no such page\n"),
        };
        response(StatusCode::OK, content_type, body)
    }

    /// The phase tells only after a while that a server is cut off, so it must also get through
    /// the barrier that a fork of the tip does.
    async fn check_caught_up(&self) -> Result<(), String> {
        if !self.node.is_ready() {
            let status = self.node.status();
            return Err(if status.draining { "draining".into() } else { status.waiting_for });
        }
        match tokio::time::timeout(READY_TIMEOUT, self.node.replica.current()).await {
            Ok(store) => store.map(drop).map_err(|error| error.message),
            Err(_) => Err("cannot confirm the tip with a majority".into()),
        }
    }
}

fn response(
    status: StatusCode,
    content_type: &'static str,
    body: impl Into<Bytes>,
) -> Response<Full<Bytes>> {
    Response::builder()
        .status(status)
        .header(header::CONTENT_TYPE, content_type)
        .header(header::CACHE_CONTROL, "no-store")
        .header(header::X_CONTENT_TYPE_OPTIONS, "nosniff")
        .header(header::CONTENT_SECURITY_POLICY, "default-src 'self'; img-src data:")
        .body(Full::new(body.into()))
        .expect("constant headers are valid")
}
