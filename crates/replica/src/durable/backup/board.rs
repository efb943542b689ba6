//! What a voter has heard from backups. It is only in memory, since they say it again and again.

use forkwood_trees::{BlockNumber, Code, ExtentLevel, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

/// Each name is a series of a metric.
const MOST_LAGS: usize = 16;
const MOST_NOTES: usize = 4096;
const MOST_NAME_BYTES: usize = 255;

/// What the writer of one share says of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    /// From 1 to `shares`.
    pub share: u16,
    pub shares: u16,
    /// Drawn for the writer's directory.
    pub writer: u64,
    pub stage: Stage,
}

/// A `round` is drawn by each run of the first share's writer, which copies the chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// Nothing that others may count on.
    Working,
    /// The first writer keeps every layer after `folded`, and awaits extents of this size.
    Begun { round: u64, folded: BlockNumber, level: ExtentLevel },
    /// The share is durable, with its extents as of a block that this round can use.
    Written { round: u64, block: BlockNumber },
    /// The first writer has a chain that fits every share.
    Complete { round: u64 },
}

/// A note, and how long ago it was posted.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Notice {
    pub note: Note,
    pub age: Duration,
}

impl Notice {
    /// A writer that has been silent for this long may be gone.
    pub const LIFE: Duration = Duration::from_secs(10);
}

/// Each value with when it was heard.
type Dated<K, V> = BTreeMap<K, (V, Instant)>;

#[derive(Default)]
pub struct Board {
    lags: Mutex<Dated<String, Duration>>,
    /// By the backup's name, its count of shares, and the share.
    notes: Mutex<Dated<(String, u16, u16), Note>>,
}

impl Board {
    pub fn note_lag(&self, name: String, lag: Duration) -> Result<()> {
        check_name(&name)?;
        put(&mut self.lags.lock(), name, lag, MOST_LAGS);
        Ok(())
    }

    /// The lag of a backup that has fallen silent goes on growing.
    pub fn lags(&self) -> Vec<(String, Duration)> {
        let lags = self.lags.lock();
        lags.iter()
            .map(|(name, (lag, at))| (name.clone(), lag.saturating_add(at.elapsed())))
            .collect()
    }

    /// Refuses the note while another directory's writer has the same share.
    pub fn post(&self, name: String, note: Note) -> Result<Vec<Notice>> {
        check_name(&name)?;
        let (mut notes, Note { share, shares, .. }) = (self.notes.lock(), note);
        let key = |share| (name.clone(), shares, share);
        if let Some((other, at)) = notes.get(&key(share))
            && other.writer != note.writer
            && at.elapsed() < Notice::LIFE
        {
            return Err(Code::InvalidArgument.because(format!(
                "another command is writing share {share} of {shares} of a backup named `{name}`"
            )));
        }
        let earlier = notes.get(&key(share)).map(|(earlier, _)| earlier.stage);
        let is_late = matches!(note.stage, Stage::Begun { round, .. } if earlier == Some(Stage::Complete { round }));
        if !is_late {
            put(&mut notes, key(share), note, MOST_NOTES);
        }
        let all = notes.range(key(1)..=key(if share == 1 { u16::MAX } else { 1 }));
        Ok(all.map(|(_, &(note, at))| Notice { note, age: at.elapsed() }).collect())
    }
}

pub fn check_name(name: &str) -> Result<()> {
    let long = || Code::InvalidArgument.because("the name of the backup is too long");
    (name.len() <= MOST_NAME_BYTES).then_some(()).ok_or_else(long)
}

/// Past `most`, the oldest makes way.
fn put<K: Ord + Clone, V>(map: &mut Dated<K, V>, key: K, value: V, most: usize) {
    map.insert(key, (value, Instant::now()));
    if map.len() > most {
        let oldest = map.iter().min_by_key(|(_, (_, at))| *at).map(|(key, _)| key.clone());
        map.remove(&oldest.expect("one was just put in"));
    }
}

#[test]
fn a_share_has_one_writer_and_backups_of_other_names_or_counts_are_apart() {
    let board = Board::default();
    let post = |name: &str, share, shares, writer| {
        let note = Note { share, shares, writer, stage: Stage::Working };
        board.post(name.into(), note).map(|notices| notices.len()).ok()
    };
    assert_eq!([post("a", 1, 2, 7), post("a", 2, 2, 8), post("a", 1, 2, 7)], [1, 1, 2].map(Some));
    assert_eq!(
        [post("a", 2, 2, 9), post("b", 2, 2, 9), post("a", 2, 3, 9)],
        [None, Some(0), Some(0)]
    );
}
