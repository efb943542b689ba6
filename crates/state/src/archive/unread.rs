//! What a span had when it was opened, and this process has yet to read.
//!
//! Damage counts only once it has been met. Spans open, and their blocks come to count, at any time,
//! so no pass can speak for the whole archive. Each span speaks for itself.

use super::compare::Rest;
use super::span::Span;
use forkwood_trees::BlockNumber;

#[derive(Clone, Copy, Default)]
pub(super) struct Unread {
    /// The newest block that was on the tapes. This process has written any later one.
    pub found: BlockNumber,
    /// The first state has been read, and the blocks up to this one.
    read_to: Option<BlockNumber>,
    /// Whether there may be damage that is not noted, so that repairs only make it seem sound.
    hides_damage: bool,
}

impl Span {
    /// Whether it can be taken at its word about being sound.
    pub fn is_read(&self) -> bool {
        let (last, is_sound) = (self.last(), self.is_sound());
        let Unread { found, read_to, hides_damage } = *self.unread.lock();
        read_to >= Some(last.min(found)) && !(hides_damage && is_sound)
    }

    /// Whether a comparison with a chain that is final up to `oldest` would add blocks of the tapes.
    pub fn awaits_comparison(&self, oldest: BlockNumber) -> bool {
        matches!(self.rest(), Rest::Ahead(written) if written <= oldest)
    }

    /// The block after which a reading may go on, or `None` if it must read all. Only one thread may
    /// call this and [`Span::note_read`].
    pub fn resume_reading(&self) -> Option<BlockNumber> {
        let is_sound = self.is_sound();
        let unread = &mut *self.unread.lock();
        if unread.hides_damage && is_sound {
            (unread.read_to, unread.hides_damage) = (None, false);
        }
        unread.read_to
    }

    /// Comes after all up to `last` has been read, and its damage noted.
    pub fn note_read(&self, last: BlockNumber) {
        self.unread.lock().read_to = Some(last);
    }

    pub(super) fn note_hidden_damage(&self) {
        self.unread.lock().hides_damage = true;
    }
}
