//! Passing the holders' pieces on, to an archive, a backup or a copy, which know of no holder.

use crate::Inner;
use bytes::Bytes;
use forkwood_sched as sched;
use forkwood_state::base::damage::Suspect;
use forkwood_state::piece::{Packed, Piece};
use forkwood_transfer::donors::Relayed;
use forkwood_transfer::peers::{Link, Request};
use forkwood_trees::{BlockNumber, Code, Error, Result, ServerId};
use std::sync::Arc;

impl Inner {
    /// A stripe as at `block`, or at a later final block. The error means that no other holder
    /// would help.
    pub(crate) async fn relay_piece(
        self: &Arc<Self>,
        piece: Piece,
        block: BlockNumber,
        asked: &[ServerId],
    ) -> Result<Relayed> {
        let base = &self.forest.base;
        base.layout(piece.tree)?;
        base.floor().ok_or_else(|| no_holder(piece))?;
        let manifest = base.manifest();
        self.chain.read().check_exists(block)?;
        if piece.row(manifest.sizes[piece.tree.at()]).is_empty() {
            return Ok(Relayed {
                holder: None,
                piece: Ok(self.advance(piece, block, None).await?),
            });
        }
        let holder = self.reader.holders_of(piece).into_iter().find(|id| !asked.contains(id));
        let holder = holder.ok_or_else(|| no_holder(piece))?;
        let request = Request::Piece { piece, block: manifest.folding.folded };
        let piece = match self.link_for(piece)?.ask::<Packed>(holder, &request).await {
            Ok(held) if held.block < block => self.advance(piece, block, Some(held)).await,
            held => held,
        };
        Ok(Relayed { holder: Some(holder), piece })
    }

    pub(crate) async fn relay_suspect(&self, holder: ServerId, suspect: Suspect) -> Result<Bytes> {
        let piece = suspect.piece;
        if !self.reader.holders_of(piece).contains(&holder) {
            return Err(no_holder(piece));
        }
        self.link_for(piece)?.ask_raw(holder, &Request::Suspect(Some(suspect))).await
    }

    async fn advance(
        self: &Arc<Self>,
        piece: Piece,
        block: BlockNumber,
        held: Option<Packed>,
    ) -> Result<Packed> {
        let inner = self.clone();
        sched::off_thread(move || inner.with_disk_state(|it| it.advance_piece(piece, block, held)))
            .await
    }

    fn link_for(&self, piece: Piece) -> Result<&Link> {
        self.link.get().ok_or_else(|| no_holder(piece))
    }
}

fn no_holder(piece: Piece) -> Error {
    Code::Unavailable.because(format!("it knows of no further holder of {piece}"))
}
