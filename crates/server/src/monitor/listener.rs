//! Accepting HTTP connections. Anybody may probe the server, and the rest takes loopback or mutual TLS.

use crate::{
    ServerConfig,
    settings::credentials::Access,
    state::tasks::Tasks,
    transport::{
        gate::Gate,
        lobby::Lobby,
        sockets::{accept, bind},
    },
};
use bytes::Bytes;
use forkwood_proto::wire::Socket;
use forkwood_trees::Result;
use http::{
    Method, Request, Response, StatusCode,
    header::{self, HOST},
    uri::Authority,
};
use http_body_util::Full;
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
    runtime::Handle,
    time::timeout,
};

const DEFAULT_ADDRESS: &str = "127.0.0.1:0";
const CONNECTIONS: usize = 256;
/// A connection carries one request, and gets this long for all of it.
const TIMEOUT: Duration = Duration::from_secs(10);
const REQUEST_BYTES: usize = 16 << 10;
const TLS_FIRST_BYTE: u8 = 0x16;
pub(super) const TEXT: &str = "text/plain; charset=utf-8";

/// A content type, and the content.
pub(crate) type Page = (&'static str, Bytes);

/// What one kind of server shows.
pub(crate) trait Pages: Send + Sync + 'static {
    const NO_PAGE: (StatusCode, &str) = (StatusCode::NOT_FOUND, "no such page\n");

    fn page(&self, path: &str) -> impl Future<Output = Option<Page>> + Send;

    fn check_ready(&self) -> impl Future<Output = Result<(), String>> + Send;
}

/// A server that is opening its data. That can take minutes, in which it must not be taken for dead.
struct Starting;

impl Pages for Starting {
    const NO_PAGE: (StatusCode, &str) = (StatusCode::SERVICE_UNAVAILABLE, "it is starting\n");

    async fn page(&self, _: &str) -> Option<Page> {
        None
    }

    async fn check_ready(&self) -> Result<(), String> {
        Err("it is opening its data".into())
    }
}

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

    pub async fn run(self, pages: Arc<impl Pages>, tasks: Tasks) {
        self.serve(pages, &tasks).await;
    }

    pub async fn run_while_starting(&self, tasks: &Tasks) -> Infallible {
        self.serve(Arc::new(Starting), tasks).await
    }

    async fn serve(&self, pages: Arc<impl Pages>, tasks: &Tasks) -> Infallible {
        let lobby = Lobby::new(CONNECTIONS, CONNECTIONS);
        loop {
            let (tcp, from) = accept(&self.tcp).await;
            let guest = lobby.enter(from.ip()).await;
            let serving = serve_connection(pages.clone(), self.tls.clone(), tcp, from.ip());
            tasks.spawn_on(&Handle::current(), async move {
                let served = tokio::select! {
                    biased;
                    served = timeout(TIMEOUT, serving) => served,
                    () = guest.until_turned_out() => return,
                };
                if let Ok(Err(error)) = served {
                    tracing::debug!(%from, "monitor connection ended: {error}");
                }
            });
        }
    }
}

async fn serve_connection(
    pages: Arc<impl Pages>,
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
    let service = service_fn(async |request: Request<_>| {
        let is_trusted = is_certified || is_local(from, &request);
        Ok::<_, Infallible>(respond(&*pages, request.into_parts().0, is_trusted).await)
    });
    let mut http = http1::Builder::new();
    http.keep_alive(false).max_buf_size(REQUEST_BYTES);
    Ok(http.serve_connection(TokioIo::new(socket), service).await?)
}

async fn respond<P: Pages>(
    pages: &P,
    request: http::request::Parts,
    is_trusted: bool,
) -> Response<Full<Bytes>> {
    if ![Method::GET, Method::HEAD].contains(&request.method) {
        return response(StatusCode::METHOD_NOT_ALLOWED, TEXT, "this port is read-only\n");
    }
    match request.uri.path() {
        "/live" => response(StatusCode::OK, TEXT, "alive\n"),
        "/ready" => match pages.check_ready().await {
            Ok(()) => response(StatusCode::OK, TEXT, "ready\n"),
            Err(why) if is_trusted => response(StatusCode::SERVICE_UNAVAILABLE, TEXT, why + "\n"),
            Err(_) => response(StatusCode::SERVICE_UNAVAILABLE, TEXT, "not ready\n"),
        },
        _ if !is_trusted => {
            let why = "use loopback, or HTTPS with a client certificate\n";
            response(StatusCode::FORBIDDEN, TEXT, why)
        }
        path => match pages.page(path).await {
            Some((content_type, body)) => response(StatusCode::OK, content_type, body),
            None => response(P::NO_PAGE.0, TEXT, P::NO_PAGE.1),
        },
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

    #[tokio::test]
    async fn a_server_that_is_starting_is_alive_and_tells_a_stranger_no_more() {
        let answer = async |path, is_trusted| {
            let request = Request::get(path).body(()).unwrap().into_parts().0;
            let (head, body) = respond(&Starting, request, is_trusted).await.into_parts();
            (head.status.as_u16(), http_body_util::BodyExt::collect(body).await.unwrap().to_bytes())
        };
        assert_eq!(answer("/live", false).await, (200, "alive\n".into()));
        assert_eq!(answer("/ready", false).await, (503, "not ready\n".into()));
        assert_eq!(answer("/ready", true).await, (503, "it is opening its data\n".into()));
        assert_eq!(
            (answer("/metrics", false).await.0, answer("/metrics", true).await.0),
            (403, 503)
        );
    }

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
