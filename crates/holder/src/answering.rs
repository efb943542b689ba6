//! What a holder does for its peers: answering queries, and lending pieces.

use crate::LocalStore;
use crate::copies::{Entry, ExtentCopy, Standing};
use crate::cut_fold::leaves_of;
use crate::{Holder, Inner};
use bytes::Bytes;
use forkwood_sched as sched;
use forkwood_state::base::damage::Suspect;
use forkwood_state::base::layout::Layout;
use forkwood_state::base::{Cut, Record};
use forkwood_state::piece::{Content, Piece, Tier};
use forkwood_state::record::Group;
use forkwood_transfer::donors::Holdings;
use forkwood_transfer::peers::{Request, decode, encode};
use forkwood_transfer::slice::Crown;
use forkwood_trees::{BlockNumber, Code, Leaf, MAX_TREE_SIZE, Result};

impl Holder {
    /// Answers what a store or another holder gave to its `Peers::ask`. Only trusted servers may be
    /// let in.
    pub async fn answer(&self, request: Bytes) -> Result<Bytes> {
        self.answer_decoded(decode(&request)?).await
    }

    /// Answers a fork server's message of queries. Only trusted servers may be let in.
    pub async fn answer_queries(&self, message: &[u8]) -> Result<Bytes> {
        forkwood_spread::answer(&self.inner.here, message).await
    }

    /// [`Holder::answer`] and [`LocalStore::answer`] in one, for a server that has both roles.
    pub async fn answer_beside(&self, store: &impl LocalStore, bytes: Bytes) -> Result<Bytes> {
        let is_here = |piece| self.inner.lendable(piece).is_ok();
        match decode(&bytes)? {
            Request::Holdings => {
                Ok(encode(&self.inner.holdings().and(Holdings::of_base(store.base()))))
            }
            request @ Request::Read(_) => self.answer_decoded(request).await,
            request @ (Request::Piece { piece, .. }
            | Request::Suspect(Some(Suspect { piece, .. })))
                if is_here(piece) =>
            {
                self.answer_decoded(request).await
            }
            _ => store.answer(bytes).await,
        }
    }

    async fn answer_decoded(&self, request: Request) -> Result<Bytes> {
        let inner = &self.inner;
        match request {
            Request::Read(message) => self.answer_queries(&message).await,
            Request::Holdings => Ok(encode(&inner.holdings())),
            Request::Piece { piece, block } => {
                let inner = inner.clone();
                sched::off_thread(move || inner.lend(piece, block)).await
            }
            Request::Suspect(Some(suspect)) => {
                inner.lendable(suspect.piece)?;
                inner.here.suspect(Suspect { block: None, ..suspect });
                Ok(encode(&()))
            }
            _ => Err(Code::InvalidArgument.because("a holder has no chain and no layers")),
        }
    }
}

impl Entry {
    /// Even a copy that is damaged or behind may have what no other has. Its pieces are proved.
    fn lends(&self) -> bool {
        self.standing != Standing::Foreign
            && self.copy.as_ref().is_some_and(|it| it.crown.is_some())
    }
}

impl Inner {
    fn holdings(&self) -> Holdings {
        let copies = self.copies(Entry::lends);
        Holdings::of(Cut::Extents(self.level), copies.iter().map(|copy| copy.part.id))
    }

    pub(crate) fn lendable(&self, piece: Piece) -> Result<ExtentCopy> {
        let extent = piece.part(self.here.layout(piece.tree)?.cut).extent();
        let is_possible = piece.tier == Tier::Stripe && !piece.row(MAX_TREE_SIZE).is_empty();
        let entry = extent.filter(|_| is_possible).map(|extent| self.entry(extent));
        let lacking = || Code::Unavailable.because(format!("this holder does not have {piece}"));
        entry.filter(Entry::lends).and_then(|entry| entry.copy).ok_or_else(lacking)
    }

    /// The piece as at the holder's own block, unless that is older than `block`. It blocks.
    fn lend(&self, piece: Piece, block: BlockNumber) -> Result<Bytes> {
        let _no_fold = self.folding.read();
        let copy = self.lendable(piece)?;
        let content = match copy.folding().is_under_way() {
            true => self
                .finished(&copy)
                .filter(|it| it.coming.is_some())
                .and_then(|it| it.content(piece)),
            false => self.content(&copy, piece),
        };
        let content = content.filter(|it| it.block >= block);
        let late = || Code::Unavailable.because(format!("it has yet to fold {piece} to {block}"));
        Ok(encode(&content.ok_or_else(late)?.pack(self.here.layouts[piece.tree.at()].kind)))
    }

    /// A stripe as the copy's files have it, if it has a crown and that stripe.
    pub(crate) fn content(&self, copy: &ExtentCopy, piece: Piece) -> Option<Content> {
        let layout = &self.here.layouts[piece.tree.at()];
        let stored = |position| self.stored_group(copy, layout, position);
        self.content_under(copy, copy.crown.as_deref()?, piece, stored)
    }

    pub(crate) fn content_under(
        &self,
        copy: &ExtentCopy,
        crown: &Crown,
        piece: Piece,
        group: impl FnMut(u64) -> Option<Vec<Leaf>>,
    ) -> Option<Content> {
        let (layout, hasher) =
            (&self.here.layouts[piece.tree.at()], &self.here.hashers[piece.tree.at()]);
        let Crown { block, state, .. } = *crown;
        let places = Some(piece.row(state.size)).filter(|places| !places.is_empty())?;
        // A page that cannot be read fails its checksums below.
        let _ = copy.part.warm_stripe(layout, piece.index);
        let path = piece.siblings(state.size).map(|at| Some(crown.node(at, hasher))).collect();
        Some(Content {
            piece,
            block,
            state,
            row: Content::row_of(layout.kind, places, group),
            path,
        })
    }

    /// Damage is noted.
    pub(crate) fn stored_group(
        &self,
        copy: &ExtentCopy,
        layout: &Layout,
        position: u64,
    ) -> Option<Vec<Leaf>> {
        let record = Record::Group(position);
        let read =
            |bytes: &[u8]| Group::decode(layout.kind, position, bytes).map(leaves_of(layout));
        let found = copy.part.with_record(layout, record, read);
        found.map_err(|error| self.here.damaged_record(layout.tree, record, error)).ok()
    }
}
