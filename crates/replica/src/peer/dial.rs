//! Opening connections to one peer, bare or for gRPC.

use super::full_packets::PacketSize;
use crate::schema::config::{AdmitPeer, Expulsion};
use forkwood_proto::wire::{Counted, Names, Traffic, connect_to_any};
use forkwood_trees::ServerId;
use hyper_util::rt::TokioIo;
use std::{
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};
use tokio::{
    io::{AsyncRead, AsyncWrite, BufReader, ReadBuf},
    time::timeout,
};
use tokio_rustls::{TlsConnector, rustls};
use tonic::transport::{Channel, Endpoint};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// No keep-alive covers TLS, and a lane whose peer loses power in mid-handshake would wait for
/// ever.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// TLS reads 4 KiB at a time, which would each be a system call.
const READ_BYTES: usize = 32 << 10;

/// A call whose request has arrived has no bytes out by which TCP could find the connection dead.
const PING_AFTER: Duration = Duration::from_millis(500);

pub trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Socket for T {}

#[derive(Clone)]
pub(super) struct Dialer {
    pub peer: ServerId,
    /// `host:port`.
    pub address: String,
    pub names: Arc<Names>,
    pub tls: Option<Arc<rustls::ClientConfig>>,
    pub admit: Option<AdmitPeer>,
    pub traffic: Arc<Traffic>,
    /// See [`Counted::give_up_after`].
    pub delivery_timeout: Duration,
    pub packet_size: Arc<PacketSize>,
}

impl Dialer {
    pub async fn connect(self) -> io::Result<Box<dyn Socket>> {
        let addresses = self.names.look_up(&self.address).await?;
        let tcp = timeout(CONNECT_TIMEOUT, connect_to_any(addresses)).await??;
        let tcp = Counted::new(tcp, self.traffic)?;
        tcp.give_up_after(self.delivery_timeout);
        self.packet_size.note(tcp.segment_bytes());
        let Some(tls) = self.tls else { return Ok(Box::new(tcp)) };
        let host = self.address.rsplit_once(':').map_or("", |(host, _)| host);
        let name = host.trim_matches(['[', ']']).to_owned().try_into().map_err(io::Error::other)?;
        let handshake =
            TlsConnector::from(tls).connect(name, BufReader::with_capacity(READ_BYTES, tcp));
        let socket = timeout(HANDSHAKE_TIMEOUT, handshake).await??;
        let Some(admit) = self.admit else { return Ok(Box::new(socket)) };
        let expulsion =
            admit(self.peer, socket.get_ref().1.peer_certificates().unwrap_or_default())?;
        let expulsion: Expulsion = Box::pin(forkwood_sched::when_woken(expulsion));
        Ok(Box::new(Admitted { socket, expulsion: Ok(expulsion) }))
    }

    /// Hangs up once the peer has shown its certificate.
    pub async fn certificate(self) -> Option<Vec<u8>> {
        let (show, shown) = std::sync::mpsc::channel();
        let admit: AdmitPeer = Arc::new(move |_, chain| {
            show.send(chain.first().map(|own| own.to_vec())).map_err(io::Error::other)?;
            Err(io::ErrorKind::ConnectionAborted.into())
        });
        drop(Self { admit: Some(admit), ..self }.connect().await);
        shown.try_recv().ok()?
    }

    /// It connects when it is first used, and again after a break, on the current runtime.
    pub fn channel(self) -> Result<Channel, tonic::transport::Error> {
        let endpoint = Endpoint::from_shared(format!("http://{}", self.address))?
            .http2_keep_alive_interval(PING_AFTER)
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

/// A connection whose reads fail once its peer is expelled. Each user always has a read waiting,
/// and drops the connection when that fails.
struct Admitted<S> {
    socket: S,
    expulsion: Result<Expulsion, &'static str>,
}

impl<S: Socket> AsyncRead for Admitted<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if let Ok(Poll::Ready(why)) = self.expulsion.as_mut().map(|it| it.as_mut().poll(cx)) {
            self.expulsion = Err(why);
        }
        self.expulsion.as_ref().map_err(|&why| io::Error::other(why))?;
        Pin::new(&mut self.socket).poll_read(cx, into)
    }
}

impl<S: Socket> AsyncWrite for Admitted<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
