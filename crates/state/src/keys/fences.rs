//! A sorted list of entries in memory, laid out for a search that touches few cache lines.

use super::entry::{Entry, shared_bytes, word_after};
use std::hint::black_box;

/// How far off a guess may be. Among a segment's random keys it is off by about one.
const NEAR: usize = 3;

#[derive(Default)]
pub struct Fences {
    entries: Vec<Entry>,
    /// Copies of the first and the last fence, which every search needs.
    ends: Option<[Entry; 2]>,
    /// For each entry, the eight bytes after the `shared` ones that all have in common.
    words: Vec<u64>,
    shared: usize,
    first_word: u64,
    /// How far apart the words would be if they were evenly spread, inverted.
    entries_a_word: f64,
}

impl Fences {
    pub fn new(entries: Vec<Entry>) -> Self {
        let (Some(&first), Some(&last)) = (entries.first(), entries.last()) else {
            return Self::default();
        };
        let shared = shared_bytes(&first.ceiling, &last.ceiling);
        let words: Vec<u64> = entries.iter().map(|e| word_after(&e.ceiling, shared)).collect();
        let (first_word, gaps) = (words[0], words.len() - 1);
        let entries_a_word = gaps as f64 / (words[gaps] - first_word).max(1) as f64;
        Self { entries, ends: Some([first, last]), words, shared, first_word, entries_a_word }
    }

    /// The last entry, at no cost of a cache miss. Not for an empty list.
    #[inline]
    pub fn end(&self) -> &Entry {
        &self.ends.as_ref().expect("the list is not empty")[1]
    }

    /// How many entries are below `probe`.
    #[inline]
    pub fn rank(&self, probe: &Entry) -> usize {
        match &self.ends {
            Some([_, last]) if last < probe => self.entries.len(),
            Some([first, _]) if first < probe => {
                let word = word_after(&probe.ceiling, self.shared);
                let start = self.words_below(word);
                if self.words[start] > word {
                    return start;
                }
                let ties = self.words[start..].partition_point(|&other| other == word);
                start + self.entries[start..start + ties].partition_point(|entry| entry < probe)
            }
            _ => 0,
        }
    }

    /// Starts to load what [`Self::rank`] and its caller are likely to read. Not for an empty list.
    #[inline]
    pub fn touch(&self, probe: &Entry) {
        let guess = self.guess(word_after(&probe.ceiling, self.shared));
        black_box((self.words[guess], self.entries[guess].known()));
    }

    /// Halving a large list misses the cache at nearly every step. Hashed and counted keys are
    /// evenly spread, so this looks around a guess first.
    #[inline]
    fn words_below(&self, word: u64) -> usize {
        let (guess, words) = (self.guess(word), &self.words[..]);
        let start = guess.saturating_sub(NEAR);
        let end = words.len().min(guess + 1 + NEAR);
        if (start > 0 && words[start] >= word) || words[end - 1] < word {
            return words.partition_point(|&other| other < word);
        }
        start + words[start..end].partition_point(|&other| other < word)
    }

    #[inline]
    fn guess(&self, word: u64) -> usize {
        let guess = word.saturating_sub(self.first_word) as f64 * self.entries_a_word;
        (guess as usize).min(self.words.len() - 1)
    }
}

impl std::ops::Deref for Fences {
    type Target = [Entry];

    #[inline]
    fn deref(&self) -> &[Entry] {
        &self.entries
    }
}
