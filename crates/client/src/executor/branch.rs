//! Branching a half-built block, to try several ways on from it side by side.

use super::{ExecutorView, Mode};
use forkwood_trees::{Code, Result};

impl ExecutorView {
    /// A second view with this one's state as of this call, open checkpoints included. It costs no
    /// round trip. From then on neither sees the other's changes, and each outlives the other.
    ///
    /// The two share their cache until either seals, so a key is fetched once for all branches.
    /// A branch's [`keys_read`](Self::keys_read) has what was read before this call, and its own.
    ///
    /// A branch sends no write, and holds nothing on a server, until a call needs its fork, as
    /// [`roots`](Self::roots), [`publish`](Self::publish) and [`commit`](Self::commit) do. That
    /// call takes one more round trip, and the servers must still have the base.
    ///
    /// Like a commit, a branch fails if it is made before the refusal of an earlier change has
    /// reached you. Its later calls then say so. A view whose commit has been called cannot be
    /// branched, nor can that of a dry run.
    pub fn branch(&self) -> Result<Self> {
        self.check_sound()?;
        let (base, local) = (&self.0.base, self.0.local.lock());
        self.check_not_frozen(&local)?;
        let reader = base.branch();
        let mode = match &self.0.mode {
            &Mode::Real { ref writer, items_per_write } => {
                let writer = writer.branch(base.client(), reader.fork_server.clone());
                if local.overlay.holds_items_back {
                    writer.expect_published();
                }
                Mode::Real { writer, items_per_write }
            }
            Mode::Verifying(verifying) => Mode::Verifying(verifying.branch()?),
            Mode::Dry(_) => return Err(Code::InvalidArgument.because("a dry run has no branches")),
        };
        Ok(Self::new(reader, local.overlay.clone(), mode))
    }
}
