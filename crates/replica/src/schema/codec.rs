//! The one encoding of log records, stamps and peer messages.

use forkwood_trees::{Code, Result};
use serde::{Serialize, de::DeserializeOwned};
use tokio::runtime::{Handle, RuntimeFlavor};

/// More than this takes milliseconds to copy into fresh memory.
const LARGE_BYTES: usize = 4 << 20;

const WRITABLE: &str = "these types have no part that postcard cannot write";

pub fn encoded_bytes(value: &impl Serialize) -> usize {
    postcard::experimental::serialized_size(value).expect(WRITABLE)
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let bytes = encoded_bytes(value);
    copying(bytes, || postcard::to_extend(value, Vec::with_capacity(bytes))).expect(WRITABLE)
}

pub fn decode<T: DeserializeOwned>(what: &str, mut bytes: &[u8]) -> Result<T> {
    take(what, &mut bytes)
}

/// Decodes the start of `bytes`, and leaves the rest there.
pub fn take<T: DeserializeOwned>(what: &str, bytes: &mut &[u8]) -> Result<T> {
    let (value, rest) = copying(bytes.len(), || postcard::take_from_bytes(bytes))
        .map_err(|error| Code::Corrupt.because(format!("{what} cannot be decoded: {error}")))?;
    *bytes = rest;
    Ok(value)
}

/// Hands this thread's other tasks to another during a large copy, since heartbeats are among them.
pub fn copying<T>(bytes: usize, copy: impl FnOnce() -> T) -> T {
    let has_others = |runtime: Handle| runtime.runtime_flavor() == RuntimeFlavor::MultiThread;
    match bytes > LARGE_BYTES && Handle::try_current().is_ok_and(has_others) {
        true => tokio::task::block_in_place(copy),
        false => copy(),
    }
}
