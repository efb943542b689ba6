//! The server's end of a `Fork` or `Read` call: requests in and responses out, within the budgets.

use crate::transport::writes::RecentWrites;
use crate::{
    admission::{Holder, Permit, Reservation, Reserved},
    gauges::stats::{Refusals, Stages},
    transport::{
        batch::Batch,
        intake::Body,
        outbox::{Outbox, holding},
        writes::Audience,
    },
};
use bytes::Bytes;
use forkwood_proto::proto::Timing;
use forkwood_proto::wire::{self, Broken, Inbox, Request, RequestBody, Response};
use forkwood_replica::Replica;
use forkwood_trees::{Code, Error, Result, TreeId, TreeKind};
use h2::server::SendResponse;
use std::{
    future::poll_fn,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::time::timeout;

/// An item of 32 bytes takes 64 when decoded, beside the message itself.
const MEMORY_PER_REQUEST_BYTE: u64 = 3;
/// What it takes to keep a response, beside its bytes.
const KEPT_RESPONSE_BYTES: u64 = 512;

/// A request with the memory that it holds. Its batch is `None` if a write was not known.
pub(crate) type Received = (Request<Option<Batch>>, RequestMemory, Stages);

/// The memory for a request's bytes, and for the list of its ops.
pub(crate) type RequestMemory = (Reserved, Option<Permit>);

/// What a request of this length takes once it is decoded.
pub(crate) fn request_bytes(length: usize) -> u64 {
    MEMORY_PER_REQUEST_BYTE * length as u64
}

/// The server's end of a call. Dropping it resets the call, and frees whatever is still queued on
/// it.
pub(crate) struct Stream {
    inbox: Inbox<Body>,
    outbox: Outbox,
    pub connection: Arc<Holder>,
    is_in_mid_message: bool,
    refusals: Arc<Refusals>,
}

impl Stream {
    pub fn accept(
        body: Body,
        mut respond: SendResponse<Bytes>,
        head: http::Response<()>,
        connection: Arc<Holder>,
        refusals: Arc<Refusals>,
    ) -> Result<Self, Broken> {
        let outbox = Outbox::open(&mut respond, head, false, body.entry.clone())?;
        Ok(Self {
            inbox: Inbox::new(body, wire::MAX_REQUEST_BYTES),
            outbox,
            connection,
            is_in_mid_message: false,
            refusals,
        })
    }

    /// The next request's length, or `None` once the client has finished.
    pub async fn next_length(&mut self) -> Result<Option<usize>, Broken> {
        self.inbox.next_length().await
    }

    pub fn has_unread(&self) -> bool {
        self.inbox.has_unread() || self.inbox.source().has_unread()
    }

    /// Copies of the requests that have arrived whole, within about this many bytes.
    pub fn peek(&self, bytes: usize) -> impl Iterator<Item = Bytes> {
        self.inbox.peek(move |copy| self.inbox.source().copy_unread(copy, bytes))
    }

    /// The next request if it is this short at most, with its ops left unread.
    pub async fn receive_short(&mut self, bytes: usize) -> Result<Option<Request<()>>, Broken> {
        if self.next_length().await?.is_none_or(|length| length > bytes) {
            return Ok(None);
        }
        let decode = |message: Bytes| Request::decode(&message, |_| ()).map_err(malformed);
        self.inbox.next().await?.map(decode).transpose()
    }

    /// The request whose length has been told, and whose memory has been reserved. Not to read it
    /// before then pushes back on this stream alone.
    pub async fn receive(
        &mut self,
        decoder: Decoder,
        audience: Audience,
        place: &Reservation,
        length: usize,
        memory: Reserved,
    ) -> Result<Received, Broken> {
        let (message, arrived) = self.receive_bytes(length, &memory).await?;
        let stages = Stages { arrived, taken: Instant::now(), memory_wait: Duration::ZERO };
        let decode = move || {
            let needs_values = |tree| decoder.is_map(tree);
            let batch = |ops: &[&[u8]]| Batch::decode(ops, &decoder.writes, audience, needs_values);
            (Request::decode(&message, batch), memory)
        };
        let (request, memory) = wire::off_thread_if_large(length, decode).await;
        let request = request.map_err(malformed)?;
        let mut for_ops = None;
        if let RequestBody::Ops(Some(batch)) = &request.body
            && batch.waiting_bytes() > 0
        {
            let queued =
                for_ops.insert(place.holder().for_messages()).resize(batch.waiting_bytes());
            queued.map_err(|full| Broken::Transport(full.message))?;
        }
        Ok((request, (memory, for_ops), stages))
    }

    /// [`Stream::receive`] without the decoding. It also tells when the message arrived.
    pub async fn receive_bytes(
        &mut self,
        length: usize,
        memory: &Reserved,
    ) -> Result<(Bytes, Instant), Broken> {
        let message = if memory.is_large() {
            // Others may be waiting for this memory, so it must come at 1 MB/s or better.
            let patience = Duration::from_secs(10) + Duration::from_micros(length as u64);
            let too_slow = |_| Broken::Transport("a large request came too slowly".into());
            timeout(patience, self.inbox.next()).await.map_err(too_slow)??
        } else {
            self.inbox.next().await?
        };
        let message = message.expect("a message whose length is known comes whole, or fails");
        Ok((message, self.inbox.source().last_arrival()))
    }

    /// `holder` answers for the message's memory.
    pub async fn send(&mut self, message: Bytes, holder: &Holder) -> Result<(), Broken> {
        self.send_parts([message], holder).await
    }

    /// [`Stream::send`] for one message that is these parts end to end.
    pub async fn send_parts<const N: usize>(
        &mut self,
        parts: [Bytes; N],
        holder: &Holder,
    ) -> Result<(), Broken> {
        self.is_in_mid_message = true;
        for part in parts {
            holder.sending(self.outbox.send(part, &self.connection.pulse)).await?;
        }
        self.is_in_mid_message = false;
        Ok(())
    }

    /// Returns once the client has cancelled the call, or its connection has ended.
    pub async fn until_broken(&mut self) {
        let _reason = poll_fn(|cx| self.outbox.stream.poll_reset(cx)).await;
    }

    /// Gives up `wait` once the call is broken.
    pub async fn unless_broken<T>(&mut self, wait: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            biased;
            done = wait => done,
            () = self.until_broken() => Err(Code::Unavailable.because("its client has gone")),
        }
    }

    /// Ends the call in order, behind what has been sent. If a response was cut short, it resets
    /// the call instead, which frees that response now and not when the client reads.
    pub fn finish(self, result: Result<()>) {
        self.refusals.count_among([&result]);
        if !self.is_in_mid_message {
            // This fails only if the client has gone.
            let _ = self.outbox.finish(result);
        }
    }
}

/// A response that holds its memory for as long as it exists.
pub(crate) struct Encoded {
    pub bytes: Bytes,
    /// Whether others may be waiting for that memory.
    pub is_large: bool,
}

pub(crate) async fn encode(
    response: Response,
    timing: Option<Timing>,
    is_draining: bool,
    memory: Reserved,
    place: &Arc<Reservation>,
) -> Encoded {
    let bytes = wire::off_thread_if_large(response.bytes(), move || {
        response.encode_with(timing.as_ref(), is_draining)
    })
    .await;
    let memory = place.keep(memory, bytes.capacity() as u64 + KEPT_RESPONSE_BYTES);
    Encoded { is_large: memory.is_large(), bytes: holding(bytes, memory) }
}

fn malformed(error: Error) -> Broken {
    Broken::Protocol(error.message)
}

/// What to tell a client whose call cannot go on.
pub(crate) fn refusal(broken: Broken) -> Error {
    match broken {
        Broken::Protocol(why) => Code::InvalidArgument.because(why),
        Broken::Transport(why) => Code::Unavailable.because(why),
    }
}

/// What a server needs to decode requests.
pub(crate) struct Decoder {
    pub replica: Replica,
    pub writes: Arc<RecentWrites>,
}

impl Decoder {
    /// A server without a store runs no write, whatever this says.
    fn is_map(&self, tree: TreeId) -> bool {
        let kind = self.replica.store().and_then(|store| Ok(store.genesis().tree(tree)?.kind));
        kind == Ok(TreeKind::IndexedMap)
    }
}
