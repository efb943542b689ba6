//! What a store lends to a peer that copies or repairs: layers, pieces, its state and its archive.

use crate::{Inner, Store};
use bytes::Bytes;
use forkwood_disk::PAGE_BYTES;
use forkwood_sched as sched;
use forkwood_state::archive::Span;
use forkwood_state::base::Cut;
use forkwood_state::disk_state::DiskState;
use forkwood_state::layer::Layer;
use forkwood_state::layer::set::LayerSet;
use forkwood_state::piece::Piece;
use forkwood_transfer::peers::copy::{ArchiveRequest, CopyRequest, DonorKind, LentSpan, Start};
use forkwood_transfer::peers::encode;
use forkwood_trees::{BlockNumber, Code, Header, Result};
use std::ops::Range;
use std::sync::{Arc, atomic::Ordering::Relaxed};

/// How often a piece is read before giving up, if a fold begins under each read.
const PIECE_READS: usize = 8;

impl Store {
    /// Says that the disk has `bytes` to spare. That bounds the layers that are written ahead of their
    /// commits, those that are kept for a peer's copy, and those kept for servers that lag.
    pub fn limit_to_spare_room(&self, bytes: u64) {
        self.inner.sessions.end_larger_than(bytes);
        self.inner.forest.drafts.spare_bytes.store(bytes, Relaxed);
    }
}

impl Inner {
    /// One step of a peer's copy of the state. It blocks.
    pub(crate) fn lend(&self, request: CopyRequest) -> Result<Bytes> {
        let sessions = &self.sessions;
        Ok(match request {
            CopyRequest::Start(session) => {
                let folded = sessions.start(session)?;
                let folded = self.look_up(|chain| chain.header(folded)).read()?;
                let floor = self.forest.base.floor();
                let keeps_layers = floor.is_some_and(|floor| folded.number <= floor.drop_to);
                encode(&Start {
                    genesis: self.forest.genesis.clone(),
                    folded: Header::clone(&folded),
                    parts: self.forest.base.cut().parts(),
                    donor: match self.archived {
                        Some(_) if !keeps_layers => DonorKind::Archive,
                        None if self.reads_old_parts() => DonorKind::Share,
                        _ => DonorKind::Other,
                    },
                })
            }
            CopyRequest::FoldedLayers { session, after } => {
                // The copy may have begun on another donor, whose blocks this chain never gets.
                let is_known = self.chain.read().if_canonical(after)?.is_ok();
                encode(&if is_known { sessions.folded_after(session, after)? } else { None })
            }
            CopyRequest::Rest(session) => {
                let (chain, oldest, layer_set) = self.at_rest()?;
                encode(&sessions.lend_rest(session, chain, oldest, &layer_set)?)
            }
            CopyRequest::File { session, file, offset } => {
                encode(&sessions.read(session, file, offset)?)
            }
            CopyRequest::Order { session, block } => {
                self.chain.read().check_exists(block)?;
                sessions.note_reached(session, block);
                // The session gets it before its file is deleted.
                let on_disk = self.orders.read_unmatched(block)?.map(|order| order.0);
                encode(&on_disk.map_or_else(|| sessions.order(session, block), |it| Ok(Some(it)))?)
            }
            CopyRequest::HasPassed(block) => {
                let chain = self.chain.read();
                encode(&(block <= chain.oldest().number && chain.if_canonical(block)?.is_ok()))
            }
            CopyRequest::Pin { session, keep_from } => {
                let view = loop {
                    let oldest = self.chain.read().oldest().number;
                    let view = self.view(Some(oldest));
                    if self.chain.read().oldest().number == oldest {
                        break view?;
                    }
                };
                let header = encode(&*view.block.header);
                sessions
                    .pin(session, view.block.header.number, Box::new(view), keep_from)
                    .map(|()| header)?
            }
            CopyRequest::Genesis => encode(&self.forest.genesis),
            CopyRequest::Return(session) => {
                sessions.end(session);
                encode(&())
            }
        })
    }

    /// Whether it lacks leaves, and not because it has left them to holders.
    fn reads_old_parts(&self) -> bool {
        let base = &self.forest.base;
        base.is_a_share() || base.cut() == Cut::TopOnly && self.reader.holdings().is_empty()
    }

    /// The chain file, the oldest readable block and the layers, as of one moment between two
    /// commands. It blocks.
    fn at_rest(&self) -> Result<(Bytes, BlockNumber, Arc<LayerSet>)> {
        let _no_command = self.writer.blocking_lock();
        let oldest = self.chain.read().oldest().number;
        Ok((self.chain_log.snapshot()?, oldest, self.forest.layer_set.load_full()))
    }

    /// What a layer's body has of `bytes`, from the window or from an archive.
    pub(crate) async fn lend_layer(&self, block: BlockNumber, bytes: Range<u64>) -> Result<Bytes> {
        let body = match self.layer_for_peers(block) {
            Ok(layer) => layer.body(),
            Err(error) => {
                let archive = self.archived.as_ref().map(|archived| &archived.archive);
                let span = archive.and_then(|it| it.span_with_layer(block)).ok_or(error)?;
                return self.archived_bytes(&span, block, bytes).await;
            }
        };
        let end = bytes.end.min(body.len() as u64);
        let bytes = body.slice(bytes.start.min(end) as usize..end as usize);
        // The bytes are mapped, and a cold page must not stall a thread that sends heartbeats.
        let warm = move || {
            forkwood_disk::read_ahead(&bytes);
            std::hint::black_box(bytes.iter().step_by(PAGE_BYTES).max());
            bytes
        };
        Ok(sched::off_thread(warm).await)
    }

    /// `BlockPruned` only if this store will never have the layer again.
    fn layer_for_peers(&self, block: BlockNumber) -> Result<Arc<Layer>> {
        let has_had = self.chain.read().check_exists(block).is_ok();
        match self.forest.layer_set.load().layers.get(&block) {
            Some(layer) => Ok(layer.clone()),
            None if has_had => Err(Code::BlockPruned.because(format!("layer {block} is pruned"))),
            None => Err(Code::Unavailable.because(format!("layer {block} is not here yet"))),
        }
    }

    /// Shows `read` what is on this store's disk just now.
    pub(crate) fn with_disk_state<T>(&self, read: impl FnOnce(DiskState) -> T) -> T {
        let layer_set = self.forest.layer_set.load_full();
        read(DiskState { base: &self.forest.base, chain: &self.chain, layer_set: &layer_set })
    }

    /// Encodes a piece for a peer. It reads again if a fold began under the read. It blocks.
    pub(crate) fn lend_piece(&self, piece: Piece, block: BlockNumber) -> Result<Bytes> {
        for _ in 0..PIECE_READS {
            if let Some(packed) = self.with_disk_state(|state| state.lend_piece(piece, block))? {
                return Ok(encode(&packed));
            }
        }
        Err(Code::Unavailable.because(format!("folds keep overtaking the read of {piece}")))
    }

    /// What the body of a block within `span` has of `bytes`.
    async fn archived_bytes(
        &self,
        span: &Span,
        block: BlockNumber,
        bytes: Range<u64>,
    ) -> Result<Bytes> {
        let height = self.look_up(|chain| chain.header(block)).fetch().await?.height;
        let canonical = self.look_up(|chain| chain.canonical_at(height)).fetch().await?;
        if canonical.is_none_or(|header| header.number != block) {
            return Err(Code::BlockPruned.because(format!("a rewind dropped block {block}")));
        }
        span.read_body(block, bytes).await
    }

    /// One step of a peer's copy of the archive. It blocks.
    pub(crate) fn lend_archive(&self, request: ArchiveRequest) -> Result<Bytes> {
        let spans = self.archived.as_ref().map(|it| it.archive.spans()).unwrap_or_default();
        let lacking = || Code::BlockPruned.because("this server's archive does not have that");
        Ok(match request {
            ArchiveRequest::Spans => {
                let lend = |span: &Arc<Span>| {
                    let origin = span.origin();
                    let first = span.first();
                    let last = span.last();
                    LentSpan { origin, first, last, files: span.base_files() }
                };
                encode(&Vec::from_iter(spans.iter().map(lend)))
            }
            ArchiveRequest::BaseFile { origin, file, offset } => {
                let span = spans.iter().find(|span| span.origin() == origin).ok_or_else(lacking)?;
                encode(&Bytes::from(span.read_base_file(&file, offset)?))
            }
        })
    }
}
