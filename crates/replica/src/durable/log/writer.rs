//! The thread that writes the log, so that Raft never waits for the disk to send a heartbeat.

use super::{
    Shared,
    index::Record,
    segments::{Segments, is_full},
};
use crate::schema::consensus::{self, Types};
use openraft::storage::IOFlushed;
use std::{io, sync::Arc, sync::atomic::Ordering, time::Duration};
use tokio::sync::{mpsc, oneshot};

const FULL_DISK_PAUSE: Duration = Duration::from_millis(100);
pub const QUEUE_JOBS: usize = 1024;

pub enum Job {
    /// The callback learns when these and all earlier records are durable.
    Write(Vec<Record>, IOFlushed<Types>),
    /// Written if there is room, and synced with whatever comes next.
    Hint(Record),
    /// See [`Segments::condemn`].
    Condemn(u64, oneshot::Sender<Option<u64>>),
    /// Ends the thread, even if the log still has handles.
    Close,
}

pub fn run(mut segments: Segments, shared: Arc<Shared>, mut jobs: mpsc::Receiver<Job>) {
    let mut batch = Vec::new();
    let mut failure = None;
    while jobs.blocking_recv_many(&mut batch, QUEUE_JOBS) > 0 {
        let has_only_hints = batch.iter().all(|job| matches!(job, Job::Hint(_)));
        let timed = shared.pace.begin();
        // After a failure nothing is written: a later record must not survive an earlier one.
        failure = failure.or_else(|| write(&mut segments, &shared, &batch).err());
        if has_only_hints {
            // With no sync, its speed says nothing of the disk's.
            timed.forget();
            batch.clear();
            continue;
        }
        failure = failure.or_else(|| patiently(&shared, || segments.sync()).err());
        if failure.is_none() {
            shared.synced.send_replace(segments.written);
        }
        let outcome = || failure.as_ref().map_or(Ok(()), |e| Err(io::Error::other(e.to_string())));
        for job in batch.drain(..) {
            match job {
                Job::Write(records, callback) => {
                    shared.unwritten_bytes.send_modify(|bytes| *bytes -= weight_bytes(&records));
                    callback.io_completed(outcome());
                }
                Job::Condemn(number, reply) => drop(reply.send(segments.condemn(number))),
                Job::Hint(_) => {}
                Job::Close => return,
            }
        }
        let mut tidy = || patiently(&shared, || segments.tidy(&shared.index)).err();
        failure = failure.or_else(&mut tidy);
    }
}

pub fn weight_bytes(records: &[Record]) -> u64 {
    let weigh = |record: &Record| match record {
        Record::Entry(entry) => consensus::weight_bytes(entry),
        _ => 0,
    };
    records.iter().map(weigh).sum()
}

fn write(segments: &mut Segments, shared: &Shared, batch: &[Job]) -> io::Result<()> {
    for job in batch {
        match job {
            Job::Write(records, _) => {
                for record in records {
                    patiently(shared, || segments.append(record))?;
                }
            }
            Job::Hint(record) => drop(segments.append(record)),
            Job::Condemn(..) | Job::Close => {}
        }
    }
    Ok(())
}

/// Waits out a full disk. Nothing is acknowledged meanwhile, but the server keeps its place.
fn patiently(shared: &Shared, mut step: impl FnMut() -> io::Result<()>) -> io::Result<()> {
    loop {
        match step() {
            Err(error) if is_full(&error) && !shared.closing.load(Ordering::Relaxed) => {
                *shared.trouble.lock() = Some(format!("the log cannot be written: {error}"));
                std::thread::sleep(FULL_DISK_PAUSE);
            }
            result => {
                *shared.trouble.lock() = None;
                return result;
            }
        }
    }
}
