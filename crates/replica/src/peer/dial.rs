//! Opening connections to one peer, bare or for gRPC.

use crate::config::TuneSocket;
use hyper_util::rt::TokioIo;
use std::{io, sync::Arc, time::Duration};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
    time::timeout,
};
use tokio_rustls::{TlsConnector, rustls};
use tonic::transport::{Channel, Endpoint};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// No keep-alive covers TLS, and a lane whose peer loses power in mid-handshake would wait for
/// ever.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

pub trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Socket for T {}

#[derive(Clone)]
pub(super) struct Dialer {
    /// `host:port`.
    pub address: String,
    pub tls: Option<Arc<rustls::ClientConfig>>,
    pub tune: TuneSocket,
}

impl Dialer {
    pub async fn connect(self) -> io::Result<Box<dyn Socket>> {
        let tcp = timeout(CONNECT_TIMEOUT, TcpStream::connect(&self.address)).await??;
        (self.tune)(&tcp)?;
        let Some(tls) = self.tls else { return Ok(Box::new(tcp)) };
        let host = self.address.rsplit_once(':').map_or("", |(host, _)| host);
        let name = host.trim_matches(['[', ']']).to_owned().try_into().map_err(io::Error::other)?;
        let handshake = TlsConnector::from(tls).connect(name, tcp);
        Ok(Box::new(timeout(HANDSHAKE_TIMEOUT, handshake).await??))
    }

    /// It connects when it is first used, and again after a break, on the current runtime.
    pub fn channel(self) -> Result<Channel, tonic::transport::Error> {
        let endpoint = Endpoint::from_shared(format!("http://{}", self.address))?
            .http2_keep_alive_interval(Duration::from_secs(5))
            .keep_alive_timeout(Duration::from_secs(20))
            .max_frame_size(256 << 10)
            .initial_stream_window_size(8 << 20)
            .initial_connection_window_size(64 << 20);
        let connect = move |_| {
            let connecting = self.clone().connect();
            async { connecting.await.map(TokioIo::new) }
        };
        Ok(endpoint.connect_with_connector_lazy(tower::service_fn(connect)))
    }
}
