//! A sorted list of entries in memory, laid out for a search that touches few cache lines.

use super::entry::{Entry, shared_bytes, word_after};

#[derive(Default)]
pub struct Fences {
    entries: Vec<Entry>,
    /// For each entry, the eight bytes after the `shared` ones that all have in common.
    words: Vec<u64>,
    shared: usize,
}

impl Fences {
    pub fn new(entries: Vec<Entry>) -> Self {
        let ends = entries.first().zip(entries.last());
        let shared = ends.map_or(0, |(first, last)| shared_bytes(&first.ceiling, &last.ceiling));
        let words = entries.iter().map(|entry| word_after(&entry.ceiling, shared)).collect();
        Self { entries, words, shared }
    }

    /// How many entries are below `probe`.
    #[inline]
    pub fn rank(&self, probe: &Entry) -> usize {
        match self.entries.first().zip(self.entries.last()) {
            Some((_, last)) if last < probe => self.entries.len(),
            Some((first, _)) if first < probe => {
                let word = word_after(&probe.ceiling, self.shared);
                let start = self.words.partition_point(|&other| other < word);
                if self.words[start] > word {
                    return start;
                }
                let ties = self.words[start..].partition_point(|&other| other == word);
                start + self.entries[start..start + ties].partition_point(|entry| entry < probe)
            }
            _ => 0,
        }
    }
}

impl std::ops::Deref for Fences {
    type Target = [Entry];

    #[inline]
    fn deref(&self) -> &[Entry] {
        &self.entries
    }
}
