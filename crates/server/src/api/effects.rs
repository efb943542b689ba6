//! Checks that a success is the command's own.
//!
//! The log gives an attempt its first verdict, whichever command comes under that id later, and
//! keeps no command to compare with. But what a rewind or a finalization did is never undone, so
//! the chain shows whether it has happened.

use crate::state::node::Node;
use forkwood_store::{Command, Setting, Store};
use forkwood_trees::{BlockNumber, Code, Header, Result};

#[derive(Clone, Copy)]
pub(super) enum Effect {
    Rewound { from: BlockNumber, to: BlockNumber },
    Finalized(BlockNumber),
}

impl Effect {
    pub fn of(command: &Command) -> Option<Self> {
        match *command {
            Command::Rewind { from, to, .. } | Command::RewindIf { from, to, .. } => {
                Some(Self::Rewound { from, to })
            }
            Command::Administer { setting: Setting::Finalize(block), .. } => {
                Some(Self::Finalized(block))
            }
            _ => None,
        }
    }

    /// `tip` is the header that the attempt's verdict has.
    pub async fn check(self, node: &Node, tip: &Header) -> Result<()> {
        let tip = tip.number;
        let shows = async |store: Store| store.look_up(move |it| self.shows_in(it, tip)).await?;
        if let Ok(store) = node.replica.store()
            && shows(store).await == Ok(true)
        {
            return Ok(());
        }
        // The verdict may be a peer's, and this server behind it.
        match async { shows(node.replica.current().await?).await }.await {
            Ok(true) => Ok(()),
            Err(error) if error.code != Code::BlockNotFound => {
                Err(Code::OutcomeUnknown.because(error.message))
            }
            _ => Err(Code::InvalidArgument.because("its attempt has been used for something else")),
        }
    }

    fn shows_in(self, store: &Store, tip: BlockNumber) -> Result<bool> {
        let is_canonical = |block: &Header| -> Result<bool> {
            Ok(store.canonical_at(block.height)?.is_some_and(|it| it.number == block.number))
        };
        Ok(match self {
            Self::Rewound { from, to } => {
                tip == to && (from == to || !is_canonical(&*store.header(from)?)?)
            }
            Self::Finalized(block) => {
                let block = store.header(block)?;
                block.height <= store.chain().finalized.height && is_canonical(&block)?
            }
        })
    }
}
