//! A message to a holder and its reply, as bytes.
//!
//! A message is queries in postcard, one after another, so the lists of several rounds are joined
//! as they are. But searches for low leaves that follow each other may be a *run*: [`RUN`], the tree,
//! whether paths are wanted, a key's length, their number in two bytes, and the keys. A reply is its records as they are, then the rest of a [`Reply`] in postcard, and
//! then the length of that rest in four bytes.

use bytes::Bytes;
use forkwood_state::base::HeldParts;
use forkwood_state::base::query::{Asked, Keys, Query, Reply, SHORT_KEY_BYTES, Wanted};
use forkwood_state::keys::Search;
use forkwood_transfer::peers::READS_TIMEOUT;
use forkwood_trees::{Code, Error, Field, MAX_TREE_SIZE, Result, TreeId};

/// A batcher never puts this many in one message.
const MAX_QUERIES: usize = 16_384;
/// No tree has this number.
const RUN: u8 = u8::MAX;
const SHORTEST_RUN: usize = 32;
const PLAIN: &str = "a message is plain data";

fn malformed(what: impl std::fmt::Display) -> Error {
    Code::InvalidArgument.because(format!("a malformed message: {what}"))
}

/// Takes one tree's queries. With `is_short`, all that are [`is_low`] get short keys.
pub(crate) fn put_queries(queries: &[Query], is_short: bool, message: &mut Vec<u8>) {
    let are_alike = |a: &Query, b: &Query| is_low(a) && is_low(b) && a.with_path == b.with_path;
    for run in queries.chunk_by(are_alike) {
        if !is_low(&run[0]) || !is_short && run.len() < SHORTEST_RUN {
            run.iter().for_each(|it| _ = postcard::to_io(it, &mut *message).expect(PLAIN));
            continue;
        }
        let key_bytes = if is_short { SHORT_KEY_BYTES } else { size_of::<Field>() };
        message.extend([RUN, run[0].tree.0, run[0].with_path.into(), key_bytes as u8]);
        message.extend(u16::try_from(run.len()).expect("no round is that long").to_le_bytes());
        for query in run {
            let Wanted::Key(_, key) = &query.wanted else { unreachable!("they are alike") };
            message.extend(&key.as_bytes()[..key_bytes]);
        }
    }
}

pub(crate) fn is_low(query: &Query) -> bool {
    matches!(query.wanted, Wanted::Key(Search::Low, _))
}

fn take_queries(mut message: &[u8]) -> Result<Vec<Asked<'_>>> {
    let (mut all, mut count) = (Vec::with_capacity(128.min(message.len() / 16)), 0);
    while !message.is_empty() {
        if let [RUN, tree, with_path @ (0 | 1), key_bytes, low, high, ref rest @ ..] = *message {
            let bytes = usize::from(key_bytes) * usize::from(u16::from_le_bytes([low, high]));
            let keys;
            (keys, message) = rest.split_at_checked(bytes).ok_or_else(|| malformed("cut short"))?;
            let keys = match usize::from(key_bytes) {
                _ if keys.is_empty() => return Err(malformed("an empty run")),
                SHORT_KEY_BYTES => Keys::Short(keys.as_chunks().0),
                32 => Keys::Whole(keys.as_chunks().0),
                _ => return Err(malformed("keys of an unknown length")),
            };
            all.push(Asked::Lows { tree: TreeId(tree), with_path: with_path == 1, keys });
            count += keys.count();
        } else {
            let query;
            (query, message) = postcard::take_from_bytes(message).map_err(malformed)?;
            all.push(Asked::One(query));
            count += 1;
        }
        if count > MAX_QUERIES {
            return Err(Code::InvalidArgument.because("a request for too many records"));
        }
    }
    Ok(all)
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
    use forkwood_trees::{BlockNumber, LeafIndex};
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

    fn listed(message: &[u8]) -> Vec<Query> {
        let of = |asked| match asked {
            Asked::One(query) => vec![query],
            Asked::Lows { tree, with_path, keys } => {
                let query = |at| Query { with_path, ..Query::key(tree, Search::Low, keys.get(at)) };
                (0..keys.count()).map(query).collect()
            }
        };
        take_queries(message).unwrap().into_iter().flat_map(of).collect()
    }

    #[test]
    fn golden_bytes() {
        let key = Query::key(TreeId(1), Search::Low, Field::new([8; 32]));
        let queries =
            [Query { with_path: true, ..key }, Query::record(TreeId(2), Record::Group(3))];
        let mut message = Vec::new();
        put_queries(&queries, false, &mut message);
        assert_eq!(message, [&[1, 1, 0, 32][..], &[8; 32], &[1], &[2, 0, 0, 3, 0]].concat());
        assert_eq!(listed(&message), queries);
        let (mut short, mut whole) = (Vec::new(), Vec::new());
        put_queries(&queries, true, &mut short);
        assert_eq!(short, [&[255, 1, 1, 8, 1, 0][..], &[8; 8], &[2, 0, 0, 3, 0]].concat());
        let largest = Field::new(std::array::from_fn(|at| if at < 8 { 8 } else { 255 }));
        let wanted = Wanted::Key(Search::Low, largest);
        assert_eq!(listed(&short), [Query { wanted, ..queries[0] }, queries[1]]);
        put_queries(&[key; 32], false, &mut whole);
        assert_eq!(whole, [&[255, 1, 0, 32, 32, 0][..], &[8; 1024]].concat());
        assert_eq!(listed(&whole), [key; 32]);
        (1..whole.len()).for_each(|end| assert!(take_queries(&whole[..end]).is_err()));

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
        put_queries(
            &[Query::record(TreeId(0), Record::Group(0)); MAX_QUERIES],
            false,
            &mut message,
        );
        assert_eq!(take_queries(&message).unwrap().len(), MAX_QUERIES);
        message.extend_from_within(..5);
        assert_eq!(take_queries(&message).err().unwrap().message, "a request for too many records");
    }
}
