//! Numbered questions and answers on a bare connection: for calls that are small and many.

use super::dial::{Dialer, Socket};
use super::proto::{Answer, Envelope, Question};
use crate::codec;
use bytes::Bytes;
use futures::{Sink, Stream, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use prost::Message;
use std::{collections::HashMap, io, pin::pin, sync::Arc, task::Poll, time::Duration};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    runtime::Handle,
    sync::{mpsc, oneshot},
    time::{Instant, MissedTickBehavior, interval_at, timeout},
};
use tokio_util::{codec::LengthDelimitedCodec, sync::CancellationToken};

/// The first byte of such a connection, with which HTTP/2 never starts.
pub const CONVERSATION_MARK: u8 = 0xfc;
const QUESTIONS_AT_ONCE: usize = 64;
const MAX_FRAME_BYTES: usize = 64 << 20;
/// The asker hangs up after this long without an answer, and so notices a dead peer too.
const SILENCE: Duration = Duration::from_secs(20);
/// An idle asker sends an empty question this often, which is refused. It would otherwise hang up on
/// a peer that is well, failing what it had just asked and making the next wait for a handshake.
const KEEP_ALIVE: Duration = Duration::from_secs(5);

/// The connection ends when it breaks, or when the last clone is dropped.
#[derive(Clone)]
pub(super) struct RpcConnection {
    questions: mpsc::Sender<Question>,
    waiting: Arc<Mutex<Waiting>>,
}

#[derive(Default)]
struct Waiting {
    askers: HashMap<u64, oneshot::Sender<Answer>>,
    last_number: u64,
    has_ended: bool,
}

/// Forgets a question that is given up.
struct Asked<'a>(&'a Mutex<Waiting>, u64);

impl Drop for Asked<'_> {
    fn drop(&mut self) {
        self.0.lock().askers.remove(&self.1);
    }
}

impl RpcConnection {
    pub fn start(dialer: Dialer, cut: CancellationToken, runtime: &Handle) -> Self {
        let (questions, queue) = mpsc::channel(QUESTIONS_AT_ONCE);
        let waiting = Arc::<Mutex<Waiting>>::default();
        let conversation = Self { questions, waiting: waiting.clone() };
        runtime.spawn(async move {
            if let Some(Err(why)) = cut.run_until_cancelled(talk(dialer, queue, &waiting)).await {
                tracing::debug!("a conversation with a peer broke: {why}");
            }
            *waiting.lock() = Waiting { has_ended: true, ..Waiting::default() };
        });
        conversation
    }

    pub fn is_open(&self) -> bool {
        !self.waiting.lock().has_ended
    }

    /// `None` if the connection has broken.
    pub async fn ask(self, envelope: Envelope) -> Option<Answer> {
        let (asker, mut answer) = oneshot::channel();
        let asked = {
            let mut waiting = Some(self.waiting.lock()).filter(|waiting| !waiting.has_ended)?;
            waiting.last_number += 1;
            let number = waiting.last_number;
            waiting.askers.insert(number, asker);
            Asked(&self.waiting, number)
        };
        tokio::select! {
            biased;
            sent = self.questions.send(Question { number: asked.1, envelope: Some(envelope) }) => {
                sent.ok()?;
            }
            _ended = &mut answer => return None,
        }
        answer.await.ok()
    }
}

async fn talk(
    dialer: Dialer,
    mut queue: mpsc::Receiver<Question>,
    waiting: &Mutex<Waiting>,
) -> io::Result<()> {
    let mut socket = dialer.connect().await?;
    socket.write_u8(CONVERSATION_MARK).await?;
    let (sink, answers) = frames::<Answer>(socket, SILENCE);
    let mut ticks = interval_at(Instant::now() + KEEP_ALIVE, KEEP_ALIVE);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let questions = stream::poll_fn(|cx| {
        while ticks.poll_tick(cx).is_ready() {
            if waiting.lock().askers.is_empty() {
                return Poll::Ready(Some(Question::default()));
            }
        }
        queue.poll_recv(cx)
    });
    let hand_out = async |answer: Answer| {
        if let Some(asker) = waiting.lock().askers.remove(&answer.number) {
            let _ = asker.send(answer);
        }
        Ok(())
    };
    tokio::select! {
        biased;
        ended = questions.map(|question| Ok(question.encode_to_vec().into())).forward(sink) => ended,
        ended = answers.try_for_each(&hand_out) => ended,
    }
}

/// The answering end. The socket's first byte, still unread, is [`CONVERSATION_MARK`].
pub async fn answer_questions<F: Future<Output = forkwood_trees::Result<Bytes>>>(
    mut socket: impl Socket,
    serve: impl Fn(Envelope) -> F,
) -> io::Result<()> {
    let serve = &serve;
    socket.read_u8().await?;
    let (sink, questions) = frames::<Question>(socket, 3 * SILENCE);
    let answer = |Question { number, envelope }| async move {
        let reply = serve(envelope.unwrap_or_default()).await;
        let failed = reply.is_err();
        let data = reply.unwrap_or_else(|error| codec::encode(&error).into());
        Ok(Answer { number, failed, data }.encode_to_vec().into())
    };
    let answers = pin!(questions.map_ok(answer).try_buffer_unordered(QUESTIONS_AT_ONCE));
    answers.forward(sink).await
}

/// Where to send messages, and those that come. A wait of `silence` for one is an error.
fn frames<M: Message + Default>(
    socket: impl Socket,
    silence: Duration,
) -> (impl Sink<Bytes, Error = io::Error>, impl Stream<Item = io::Result<M>>) {
    let framed =
        LengthDelimitedCodec::builder().max_frame_length(MAX_FRAME_BYTES).new_framed(socket);
    let (sink, frames) = framed.split();
    let messages = stream::try_unfold(frames, move |mut frames| async move {
        let Some(frame) = timeout(silence, frames.try_next()).await?? else { return Ok(None) };
        Ok(Some((M::decode(frame.freeze())?, frames)))
    });
    (sink, messages)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_idle_asker_asks_for_a_sign_of_life_and_does_not_hang_up() {
        let peer = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let dialer =
            Dialer { address: peer.local_addr().unwrap().to_string(), tls: None, tune: |_| Ok(()) };
        let _idle = RpcConnection::start(dialer, <_>::default(), &Handle::current());
        let (mut socket, _) = peer.accept().await.unwrap();
        assert_eq!(socket.read_u8().await.unwrap(), CONVERSATION_MARK);
        let (_answers, questions) = frames::<Question>(socket, 3 * SILENCE);
        let first = pin!(questions).try_next().await.unwrap();
        assert_eq!(first, Some(Question::default()), "it hung up on a peer that was well");
    }
}
