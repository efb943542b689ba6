//! One question and its answer on a TLS connection, each as its length and then postcard.

use forkwood_store::load::ExtentRoots;
use forkwood_trees::{Genesis, ServerId};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use socket2::{SockRef, TcpKeepalive};
use std::{io, time::Duration};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;

/// An answer may take many minutes, so the kernel must find out that the other machine has gone.
const KEEP_ALIVE: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
pub(super) struct Question {
    pub cluster: String,
    pub from: ServerId,
    pub genesis: Genesis,
    /// A holder sends these, and is given the trees' summits. Any other server gets all the roots.
    pub own: Option<ExtentRoots>,
}

/// The encoding of what was asked for, or why it is refused.
pub(super) type Answer<'a> = Result<&'a [u8], String>;

pub(super) fn keep_alive(socket: &TcpStream) -> io::Result<()> {
    let probes = TcpKeepalive::new().with_time(KEEP_ALIVE).with_interval(KEEP_ALIVE);
    SockRef::from(socket).set_tcp_keepalive(&probes)
}

pub(super) fn encode(message: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(message).expect("it is plain data")
}

pub(super) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    postcard::from_bytes(bytes).map_err(io::Error::other)
}

pub(super) async fn send(to: &mut (impl AsyncWrite + Unpin), bytes: &[u8]) -> io::Result<()> {
    to.write_u64(bytes.len() as u64).await?;
    to.write_all(bytes).await?;
    to.flush().await
}

pub(super) async fn receive(from: &mut (impl AsyncRead + Unpin)) -> io::Result<Vec<u8>> {
    let (length, mut bytes) = (from.read_u64().await?, Vec::new());
    let is_whole = from.take(length).read_to_end(&mut bytes).await? as u64 == length;
    is_whole.then_some(bytes).ok_or_else(|| io::ErrorKind::UnexpectedEof.into())
}
