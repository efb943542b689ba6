//! The TCP connection between the coordinator and another process.

use crate::message::{Assignment, News, Notice};
use anyhow::{Context, Result};
use bytes::Bytes;
use futures::{SinkExt, Stream, StreamExt};
use serde::{Serialize, de::DeserializeOwned};
use tokio::{net::TcpStream, sync::mpsc};
use tokio_util::codec::{Framed, LengthDelimitedCodec};

pub const MAX_MESSAGE_BYTES: usize = 64 << 20;
/// A host that takes no data for this long is lost. By default TCP waits a quarter of an hour.
#[cfg(target_os = "linux")]
const SILENCE_TIMEOUT_MS: u32 = 30_000;

pub struct Connection(Framed<TcpStream, LengthDelimitedCodec>);

/// The coordinator's first word: what to play, or what is wrong with the process.
pub type Welcome = Result<Assignment, String>;

impl Connection {
    pub fn new(socket: TcpStream, max_bytes: usize) -> Result<Self> {
        socket.set_nodelay(true)?;
        #[cfg(target_os = "linux")]
        rustix::net::sockopt::set_tcp_user_timeout(&socket, SILENCE_TIMEOUT_MS)?;
        Ok(Self(LengthDelimitedCodec::builder().max_frame_length(max_bytes).new_framed(socket)))
    }

    pub async fn send(&mut self, message: &impl Serialize) -> Result<()> {
        Ok(self.0.send(Bytes::from(postcard::to_stdvec(message)?)).await?)
    }

    pub async fn receive<T: DeserializeOwned>(&mut self) -> Result<T> {
        Ok(postcard::from_bytes(&self.0.next().await.context("the connection closed")??)?)
    }

    /// The coordinator's end: passes notices out and news in, until the process is done.
    pub async fn relay(
        mut self,
        assignment: Assignment,
        mut notices: mpsc::Receiver<Vec<Notice>>,
        news: mpsc::Sender<News>,
    ) -> Result<()> {
        self.0.codec_mut().set_max_frame_length(MAX_MESSAGE_BYTES);
        self.send(&Welcome::Ok(assignment)).await?;
        loop {
            tokio::select! {
                batch = notices.recv() => self.send(&batch.context("it fell too far behind")?).await?,
                received = self.receive() => {
                    let received = received?;
                    let done = matches!(received, News::Done(_));
                    news.send(received).await?;
                    if done {
                        return Ok(());
                    }
                }
            }
        }
    }

    /// A worker's end: the notices, and a future that sends the news until there is no more.
    pub fn split(
        self,
        mut news: mpsc::Receiver<News>,
    ) -> (impl Stream<Item = Result<Vec<Notice>>>, impl Future<Output = Result<()>>) {
        let (mut sink, frames) = self.0.split();
        let sending = async move {
            while let Some(next) = news.recv().await {
                sink.feed(Bytes::from(postcard::to_stdvec(&next)?)).await?;
                if matches!(next, News::Done(_)) {
                    break;
                } else if news.is_empty() {
                    sink.flush().await?;
                }
            }
            Ok(sink.close().await?)
        };
        (frames.map(|frame| Ok(postcard::from_bytes(&frame?)?)), sending)
    }
}
