//! The TCP connection between the coordinator and another process.

use crate::message::{Assignment, News, Notice};
use anyhow::{Context, Result};
use bytes::Bytes;
use forkwood_chaos::history::Recorder;
use futures::{SinkExt, Stream, StreamExt};
use serde::{Serialize, de::DeserializeOwned};
use std::{sync::Arc, time::Instant};
use tokio::{net::TcpStream, sync::mpsc};
use tokio_util::codec::{Framed, LengthDelimitedCodec};

pub const MAX_MESSAGE_BYTES: usize = 64 << 20;
/// A host that takes no data for this long is lost. By default TCP waits a quarter of an hour.
#[cfg(target_os = "linux")]
const SILENCE_TIMEOUT_MS: u32 = 30_000;

/// Of so many readings of the coordinator's clock, the one that came back soonest counts.
const CLOCK_READINGS: usize = 16;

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
        clock: Arc<Recorder>,
        mut notices: mpsc::Receiver<Vec<Notice>>,
        news: mpsc::Sender<News>,
    ) -> Result<()> {
        self.0.codec_mut().set_max_frame_length(MAX_MESSAGE_BYTES);
        self.send(&Welcome::Ok(assignment)).await?;
        for _ in 0..CLOCK_READINGS {
            self.receive::<()>().await?;
            self.send(&clock.now_us()).await?;
        }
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

    /// What follows a worker's welcome. Gives a moment, and the coordinator's time then, to within
    /// half a round trip.
    pub async fn read_clock(&mut self) -> Result<(Instant, u64)> {
        let mut readings = Vec::new();
        for _ in 0..CLOCK_READINGS {
            let sent = Instant::now();
            self.send(&()).await?;
            let us: u64 = self.receive().await?;
            readings.push((sent.elapsed(), sent, us));
        }
        let (round_trip, sent, us) = readings.into_iter().min().expect("it has read the clock");
        Ok((sent + round_trip / 2, us))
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

#[tokio::test]
async fn a_process_takes_the_coordinators_time_however_far_off_its_own_is() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let dialed = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let [mut worker, coordinator] = [dialed, listener.accept().await.unwrap().0]
        .map(|socket| Connection::new(socket, MAX_MESSAGE_BYTES).unwrap());
    let in_1970 = Arc::new(Recorder::in_memory(0).unwrap().with_clock((Instant::now(), 1 << 40)));
    let assignment = Assignment { actors: Vec::new(), pause: <_>::default(), records: true };
    let ((_notify, notices), (news, _heard)) = (mpsc::channel(1), mpsc::channel(1));
    tokio::spawn(coordinator.relay(assignment, in_1970.clone(), notices, news));

    worker.receive::<Welcome>().await.unwrap().unwrap();
    let started = Instant::now();
    let own = Recorder::in_memory(1).unwrap().with_clock(worker.read_clock().await.unwrap());
    let difference = own.now_us().abs_diff(in_1970.now_us());
    assert!(u128::from(difference) <= started.elapsed().as_micros(), "{difference}");
}
