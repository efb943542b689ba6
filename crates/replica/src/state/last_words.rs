//! What its peers last told a server that is about to stop.

use crate::schema::load_reports::SILENCE;
use forkwood_proto::proto::ServerStatus;
use forkwood_trees::ServerId;
use parking_lot::Mutex;
use std::{collections::BTreeMap, time::Instant};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Word {
    /// It runs, and is not about to stop.
    pub stays: bool,
    pub serves: bool,
    /// It stays, and will serve once it has caught up.
    pub joins: bool,
}

impl From<ServerStatus> for Word {
    fn from(it: ServerStatus) -> Self {
        let joins = (it.joining || it.returning) && !it.draining;
        Self { stays: !it.draining, serves: it.serves(), joins }
    }
}

#[derive(Default)]
pub struct LastWords(Mutex<BTreeMap<ServerId, (Word, Instant)>>);

impl LastWords {
    pub fn note(&self, id: ServerId, word: Word) -> Word {
        self.0.lock().insert(id, (word, Instant::now()));
        word
    }

    /// A word stands for longer than any break that a fork outlasts.
    pub fn of(&self, id: ServerId) -> Option<Word> {
        self.0.lock().get(&id).filter(|(_, at)| at.elapsed() < SILENCE).map(|(word, _)| *word)
    }
}
