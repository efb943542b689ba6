//! Carrying what an archive knows of its damage over a restart.

use crate::Inner;
use crate::archiving::Archived;
use forkwood_sched::rest;
use forkwood_state::archive::Suspects;
use forkwood_trees::{Code, Result};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

const RETRY_PAUSE: Duration = Duration::from_secs(1);

impl Inner {
    /// Reads again what the last run had found damaged, and from then on keeps the file of that true.
    pub(crate) fn keep_suspects(&self, open: &AtomicBool) {
        let Some(archived) = &self.archived else { return };
        if archived.has_unread_suspects.load(SeqCst) {
            let saved = archived.saved_suspects.lock().clone();
            if self.read_again(archived, &saved, open).is_err() {
                return drop(rest(RETRY_PAUSE, open));
            }
            archived.has_unread_suspects.store(false, SeqCst);
        }
        let _or_else_at_the_next_tick = self.save_suspects();
    }

    /// It blocks.
    pub(crate) fn save_suspects(&self) -> Result<()> {
        let archived = self.archived.as_ref().filter(|it| !it.has_unread_suspects.load(SeqCst));
        let Some(Archived { archive, saved_suspects, .. }) = archived else { return Ok(()) };
        let (mut saved, known) = (saved_suspects.lock(), archive.suspects(self.orders.faulty()));
        if known != *saved && !archive.disk.is_read_only() {
            archive.save_suspects(&known)?;
            *saved = known;
        }
        Ok(())
    }

    /// Each read notes any damage that it meets.
    fn read_again(&self, archived: &Archived, saved: &Suspects, open: &AtomicBool) -> Result<()> {
        let go_on = || rest(Duration::ZERO, open);
        for block in saved.orders.numbers() {
            go_on()?;
            drop(self.orders.read_unmatched(block));
        }
        for span in archived.archive.spans() {
            let blocks = saved.layers.iter().map(|serial| self.chain.read().number_of(*serial));
            for block in blocks.filter(|block| span.has_layer(*block)) {
                match span.scrub_block(block) {
                    Err(error) if error.code != Code::Corrupt => return Err(error),
                    _ => go_on()?,
                }
            }
            if saved.bases.contains(&span.origin()) {
                let first = self.look_up(|chain| chain.header(span.first())).read()?;
                span.scrub_first(&first, &mut |_| go_on())?;
            }
        }
        Ok(())
    }
}
