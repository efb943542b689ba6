//! A message to a holder and its reply, as bytes.
//!
//! A message is queries in postcard, one after another, so the lists of several rounds are joined
//! as they are. A reply is its records as they are, then the rest of a [`Reply`] in postcard, and
//! then the length of that rest in four bytes.

use bytes::Bytes;
use forkwood_state::base::HeldParts;
use forkwood_state::base::query::{Query, Reply};
use forkwood_transfer::peers::READS_TIMEOUT;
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
    Ok(Reply { records: bytes, took: reply.took.min(READS_TIMEOUT), ..reply })
}

#[cfg(test)]
mod tests {
    use super::*;
    use forkwood_state::base::query::Hit;
    use forkwood_state::base::{Folding, PartId, Record};
    use forkwood_state::keys::Search;
    use forkwood_trees::{BlockNumber, LeafIndex, TreeId};
    use rand::{Rng, SeedableRng, rngs::StdRng};
    use std::time::Duration;

    fn reply() -> Reply {
        let hit = |query, bytes| Hit { query, leaf: LeafIndex(9), is_proof: true, bytes };
        Reply {
            folding: Folding { folded: BlockNumber(5), started: BlockNumber(6) },
            state: None,
            searched: [PartId(1), PartId(64)].into_iter().collect(),
            hits: vec![hit(0, 0..2), hit(3, 2..3)],
            records: Bytes::from_static(b"abc"),
            took: Duration::from_nanos(7),
        }
    }

    /// A change to these raises the version of the peer protocol.
    #[test]
    fn golden_bytes() {
        let key = Query::key(TreeId(1), Search::Low, Field::new([8; 32]));
        let queries =
            [Query { with_path: true, ..key }, Query::record(TreeId(2), Record::Group(3))];
        let mut message = Vec::new();
        put_queries(&queries, &mut message);
        assert_eq!(message, [&[1, 1, 0, 32][..], &[8; 32], &[1], &[2, 0, 0, 3, 0]].concat());
        assert_eq!(take_queries(&message).unwrap(), queries);

        let hits = [2, 0, 9, 1, 0, 2, 3, 9, 1, 2, 3];
        let bytes = [&b"abc"[..], &[5, 6, 0], &[2, 0, 2, 1, 1], &hits, &[0, 7], &[21, 0, 0, 0]];
        assert_eq!(put_reply(reply()), bytes.concat());
        assert_eq!(put_reply(take_reply(bytes.concat().into()).unwrap()), bytes.concat());
    }

    #[test]
    fn a_reply_that_does_not_add_up_is_refused() {
        let spoilers: [fn(&mut Reply); 6] = [
            |it| it.hits[0].query = 4,
            |it| it.hits[1].bytes = 1..3,
            |it| it.hits[1].bytes = 2..4,
            |it| it.hits[1].leaf = LeafIndex(MAX_TREE_SIZE),
            |it| it.records = Bytes::from_static(b"abcd"),
            |it| it.searched = postcard::from_bytes(&[2, 1, 1, 0, 2]).unwrap(),
        ];
        for (nth, spoil) in spoilers.into_iter().enumerate() {
            let mut reply = reply();
            spoil(&mut reply);
            assert!(take_reply(put_reply(reply)).is_err(), "{nth}");
        }
    }

    #[test]
    fn mutated_bytes_are_refused_or_give_hits_within_the_records() {
        let (sound, mut rng) = (put_reply(reply()), StdRng::seed_from_u64(1));
        for _ in 0..100_000 {
            let mut bytes = sound.to_vec();
            for _ in 0..rng.random_range(1..4) {
                let at = rng.random_range(0..bytes.len());
                match rng.random_range(0..3) {
                    0 => drop(bytes.remove(at)),
                    1 => bytes.insert(at, rng.random()),
                    _ => bytes[at] = rng.random(),
                }
            }
            let _refused_or_not = take_queries(&bytes);
            let Ok(reply) = take_reply(bytes.into()) else { continue };
            let lengths = reply.hits.iter().map(|it| it.bytes.len());
            assert_eq!(lengths.sum::<usize>(), reply.records.len());
        }
    }

    #[test]
    fn a_message_of_too_many_queries_is_refused() {
        let mut message = Vec::new();
        put_queries(&[Query::record(TreeId(0), Record::Group(0)); MAX_QUERIES], &mut message);
        assert_eq!(take_queries(&message).unwrap().len(), MAX_QUERIES);
        message.extend_from_within(..5);
        assert_eq!(take_queries(&message).unwrap_err().message, "a request for too many records");
    }
}
