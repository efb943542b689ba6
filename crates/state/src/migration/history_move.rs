//! Releases up to 0.4.0 kept an archive's history inside its data directory.

use crate::archive::Archive;
use crate::directory::{HistoryPlace, entries};
use forkwood_disk::{Disk, is_attached, is_link};
use forkwood_trees::Result;

impl HistoryPlace {
    /// Moves a history here that a release up to 0.4.0 has begun inside the data directory. One that
    /// cannot be moved stays. After a crash, [`HistoryPlace::link`] finishes the move.
    pub fn take_over_from_old_release(&self, disk: &Disk) -> Result<()> {
        if disk.is_simulated() || is_attached(&self.link) || !Archive::is_to_move(&self.data_dir)? {
            return Ok(());
        }
        let move_out = || {
            if is_link(&self.path)? || self.path.try_exists()? {
                return Err(self.refusal("something else is there"));
            }
            if entries(&self.link)?.iter().any(|name| is_attached(&self.link.join(name))) {
                return Err(self.refusal("this one has links or mounts in it"));
            }
            self.check_may_take_over()?;
            // First, since a full disk may refuse it.
            let draft = self.draft_link(disk)?;
            let moved = disk.rename(&self.link, &self.path);
            moved.inspect_err(|_| drop(disk.remove(&draft)))?;
            Ok(draft)
        };
        match move_out() {
            Ok(draft) => {
                disk.create_dir(&self.path)?;
                disk.rename(&draft, &self.link)?;
                disk.sync_dir(&self.data_dir)?;
                let path = self.path.display();
                tracing::warn!("the history is now in {path}; copy it with the data directory");
            }
            Err(error) => {
                tracing::warn!(%error, "the history stays in the data directory, and goes with it")
            }
        }
        Ok(())
    }
}
