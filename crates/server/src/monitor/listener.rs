//! Accepting HTTP connections: plain ones from loopback, and mutual TLS from anywhere.

use super::{Monitor, TEXT, response};
use crate::{
    ServerConfig,
    credentials::Access,
    gate::Gate,
    node::Node,
    sockets::{accept, bind},
};
use forkwood_proto::wire::Socket;
use forkwood_trees::Result;
use http::{Request, StatusCode, header::HOST, uri::Authority};
use hyper::{server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use std::{
    convert::Infallible,
    error::Error,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::Semaphore,
    time::timeout,
};

const DEFAULT_ADDRESS: &str = "127.0.0.1:0";
const CONNECTIONS: usize = 256;
/// A connection carries one request, and gets this long for all of it.
const TIMEOUT: Duration = Duration::from_secs(10);
const REQUEST_BYTES: usize = 16 << 10;
const TLS_FIRST_BYTE: u8 = 0x16;

pub(crate) struct Listener {
    tcp: TcpListener,
    tls: Option<Arc<Gate>>,
    pub address: SocketAddr,
}

impl Listener {
    pub async fn bind(config: &ServerConfig, tls: Option<Arc<Gate>>) -> Result<Self> {
        let tcp = bind(config.monitor.as_deref().unwrap_or(DEFAULT_ADDRESS), config).await?;
        Ok(Self { address: tcp.local_addr()?, tcp, tls })
    }

    pub async fn run(self, node: Arc<Node>) {
        let monitor = Monitor::start(node.clone());
        let places = Arc::new(Semaphore::new(CONNECTIONS));
        loop {
            let place = places.clone().acquire_owned().await.expect("it is never closed");
            let (tcp, from) = accept(&self.tcp).await;
            let serving = serve_connection(monitor.clone(), self.tls.clone(), tcp, from.ip());
            node.spawn_on(&node.control, async move {
                if let Ok(Err(error)) = timeout(TIMEOUT, serving).await {
                    tracing::debug!(%from, "monitor connection ended: {error}");
                }
                drop(place);
            });
        }
    }
}

async fn serve_connection(
    monitor: Arc<Monitor>,
    tls: Option<Arc<Gate>>,
    tcp: TcpStream,
    from: IpAddr,
) -> Result<(), Box<dyn Error + Send + Sync>> {
    let mut first = [0];
    tcp.peek(&mut first).await?;
    let (socket, is_certified): (Box<dyn Socket>, _) = match tls {
        Some(tls) if first == [TLS_FIRST_BYTE] => {
            let (identity, _, socket) = tls.admit(tcp).await?;
            identity.require(Access::Reader)?;
            (Box::new(socket), true)
        }
        _ => (Box::new(tcp), false),
    };
    let service = service_fn(async |request| {
        Ok::<_, Infallible>(if is_certified || is_local(from, &request) {
            monitor.respond(request).await
        } else {
            let why = "use loopback, or HTTPS with a client certificate\n";
            response(StatusCode::FORBIDDEN, TEXT, why)
        })
    });
    let mut http = http1::Builder::new();
    http.keep_alive(false).max_buf_size(REQUEST_BYTES);
    Ok(http.serve_connection(TokioIo::new(socket), service).await?)
}

/// The host's name counts too: a web site may point its own name at loopback, and then have a
/// browser on this machine read the page for it.
fn is_local<B>(from: IpAddr, request: &Request<B>) -> bool {
    let host = request.headers().get(HOST).and_then(|h| Authority::try_from(h.as_bytes()).ok());
    let is_no_site = |host: Authority| {
        host.host() == "localhost" || host.host().trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
    };
    from.to_canonical().is_loopback() && host.is_some_and(is_no_site)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_loopback_callers_that_name_no_site_are_local() {
        let check = |from: &str, host: &str| {
            is_local(from.parse().unwrap(), &Request::get("/").header(HOST, host).body(()).unwrap())
        };
        assert!(check("127.0.0.1", "localhost:7480"));
        assert!(check("::1", "[::1]:7480"));
        assert!(check("::ffff:127.0.0.1", "127.0.0.1"));
        assert!(!check("192.0.2.1", "localhost:7480"));
        assert!(!check("127.0.0.1", "localhost.example:7480"));
    }
}
