//! The one encoding of log records, stamps and peer messages.

use forkwood_trees::{Code, Result};
use serde::{Serialize, de::DeserializeOwned};

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("these types have no part that postcard cannot write")
}

pub fn decode<T: DeserializeOwned>(what: &str, bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes)
        .map_err(|error| Code::Corrupt.because(format!("{what} cannot be decoded: {error}")))
}
