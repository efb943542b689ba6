//! Repairing the records of one piece, in the base and in the layers.

use super::{Repair, Repaired, Unrepaired};
use crate::donors::Unfetched;
use forkwood_state::base::damage::Suspect;
use forkwood_state::base::layout::Layout;
use forkwood_state::disk_state::DiskTree;
use forkwood_state::piece::{Content, Piece, Proved, Tier};
use forkwood_trees::{Code, Error};

/// Stripes on each side that are checked after one that was mostly unreadable.
const NEIGHBOURS: u64 = 8;

impl Repair<'_> {
    pub(super) fn suspect_piece(&mut self, suspect: Suspect) -> Repaired {
        let (state, piece) = (self.state, suspect.piece);
        let layout = state.base.layout(piece.tree)?;
        state.base.put_back(piece.part(layout.cut))?;
        let block = suspect.block.filter(|&block| state.can_read(block));
        let stored = state.tree(layout, block.unwrap_or(state.base.started()))?;
        let own = stored.content(piece);
        if own.row.is_empty() {
            return Ok(());
        }
        if let Some(proved) = own.prove(stored.hasher) {
            return self.overwrite(layout, &proved);
        }
        let is_held = state.base.part(piece.part(layout.cut)).is_ok();
        if is_held {
            self.suspect_neighbours(layout, &own);
        } else if let Some((_, donors)) = self.peers {
            // What was read from a holder may be at fault, as well as this server's layers.
            donors.tell_holders(suspect);
        }
        let proved = match self.fetch(&stored, own) {
            Err(_) if !is_held => return Ok(()),
            fetched => fetched?,
        };
        self.overwrite(layout, &proved)?;
        if is_held && !stored.is_sound(piece) {
            let why =
                format!("the peers have only block {}'s, which a fold will bring", proved.block);
            return Err(Unrepaired::PeersMovedOn(still_damaged(piece, &why)));
        }
        Ok(())
    }

    fn fetch(&self, stored: &DiskTree, own: Content) -> Result<Proved, Unrepaired> {
        let (state, piece) = (self.state, own.piece);
        let Some((_, donors)) = self.peers else {
            return Err(still_damaged(piece, "there is no peer").into());
        };
        let is_usable = |proved: &Proved| state.can_read(proved.block) && state.agrees_with(proved);
        let fetched = donors.fetch((piece, stored.block), stored.hasher, Some(own), &is_usable);
        fetched.map_err(|unfetched| match unfetched {
            Unfetched::TooNew(error) => {
                Unrepaired::PeersMovedOn(still_damaged(piece, &error.message))
            }
            Unfetched::Failed(error) => Unrepaired::Waiting(still_damaged(piece, &error.message)),
        })
    }

    /// Replaces the records that differ from `proved`.
    fn overwrite(&mut self, layout: &Layout, proved: &Proved) -> Repaired {
        let faults = self.state.tree(layout, proved.block)?.faults(proved)?;
        if !faults.in_base.is_empty() {
            self.state.base.restore(layout, &faults.in_base)?;
            let records = faults.in_base.len();
            tracing::warn!(records, "repaired {}", proved.piece);
            self.outcome.repaired += records as u64;
        }
        for &block in &faults.in_layers {
            self.replace_body(self.state.layer_set.layer(block)?)?;
        }
        Ok(())
    }

    /// Wide damage, as from a lost or shortened file, is followed without waiting for the scrub.
    fn suspect_neighbours(&self, layout: &Layout, own: &Content) {
        let unreadable = own.row.iter().filter(|leaf| leaf.is_none()).count();
        if own.piece.tier == Tier::Stripe && 2 * unreadable > own.row.len() {
            for distance in (1..=NEIGHBOURS).map(|step| step * layout.cut.stride()) {
                let sides =
                    [own.piece.index.checked_sub(distance), Some(own.piece.index + distance)];
                for index in sides.into_iter().flatten() {
                    self.state.base.check_stripe(layout, index);
                }
            }
        }
    }
}

fn still_damaged(piece: Piece, why: &str) -> Error {
    Code::Corrupt.because(format!("{piece} is damaged and not yet repaired: {why}"))
}
