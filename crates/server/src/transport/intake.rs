//! Taking what arrives on a connection out of HTTP/2 at once, into queues whose size is known.
//!
//! Flow control counts only payload. Left in the library, a frame of one byte also holds 256 bytes
//! of bookkeeping and the whole buffer that it was read into, so a window bounds no memory.

use crate::admission::{Holder, Permit};
use bytes::Bytes;
use forkwood_proto::wire::{Broken, CONNECTION_WINDOW_BYTES, MAX_STREAMS, Source};
use forkwood_trees::Result;
use h2::RecvStream;
use parking_lot::Mutex;
use std::{
    collections::VecDeque,
    sync::{Arc, Weak},
    task::{Context, Poll, Wake, Waker},
    time::{Duration, Instant},
};

/// Of a queue, and of a connection's bookkeeping, this much comes with the call or connection.
const INCLUDED_BYTES: usize = 8 << 10;
/// A piece below this size takes the next frame in.
const SMALL_PIECE_BYTES: usize = 4 << 10;
/// What the library takes for each frame that it has read, and for each [`Entry`].
const FRAME_BYTES: usize = 512;
const ENTRY_BYTES: usize = 1024;

/// How many streams that this end has reset stay in the tables, and for how long. A frame that was
/// on its way to a forgotten one is a strike, and the library closes a connection at its 1,025th.
pub(crate) const RESET_STREAMS: usize = MAX_STREAMS as usize;
pub(crate) const RESET_STREAM_LIFE: Duration = Duration::from_secs(5);

/// Stands for one stream or outgoing frame in a connection's tables, for as long as it is held.
pub(crate) type Entry = Arc<()>;

type Stirred = Mutex<Vec<Weak<Mutex<Queue>>>>;
/// When each of the streams was reset that the library still knows, oldest first.
type Resets = Mutex<VecDeque<Instant>>;

/// One connection's intake. Drop it after the connection, so that the queues learn of the end.
pub(crate) struct Intake {
    /// `None` for peers, which are trusted with the memory.
    holder: Option<Arc<Holder>>,
    stirred: Arc<Stirred>,
    entries: Entry,
    resets: Arc<Resets>,
    /// Taken since the last [`Intake::settle`].
    taken: Taken,
    /// The library's tables never shrink, so their largest size is charged for good.
    tables_bytes: usize,
    tables: Option<Permit>,
}

#[derive(Default)]
struct Taken {
    frames: usize,
    bytes: u64,
}

impl Intake {
    pub fn new(holder: Option<Arc<Holder>>) -> Self {
        Self {
            tables: holder.as_ref().map(Holder::for_messages),
            holder,
            stirred: Arc::default(),
            entries: Entry::default(),
            resets: Arc::default(),
            taken: Taken::default(),
            tables_bytes: 0,
        }
    }

    pub fn take_on(&mut self, stream: RecvStream) -> Body {
        let queue = Arc::new_cyclic(|queue| {
            let notifier =
                Notifier { queue: queue.clone(), stirred: Arc::downgrade(&self.stirred) };
            Mutex::new(Queue {
                stream: Ok(stream),
                notifier: Arc::new(notifier).into(),
                pieces: VecDeque::new(),
                bytes: 0,
                memory: self.holder.as_ref().map(Holder::for_messages),
                reader: None,
                last_arrival: Instant::now(),
            })
        });
        queue.lock().fill(&mut self.taken);
        Body { queue, entry: self.entries.clone(), resets: self.resets.clone() }
    }

    /// Call it whenever the connection has been polled. Gives the bytes of requests that have come
    /// since the last call. After an error, close the connection.
    pub fn settle(&mut self) -> Result<u64> {
        self.fill_queues();
        let taken = std::mem::take(&mut self.taken);
        let entries = Arc::strong_count(&self.entries) + self.count_resets();
        let bytes = taken.frames * FRAME_BYTES + entries * ENTRY_BYTES;
        if bytes > self.tables_bytes {
            self.tables_bytes = bytes;
            charge(&mut self.tables, bytes)?;
        }
        Ok(taken.bytes)
    }

    /// The widest window with which all streams fit in the account, and in the connection's window.
    pub fn room_per_stream_bytes(&self) -> u64 {
        let in_account = self.holder.as_ref().map_or(u64::MAX, |it| it.room_per_stream_bytes());
        in_account.min(u64::from(CONNECTION_WINDOW_BYTES) / Arc::strong_count(&self.entries) as u64)
    }

    fn count_resets(&self) -> usize {
        let mut resets = self.resets.lock();
        while resets.len() > RESET_STREAMS
            || resets.front().is_some_and(|at| at.elapsed() > RESET_STREAM_LIFE)
        {
            resets.pop_front();
        }
        resets.len()
    }

    fn fill_queues(&mut self) {
        let stirred = std::mem::take(&mut *self.stirred.lock());
        for queue in stirred.iter().filter_map(Weak::upgrade) {
            let mut queue = queue.lock();
            queue.fill(&mut self.taken);
            let reader = queue.reader.take();
            drop(queue);
            reader.into_iter().for_each(Waker::wake);
        }
    }
}

impl Drop for Intake {
    fn drop(&mut self) {
        self.fill_queues();
    }
}

fn charge(memory: &mut Option<Permit>, bytes: usize) -> Result<()> {
    let bytes = bytes.saturating_sub(INCLUDED_BYTES);
    memory.as_mut().map_or(Ok(()), |memory| memory.resize(bytes as u64))
}

/// Notes that a stream has news. That comes only from polling or dropping the connection, after
/// which the queues are filled anyway, so no task needs waking.
struct Notifier {
    queue: Weak<Mutex<Queue>>,
    stirred: Weak<Stirred>,
}

impl Wake for Notifier {
    fn wake(self: Arc<Self>) {
        if let Some(stirred) = self.stirred.upgrade() {
            stirred.lock().push(self.queue.clone());
        }
    }
}

struct Queue {
    /// The stream, or how it ended: in order, or broken.
    stream: Result<RecvStream, Option<Broken>>,
    notifier: Waker,
    pieces: VecDeque<Vec<u8>>,
    bytes: usize,
    memory: Option<Permit>,
    reader: Option<Waker>,
    last_arrival: Instant,
}

impl Queue {
    fn fill(&mut self, taken: &mut Taken) {
        let bytes_before = self.bytes;
        while let Ok(stream) = &mut self.stream
            && let Poll::Ready(frame) = stream.poll_data(&mut Context::from_waker(&self.notifier))
        {
            taken.frames += 1;
            match frame.map(|data| self.push(&data?)) {
                Some(Ok(())) => {}
                end => self.stream = Err(end.and_then(Result::err)),
            }
        }
        taken.bytes += (self.bytes - bytes_before) as u64;
    }

    fn push(&mut self, data: &[u8]) -> Result<(), Broken> {
        self.resize(self.bytes + data.len())?;
        self.last_arrival = Instant::now();
        match self.pieces.back_mut().filter(|last| last.len() < SMALL_PIECE_BYTES) {
            Some(last) => {
                last.reserve_exact(data.len());
                last.extend_from_slice(data);
            }
            None => self.pieces.push_back(data.into()),
        }
        Ok(())
    }

    fn pop(&mut self) -> Option<Result<Bytes, Broken>> {
        let piece = self.pieces.pop_front()?;
        let mut released = self.resize(self.bytes - piece.len());
        if let Ok(stream) = &mut self.stream {
            let window = stream.flow_control().release_capacity(piece.len());
            released = released.and(window.map_err(Broken::from));
        }
        Some(released.map(|()| piece.into()))
    }

    fn resize(&mut self, bytes: usize) -> Result<(), Broken> {
        charge(&mut self.memory, bytes).map_err(|e| Broken::Transport(e.message))?;
        self.bytes = bytes;
        Ok(())
    }
}

/// The bytes of one call's requests. The client may send more only as these are taken.
pub(crate) struct Body {
    queue: Arc<Mutex<Queue>>,
    pub entry: Entry,
    resets: Arc<Resets>,
}

impl Body {
    /// When the newest bytes were read from the connection.
    pub fn last_arrival(&self) -> Instant {
        self.queue.lock().last_arrival
    }

    pub fn has_unread(&self) -> bool {
        self.queue.lock().bytes > 0
    }

    /// Adds the queued bytes to `copy`, until that has about `most_bytes`. They stay queued.
    pub fn copy_unread(&self, copy: &mut Vec<u8>, most_bytes: usize) {
        let queue = self.queue.lock();
        copy.reserve(queue.bytes.min(most_bytes));
        for piece in &queue.pieces {
            if copy.len() >= most_bytes {
                break;
            }
            copy.extend_from_slice(piece);
        }
    }
}

impl Drop for Body {
    /// The library resets a stream that is let go before the client has ended it.
    fn drop(&mut self) {
        if self.queue.lock().stream.is_ok() {
            self.resets.lock().push_back(Instant::now());
        }
    }
}

impl Source for Body {
    fn poll_piece(&mut self, cx: &mut Context) -> Poll<Option<Result<Bytes, Broken>>> {
        let mut queue = self.queue.lock();
        match (queue.pop(), &queue.stream) {
            (None, Ok(_)) => {
                queue.reader = Some(cx.waker().clone());
                Poll::Pending
            }
            (None, Err(end)) => Poll::Ready(end.clone().map(Err)),
            (piece, _) => Poll::Ready(piece),
        }
    }
}
