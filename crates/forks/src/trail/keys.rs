//! The ordered index of the keys that one segment added, readable as of any earlier moment.
//!
//! It holds only places in the segment's changes, each with the top bits of its key. Those settle
//! nearly every comparison, in a few cache lines that load side by side.

use super::gaps::Gaps;
use super::log::Change;
use forkwood_disk::Prefetch;
use forkwood_trees::Field;

const CHUNK_ENTRIES: usize = 64;
const CACHE_LINE_BYTES: usize = 64;

/// A key and its index, which is the order of the entries.
type Name = (Field, u64);

#[derive(Clone)]
struct Chunk {
    len: usize,
    /// Lets a cursor far behind the segment's end pass over what it cannot see.
    oldest: u32,
    /// The top bits of each entry's key. Past `len` they are the largest value.
    tops: [u32; CHUNK_ENTRIES],
    places: [u32; CHUNK_ENTRIES],
}

#[derive(Clone, Default)]
pub(super) struct Keys {
    /// The first name of each chunk but the first, and its top bits.
    fences: Vec<Name>,
    fence_tops: Vec<u32>,
    #[expect(clippy::vec_box, reason = "a split moves the chunks after it")]
    chunks: Vec<Box<Chunk>>,
    gaps: Gaps,
}

impl Keys {
    /// Enters the last of `changes`.
    pub fn add(&mut self, changes: &[Change]) {
        self.gaps.add(changes);
        let place = changes.len() as u32 - 1;
        if self.chunks.is_empty() {
            self.chunks.push(Chunk::new(&[], &[]));
        }
        let name = name_of(changes, place);
        let (at, within) = self.seek(changes, name);
        let chunk = &mut *self.chunks[at];
        for (list, new) in [(&mut chunk.tops, top(&name.0)), (&mut chunk.places, place)] {
            list.copy_within(within..chunk.len, within + 1);
            list[within] = new;
        }
        (chunk.len, chunk.oldest) = (chunk.len + 1, chunk.oldest.min(place));
        if chunk.len == CHUNK_ENTRIES {
            let (tops, places) = (chunk.tops, chunk.places);
            let [tops, places] = [&tops, &places].map(|list| list.split_at(CHUNK_ENTRIES / 2));
            self.chunks[at] = Chunk::new(tops.0, places.0);
            self.chunks.insert(at + 1, Chunk::new(tops.1, places.1));
            self.fences.insert(at, name_of(changes, places.1[0]));
            self.fence_tops.insert(at, tops.1[0]);
        }
    }

    /// Starts loading the chunk where `key` is likely to go.
    #[inline]
    pub fn prefetch(&self, key: &Field) {
        self.gaps.prefetch(key);
        let at = self.fence_tops.partition_point(|&other| other < top(key));
        let Some(chunk) = self.chunks.get(at) else { return };
        let start = std::ptr::from_ref::<Chunk>(chunk).cast::<u8>();
        for offset in (0..size_of::<Chunk>()).step_by(CACHE_LINE_BYTES) {
            Prefetch::hint(start.wrapping_add(offset));
        }
    }

    /// Among the first `seen` changes, the one that added the largest key at most `key`. It may be
    /// left out if it has never been that key's low leaf.
    pub fn low<'a>(&self, changes: &'a [Change], key: Field, seen: u32) -> Option<&'a Change> {
        self.chunks.first().filter(|_| self.gaps.may_cover(&key))?;
        let (at, within) = self.seek(changes, (key, u64::MAX));
        let earlier = self.chunks[..at].iter().rev().filter(|chunk| chunk.oldest < seen);
        let places = self.chunks[at].places[..within].iter().rev();
        let mut places = places.chain(earlier.flat_map(|c| c.places[..c.len].iter().rev()));
        places.find(|&&place| place < seen).map(|&place| &changes[place as usize])
    }

    /// The lowest index at or after `from` with this key, among the first `seen` changes.
    pub fn find(&self, changes: &[Change], key: Field, from: u64, seen: u32) -> Option<u64> {
        self.chunks.first().filter(|_| self.gaps.may_have(&key))?;
        let (at, within) = self.seek(changes, (key, from));
        let (at, within) = if within < self.chunks[at].len { (at, within) } else { (at + 1, 0) };
        let chunk = self.chunks.get(at)?;
        // Indices rise with changes, so if the first is out of sight then so are the rest.
        let is_near = chunk.tops[within] == top(&key) && chunk.places[within] < seen;
        let (found, index) = is_near.then(|| name_of(changes, chunk.places[within]))?;
        (found == key).then_some(index)
    }

    /// The chunk and the place in it where `name` is or would go.
    fn seek(&self, changes: &[Change], name: Name) -> (usize, usize) {
        let wanted = top(&name.0);
        let mut at = self.fence_tops.partition_point(|&other| other < wanted);
        if self.fence_tops.get(at) == Some(&wanted) {
            let ties = self.fence_tops[at..].partition_point(|&other| other == wanted);
            at += self.fences[at..at + ties].partition_point(|fence| *fence <= name);
        }
        let chunk = &self.chunks[at];
        // Counting takes a few vector instructions, and unlike halving it loads all lines at once.
        let (mut below, mut up_to) = (0_u32, 0_u32);
        for &other in &chunk.tops {
            below += u32::from(other < wanted);
            up_to += u32::from(other <= wanted);
        }
        let ties = &chunk.places[below as usize..up_to as usize];
        (at, below as usize + ties.partition_point(|&place| name_of(changes, place) < name))
    }
}

impl Chunk {
    fn new(tops: &[u32], places: &[u32]) -> Box<Self> {
        let filled = |list: &[u32]| std::array::from_fn(|at| *list.get(at).unwrap_or(&u32::MAX));
        let oldest = places.iter().copied().fold(u32::MAX, u32::min);
        Box::new(Self { len: tops.len(), oldest, tops: filled(tops), places: filled(places) })
    }
}

#[inline]
fn name_of(changes: &[Change], place: u32) -> Name {
    let change = &changes[place as usize];
    (change.leaf.key, change.index)
}

/// The top bits of a key. They are kept below the largest value, which marks a free place.
#[inline]
fn top(key: &Field) -> u32 {
    ((key.word(0) >> 32) as u32).min(u32::MAX - 1)
}
