//! The memory of the answers to all calls but `Fork` and `Read`.
//!
//! An answer is charged to its connection from when it is encoded until it is written. One that is
//! made on another thread, where any number could pile up, first waits for its [`Room`].

use crate::{
    admission::{Holder, Permit, Seat},
    transport::outbox::holding,
};
use bytes::{BufMut, Bytes};
use forkwood_trees::Result;
use http::Extensions;
use std::sync::Arc;
use tokio::sync::Semaphore;
use tonic::Response;

/// An answer of up to this size comes with its call. That of any change is one, so no change is
/// refused after it has taken effect.
const INCLUDED_BYTES: usize = 8 << 10;
/// An answer as it is read, as a message, and encoded.
const COPIES: u64 = 3;

/// The memory in which one answer is made.
pub(crate) struct Room(Permit);

impl Room {
    /// Waits for the memory of an answer of at most `bytes`.
    pub async fn for_answer(connection: &Arc<Holder>, bytes: u64) -> Result<Self> {
        connection.reserve_work(COPIES * bytes, 0).await.map(Self)
    }

    pub fn with<T>(self, answer: T) -> Response<T> {
        let mut response = Response::new(answer);
        response.extensions_mut().insert(Arc::new(self));
        response
    }
}

/// A last field of an answer, of which all calls send the one copy that the server has anyway.
#[derive(Clone)]
pub(crate) struct SharedField {
    pub number: u32,
    pub value: Bytes,
}

impl SharedField {
    /// The pieces of a message, given behind its gRPC prefix, with this field added.
    fn behind(self, message: &[u8]) -> [Bytes; 2] {
        let mut head = message.to_vec();
        put_varint(&mut head, u64::from(self.number) << 3 | 2);
        put_varint(&mut head, self.value.len() as u64);
        let length = head.len() - 5 + self.value.len();
        head[1..5].copy_from_slice(&u32::try_from(length).unwrap_or(u32::MAX).to_be_bytes());
        [head.into(), self.value]
    }
}

fn put_varint(bytes: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        bytes.put_u8(number as u8 | 0x80);
        number >>= 7;
    }
    bytes.put_u8(number as u8);
}

/// One call's answers.
pub(crate) struct Answers {
    /// `None` for peers, which are trusted with the memory.
    call: Option<Arc<Seat>>,
    room: Option<Room>,
    shared: Option<SharedField>,
    /// Held by the answer that is being written.
    turn: Arc<Semaphore>,
}

impl Answers {
    /// Takes what the response's extensions say of its first answer.
    pub fn new(call: Option<Seat>, response: &mut Extensions) -> Self {
        Self {
            call: call.map(Arc::new),
            room: response.remove::<Arc<Room>>().and_then(Arc::into_inner),
            shared: response.remove(),
            turn: Arc::new(Semaphore::new(1)),
        }
    }

    /// Gives the pieces to send, which hold the answer's memory, once the answer before has been
    /// written. If there is no memory it fails at once, as `overloaded`.
    pub async fn charge(&mut self, answer: Bytes) -> Result<[Bytes; 2]> {
        let [own, shared] = match self.shared.take() {
            Some(field) => field.behind(&answer),
            None => [answer, Bytes::new()],
        };
        let Some(call) = self.call.clone() else { return Ok([own, shared]) };
        let mut memory = self.room.take().map_or_else(|| call.holder().for_messages(), |it| it.0);
        memory.keep_message(own.len().saturating_sub(INCLUDED_BYTES) as u64)?;
        let turn = self.turn.clone().acquire_owned().await.expect("it is never closed");
        let held = Arc::new((call, memory, turn));
        Ok([own, shared].map(|piece| holding(piece, held.clone())))
    }
}
