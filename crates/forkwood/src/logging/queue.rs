//! A server's standard error, behind a queue.
//!
//! Raft's threads log too, so a log collector that stops reading, or a full disk, must cost log
//! lines and nothing else. One thread does the writing, and lines that find no room are counted.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::{Duration, Instant};

const QUEUED_LINES: usize = 4096;
/// How long a process that is ending waits for its last lines to be written.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct Queue {
    lines: SyncSender<Vec<u8>>,
    counts: Arc<Counts>,
}

#[derive(Default)]
struct Counts {
    unwritten: AtomicU64,
    lost: AtomicU64,
}

impl Queue {
    /// `report_loss` is told how many lines were lost, once the output takes lines again.
    pub fn start(
        mut output: impl Write + Send + 'static,
        report_loss: impl Fn(u64) + Send + 'static,
    ) -> io::Result<Self> {
        let (lines, queued) = sync_channel::<Vec<u8>>(QUEUED_LINES);
        let queue = Self { lines, counts: Arc::default() };
        let counts = queue.counts.clone();
        std::thread::Builder::new().name("log".into()).spawn(move || {
            for line in queued {
                if output.write_all(&line).is_err() {
                    counts.lost.fetch_add(1, Relaxed);
                } else if counts.unwritten.load(Relaxed) == 1
                    && let lost @ 1.. = counts.lost.swap(0, Relaxed)
                {
                    report_loss(lost);
                }
                counts.unwritten.fetch_sub(1, Relaxed);
            }
        })?;
        Ok(queue)
    }

    /// Never waits.
    pub fn push(&self, line: Vec<u8>) {
        self.counts.unwritten.fetch_add(1, Relaxed);
        if self.lines.try_send(line).is_err() {
            self.counts.lost.fetch_add(1, Relaxed);
            self.counts.unwritten.fetch_sub(1, Relaxed);
        }
    }

    /// Waits until the queue is empty, or gives up.
    pub fn drain(&self) {
        let deadline = Instant::now() + FLUSH_TIMEOUT;
        while self.counts.unwritten.load(Relaxed) > 0 && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}

/// The formatter writes each line in one call.
impl Write for Queue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.push(line.to_vec());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn a_blocked_output_loses_lines_and_says_how_many() {
    use std::io::Read;
    const LINES: usize = 3 * QUEUED_LINES;
    const LINE: [u8; 1000] = [b'.'; 1000];
    let ((mut reader, writer), (report, losses)) = (io::pipe().unwrap(), sync_channel(1));
    let queue = Queue::start(writer, move |lost| report.send(lost).unwrap()).unwrap();
    (0..LINES).for_each(|_| queue.push(LINE.into()));
    drop(queue);
    let written = reader.read_to_end(&mut Vec::new()).unwrap() / LINE.len();
    assert!((QUEUED_LINES..LINES).contains(&written), "{written}");
    assert_eq!(losses.recv(), Ok((LINES - written) as u64));
}
