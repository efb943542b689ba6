//! A socket that counts its bytes.

use std::{
    io::{self, IoSlice},
    os::fd::AsFd,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll},
};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
};

/// A connection with or without TLS.
pub trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Socket for T {}

/// The bytes that have passed through some sockets, TLS's own included.
#[derive(Debug, Default)]
pub struct Traffic {
    /// Bytes that the kernel has accepted for sending.
    pub bytes_sent: AtomicU64,
    /// Bytes that have been read from the kernel.
    pub bytes_received: AtomicU64,
}

/// A TCP connection that adds what it sends and receives to a [`Traffic`].
pub struct Counted {
    tcp: TcpStream,
    traffic: Arc<Traffic>,
    received_bytes: Arc<AtomicU64>,
}

impl Counted {
    /// Wraps a connection, and sets it up with [`tune`].
    pub fn new(tcp: TcpStream, traffic: Arc<Traffic>) -> io::Result<Self> {
        tune(&tcp)?;
        Ok(Self { tcp, traffic, received_bytes: Arc::default() })
    }

    /// The count of the bytes that have been read from this connection alone.
    pub fn received_bytes(&self) -> Arc<AtomicU64> {
        self.received_bytes.clone()
    }

    /// The connection itself. What passes through it directly is not counted.
    pub fn get_ref(&self) -> &TcpStream {
        &self.tcp
    }

    /// Has the current runtime, and no longer the one that made it, watch the socket.
    pub fn move_to_this_runtime(&mut self) -> io::Result<()> {
        self.tcp = TcpStream::from_std(self.tcp.as_fd().try_clone_to_owned()?.into())?;
        Ok(())
    }

    /// Keeps the kernel from taking much more than it can send. Writes then go on as the other end
    /// reads, however slowly, and a ping waits behind little.
    pub fn hold_little_unsent(&self) {
        #[cfg(target_os = "linux")]
        {
            use nix::{
                libc, setsockopt_impl,
                sys::socket::{setsockopt, sockopt::SetUsize},
            };
            const UNSENT_BYTES: usize = 48 << 10;
            #[derive(Clone)]
            struct Unsent;
            setsockopt_impl!(Unsent, libc::IPPROTO_TCP, libc::TCP_NOTSENT_LOWAT, usize, SetUsize);
            let _ = setsockopt(&self.tcp, Unsent, &UNSENT_BYTES);
        }
    }

    /// The most that one packet carries. 0 if the system does not say.
    pub fn segment_bytes(&self) -> usize {
        #[cfg(target_os = "linux")]
        if let Ok(bytes) =
            nix::sys::socket::getsockopt(&self.tcp, nix::sys::socket::sockopt::TcpMaxSeg)
        {
            return bytes as usize;
        }
        0
    }

    /// Whether TCP's timer has run out on some bytes, and none has been acknowledged since. False
    /// while the other end merely does not read, and if the system does not say.
    pub fn is_stalled(&self) -> bool {
        #[cfg(target_os = "linux")]
        {
            use nix::{
                getsockopt_impl, libc,
                sys::socket::{getsockopt, sockopt::GetStruct},
            };
            /// The first fields of `tcp_info`.
            #[derive(Clone, Copy)]
            struct Info;
            getsockopt_impl!(Info, libc::IPPROTO_TCP, libc::TCP_INFO, [u8; 3], GetStruct<[u8; 3]>);
            if let Ok([_state, _congestion, retransmits]) = getsockopt(&self.tcp, Info) {
                return retransmits > 0;
            }
        }
        false
    }

    /// Breaks the connection once bytes have waited this long for the other end's kernel.
    pub fn give_up_after(&self, _wait: std::time::Duration) {
        #[cfg(target_os = "linux")]
        {
            use nix::{
                libc, setsockopt_impl,
                sys::socket::{setsockopt, sockopt::SetUsize},
            };
            #[derive(Clone)]
            struct Timeout;
            setsockopt_impl!(Timeout, libc::IPPROTO_TCP, libc::TCP_USER_TIMEOUT, usize, SetUsize);
            let _ = setsockopt(&self.tcp, Timeout, &(_wait.as_millis() as usize));
        }
    }

    fn sent(&self, count: usize) -> usize {
        self.traffic.bytes_sent.fetch_add(count as u64, Relaxed);
        count
    }
}

/// Sets a connection up for requests and replies.
pub fn tune(tcp: &TcpStream) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    retransmit_promptly(tcp);
    // Both ends write whole messages and then wait, so there is nothing to gain by delay.
    tcp.set_nodelay(true)
}

/// With one small message in flight, only TCP's timer notices a lost packet, and by default it
/// waits 200 ms more than a round trip. Kernels before 6.15 refuse the option and keep that.
#[cfg(target_os = "linux")]
fn retransmit_promptly(tcp: &TcpStream) {
    use nix::{
        libc, setsockopt_impl,
        sys::socket::{setsockopt, sockopt::SetUsize},
    };
    const TCP_RTO_MIN_US: libc::c_int = 45;
    /// Two ticks of the slowest kernel clock, which is the least that every kernel takes.
    const RETRANSMIT_AFTER_US: usize = 20_000;
    #[derive(Clone)]
    struct RtoMin;
    setsockopt_impl!(RtoMin, libc::IPPROTO_TCP, TCP_RTO_MIN_US, usize, SetUsize);
    let _ = setsockopt(tcp, RtoMin, &RETRANSMIT_AFTER_US);
}

impl AsyncRead for Counted {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        Pin::new(&mut self.tcp).poll_read(cx, buffer).map_ok(|()| {
            let count = (buffer.filled().len() - before) as u64;
            self.traffic.bytes_received.fetch_add(count, Relaxed);
            self.received_bytes.fetch_add(count, Relaxed);
        })
    }
}

impl AsyncWrite for Counted {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.tcp).poll_write_vectored(cx, slices).map_ok(|count| self.sent(count))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_shutdown(cx)
    }
}

/// A server allows 6 s without a sign of life, and clients may be as slow as 12 kB/s.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_slow_link_drains_what_is_unsent_in_time() {
    use nix::{libc, sys::socket::setsockopt};
    use nix::{setsockopt_impl, sys::socket::sockopt::SetUsize};
    #[derive(Clone)]
    struct Segment;
    setsockopt_impl!(Segment, libc::IPPROTO_TCP, libc::TCP_MAXSEG, usize, SetUsize);

    let deaf = tokio::net::TcpSocket::new_v4().unwrap();
    deaf.set_recv_buffer_size(1).unwrap();
    setsockopt(&deaf, Segment, &1400).unwrap();
    deaf.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let deaf = deaf.listen(1).unwrap();
    let sender = tokio::net::TcpSocket::new_v4().unwrap();
    sender.set_send_buffer_size(1 << 20).unwrap();
    let tcp = sender.connect(deaf.local_addr().unwrap()).await.unwrap();
    let socket = Counted::new(tcp, Arc::default()).unwrap();
    socket.hold_little_unsent();
    socket.tcp.writable().await.unwrap();
    let taken: usize = std::iter::from_fn(|| socket.tcp.try_write(&[0; 1400]).ok()).sum();
    assert!((1..6 * 12_000).contains(&taken), "{taken}");
}
