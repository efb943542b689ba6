//! The asking end of `Converse`: numbered questions on one lasting stream.

use super::proto::{Answer, Envelope, Question, peer_client::PeerClient};
use futures::stream;
use parking_lot::Mutex;
use std::{collections::HashMap, sync::Arc};
use tokio::{
    runtime::Handle,
    sync::{mpsc, oneshot},
};
use tokio_util::sync::CancellationToken;
use tonic::{Status, transport::Channel};

const QUEUED_QUESTIONS: usize = 64;

/// The stream ends when it breaks, or when the last clone is dropped.
#[derive(Clone)]
pub(super) struct Conversation {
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

impl Conversation {
    pub fn start(client: PeerClient<Channel>, cut: CancellationToken, runtime: &Handle) -> Self {
        let (questions, queue) = mpsc::channel(QUEUED_QUESTIONS);
        let waiting = Arc::<Mutex<Waiting>>::default();
        let conversation = Self { questions, waiting: waiting.clone() };
        runtime.spawn(async move {
            if let Some(Err(why)) = cut.run_until_cancelled(listen(client, queue, &waiting)).await {
                tracing::debug!("a conversation with a peer broke: {why}");
            }
            *waiting.lock() = Waiting { has_ended: true, ..Waiting::default() };
        });
        conversation
    }

    pub fn is_open(&self) -> bool {
        !self.waiting.lock().has_ended
    }

    /// `None` if the stream has broken.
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

async fn listen(
    mut client: PeerClient<Channel>,
    mut queue: mpsc::Receiver<Question>,
    waiting: &Mutex<Waiting>,
) -> Result<(), Status> {
    let questions = stream::poll_fn(move |cx| queue.poll_recv(cx));
    let mut answers = client.converse(questions).await?.into_inner();
    while let Some(answer) = answers.message().await? {
        if let Some(asker) = waiting.lock().askers.remove(&answer.number) {
            let _ = asker.send(answer);
        }
    }
    Ok(())
}
