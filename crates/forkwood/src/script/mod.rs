//! Runs a script: one JSON request a line in, one JSON answer a line out, in the same order.
//!
//! Reading, submitting and printing each have a thread or task, so that none waits for another
//! while there is work. A window on the unanswered input bounds the memory between them.

mod forks;
mod input;
mod refusals;
pub mod reply;
mod request;
mod session;

use anyhow::Context;
use forkwood_access::target::Target;
use forkwood_trees::Genesis;
use futures::{FutureExt, future::BoxFuture};
use input::{Input, Line};
use reply::Reply;
use session::Session;
use std::io::{self, BufWriter, Read, Write};
use std::sync::Arc;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::spawn_blocking;

/// Witnesses are about a hundred times longer than the items that ask for them.
const WINDOW_BYTES: usize = 4 << 20;
const WINDOW_GROUPS: usize = 1024;

/// The replies to some adjacent lines.
type Pending = BoxFuture<'static, Vec<Reply>>;
type WindowShare = Arc<OwnedSemaphorePermit>;

/// `name` is what refusals call the script. Without `keep_going`, it fails at the end of the input
/// if a seal or commit came behind a refused change of its fork.
pub async fn run(
    target: Target,
    name: &str,
    source: Box<dyn Read + Send>,
    keep_going: bool,
) -> anyhow::Result<()> {
    let genesis = target.genesis().clone();
    let (batch_sender, mut batches) = mpsc::channel(2);
    let (to_print, pending) = mpsc::channel(WINDOW_GROUPS);
    let reader = spawn_blocking(move || read(Input::new(source), &genesis, batch_sender));
    let printer = spawn_blocking(move || print(pending));

    let session = Session::new(target, name, keep_going);
    let submit = async {
        while let Some((lines, share)) = batches.recv().await {
            let mut lines = lines.into_iter().peekable();
            while let Some(replies) = session.submit_next(&mut lines).await {
                // If the printer has failed, the other branch below ends this loop.
                let _ = to_print.send((replies, share.clone())).await;
            }
        }
    };
    tokio::select! {
        biased;
        () = to_print.closed() => {}
        () = submit => {}
    }
    drop(to_print);
    let printed = printer.await?.context("cannot write the answers");
    let verdict = session.close().await;
    printed?;
    reader.await?.with_context(|| format!("cannot read {name}"))?;
    verdict
}

fn read(
    mut input: Input,
    genesis: &Genesis,
    batches: mpsc::Sender<(Vec<Line>, WindowShare)>,
) -> io::Result<()> {
    let window = Arc::new(Semaphore::new(WINDOW_BYTES));
    loop {
        let (lines, bytes) = input.batch(genesis)?;
        let share = window.clone().acquire_many_owned(bytes.min(WINDOW_BYTES) as u32);
        let share = Handle::current().block_on(share).expect("the window is never closed");
        if lines.is_empty() || batches.blocking_send((lines, Arc::new(share))).is_err() {
            return Ok(());
        }
    }
}

/// Flushes before every wait, so no answer is held back while its reader might want it.
fn print(mut pending: mpsc::Receiver<(Pending, WindowShare)>) -> io::Result<()> {
    let mut out = BufWriter::with_capacity(256 << 10, io::stdout().lock());
    while let Some((replies, _share)) = flush_unless_ready(&mut out, pending.recv())? {
        for reply in flush_unless_ready(&mut out, replies)? {
            serde_json::to_writer(&mut out, &reply)?;
            out.write_all(b"\n")?;
        }
    }
    out.flush()
}

fn flush_unless_ready<T>(out: &mut impl Write, work: impl Future<Output = T>) -> io::Result<T> {
    let mut work = std::pin::pin!(work);
    match work.as_mut().now_or_never() {
        Some(done) => Ok(done),
        None => out.flush().map(|()| Handle::current().block_on(work)),
    }
}
