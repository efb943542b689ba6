//! A message to a holder and its reply, as bytes.
//!
//! A message is queries in postcard, one after another, so the lists of several rounds are joined
//! as they are. A reply is its records as they are, then the rest of a [`Reply`] in postcard, and
//! then the length of that rest in four bytes.

use bytes::Bytes;
use forkwood_state::base::HeldParts;
use forkwood_state::base::query::{Query, Reply};
use forkwood_trees::{Code, Error, Field, MAX_TREE_SIZE, Result};

/// A batcher never puts this many in one message.
const MAX_QUERIES: usize = 4096;
const PLAIN: &str = "a message is plain data";

fn malformed(what: impl std::fmt::Display) -> Error {
    Code::InvalidArgument.because(format!("a malformed message: {what}"))
}

pub(crate) fn put_queries(queries: &[Query], message: &mut Vec<u8>) {
    for query in queries {
        postcard::to_io(query, &mut *message).expect(PLAIN);
    }
}

fn take_queries(mut message: &[u8]) -> Result<Vec<Query>> {
    let mut queries = Vec::with_capacity(MAX_QUERIES.min(message.len() / size_of::<Field>() + 4));
    while !message.is_empty() {
        if queries.len() == MAX_QUERIES {
            return Err(Code::InvalidArgument.because("a request for too many records"));
        }
        let query;
        (query, message) = postcard::take_from_bytes(message).map_err(malformed)?;
        queries.push(query);
    }
    Ok(queries)
}

/// The reply of the parts that are `here` to a message.
pub async fn answer(here: &HeldParts, message: &[u8]) -> Result<Bytes> {
    Ok(put_reply(here.answer(&take_queries(message)?).await?))
}

fn put_reply(mut reply: Reply) -> Bytes {
    let mut bytes = Vec::from(std::mem::take(&mut reply.records));
    let records_bytes = bytes.len();
    postcard::to_io(&reply, &mut bytes).expect(PLAIN);
    bytes.extend_from_slice(&((bytes.len() - records_bytes) as u32).to_le_bytes());
    bytes.into()
}

/// Its hits are in the order of their queries, and lie within its records.
pub(crate) fn take_reply(mut bytes: Bytes) -> Result<Reply> {
    let cut_short = || malformed("a reply is cut short");
    let (before, rest_bytes) = bytes.split_last_chunk().ok_or_else(cut_short)?;
    let records_bytes = before.len().checked_sub(u32::from_le_bytes(*rest_bytes) as usize);
    let records_bytes = records_bytes.ok_or_else(cut_short)?;
    let reply: Reply = postcard::from_bytes(&before[records_bytes..]).map_err(malformed)?;
    let (mut query, mut end) = (0, 0);
    for hit in &reply.hits {
        let follows = query <= hit.query && end == hit.bytes.start && end <= hit.bytes.end;
        if !follows || hit.leaf.0 >= MAX_TREE_SIZE {
            return Err(malformed("a reply's hits are out of order or of range"));
        }
        (query, end) = (hit.query, hit.bytes.end);
    }
    if end as usize != records_bytes || !reply.searched.is_well_formed() {
        return Err(malformed("a reply does not add up"));
    }
    bytes.truncate(records_bytes);
    Ok(Reply { records: bytes, ..reply })
}
