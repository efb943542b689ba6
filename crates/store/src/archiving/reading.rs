//! Reading a whole history at full speed. Damage counts only once it has been met, and the scrub
//! takes days, so this comes before anyone relies on a history.

use crate::{Inner, Store};
use forkwood_sched::rest;
use forkwood_state::archive::Archive;
use forkwood_trees::{BlockNumber, Code, Error, Result};
use std::collections::BTreeSet;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

const RETRY_PAUSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Reading {
    /// Whether a pass has been asked for, and has yet to end.
    is_due: bool,
    /// `None` before the first pass has ended. What a pass read first is as old at its end as the
    /// pass was long, so it does for as long again, and a command that is repeated finds it done.
    fresh_until: Option<Instant>,
    failure: Option<Error>,
    /// The origins of the spans in which a pass has met more damage than they may remember. Such a
    /// one only seems sound after its repairs, until another pass.
    damaged: BTreeSet<BlockNumber>,
    /// Those that the pass under way is to clear.
    rereading: BTreeSet<BlockNumber>,
}

impl Reading {
    /// Why the history cannot be counted on, whatever is known of its damage.
    pub(crate) fn doubt(&self, archive: &Archive) -> Option<String> {
        let why = self.failure.as_ref().map_or(String::new(), |it| format!(": {}", it.message));
        self.is_unread(archive).then(|| format!("it has yet to read its history again{why}"))
    }

    fn is_unread(&self, archive: &Archive) -> bool {
        let was_damaged = |it| self.damaged.contains(&it) || self.rereading.contains(&it);
        self.fresh_until.is_none()
            || archive.spans().iter().any(|span| was_damaged(span.origin()) && span.is_sound())
    }

    pub(super) fn note_much_damage(&mut self, origin: BlockNumber) {
        self.damaged.insert(origin);
    }
}

impl Store {
    /// Has the history read, unless that is under way or has just ended.
    pub(crate) fn begin_to_read_history(&self) {
        if let Some(archived) = &self.inner.archived {
            let mut reading = archived.reading.lock();
            reading.is_due |= reading.fresh_until.is_none_or(|it| it < Instant::now());
        }
    }

    /// Whether that has ended. It fails if there is no use in waiting.
    pub(crate) fn has_read_history(&self) -> Result<bool> {
        let Some(archived) = &self.inner.archived else { return Ok(true) };
        let (hang, reading) = (self.inner.forest.options.disk.hang(), archived.reading.lock());
        match hang.map(|why| Code::Unavailable.because(why)).or(reading.failure.clone()) {
            Some(error) => Err(error),
            None => Ok(!reading.is_due && !reading.is_unread(&archived.archive)),
        }
    }
}

impl Inner {
    /// Makes a pass if one is due. A member's first is, since it does not know what has happened to
    /// its disk while it was stopped.
    pub(crate) fn read_history(&self, open: &AtomicBool) {
        let Some(archived) = &self.archived else { return };
        {
            let reading = &mut *archived.reading.lock();
            let is_unread = self.forest.options.announces && reading.is_unread(&archived.archive);
            if !reading.is_due && !is_unread {
                return;
            }
            reading.rereading.append(&mut reading.damaged);
        }
        let (began, mut bytes) = (Instant::now(), 0);
        let go_on = &mut |read| {
            bytes += read;
            rest(Duration::ZERO, open)
        };
        // An order that cannot be read is noted, as damage is.
        let orders = self.scrub_orders(go_on);
        let orders = if self.orders.faulty().is_empty() { orders } else { go_on(0) };
        if let Err(error) = orders.and_then(|()| self.scrub_archive(go_on)) {
            archived.reading.lock().failure = Some(error);
            return drop(rest(RETRY_PAUSE, open));
        }
        let took = began.elapsed();
        tracing::info!(bytes, ?took, "read the whole history");
        let reading = &mut *archived.reading.lock();
        let (fresh_until, damaged) =
            (Some(Instant::now() + took), std::mem::take(&mut reading.damaged));
        *reading = Reading { fresh_until, damaged, ..Reading::default() };
    }
}
