//! A store among others: answering their requests.

#[cfg(test)]
mod golden;
mod key_lists;
mod lending;
mod mirroring;
mod relaying;
mod spare_time;

pub(crate) use spare_time::SpareTime;

use crate::{Inner, Store};
use bytes::Bytes;
use forkwood_forks::owner::Owner;
use forkwood_forks::publish::PublicationId;
use forkwood_forks::view::View;
use forkwood_forks::weight::Weight;
use forkwood_sched::{self as sched, Share};
use forkwood_spread::Network;
use forkwood_state::command::Candidate;
use forkwood_state::disk_state::DiskState;
use forkwood_transfer::donors::Holdings;
use forkwood_transfer::peers::copy::CopyRequest;
use forkwood_transfer::peers::publication::Announcement;
use forkwood_transfer::peers::{Link, Peers, Request, decode, encode};
use forkwood_transfer::slice::cut_slice;
use forkwood_trees::{Code, Error, Parent, Result, ServerId};
use std::sync::Arc;
use std::time::Duration;

/// How long a publication waits for this server to apply its base.
const BASE_TIMEOUT: Duration = Duration::from_millis(500);
/// How long it waits for a base that is a proposal, which may have to be fetched and run.
const PROPOSAL_TIMEOUT: Duration = Duration::from_millis(2500);

impl Store {
    /// Gives the store its peers, to repair damage from and to read a spread base from. Call it
    /// once, inside the runtime that is to carry the requests. `me` is this server's id.
    pub fn connect(&self, me: ServerId, peers: Arc<dyn Peers>) {
        self.connect_over(None, me, peers);
    }

    /// [`Store::connect`], with the connections that its reads of holders are to take.
    pub fn connect_over(
        &self,
        network: Option<Arc<dyn Network>>,
        me: ServerId,
        peers: Arc<dyn Peers>,
    ) {
        let link = self.inner.link.get_or_init(|| Link::new(peers));
        self.inner.proposals.server.get_or_init(|| me);
        self.inner.publications.connect(me, link);
        self.inner.reader.connect(link, network, &self.inner.chain);
    }

    /// Answers a message of queries from the parts of its base. Only trusted servers may be let in.
    pub async fn answer_queries(&self, message: &[u8]) -> Result<Bytes> {
        forkwood_spread::answer(&self.inner.forest.base, message).await
    }

    /// Answers what another store gave to its [`Peers::ask`]. Only trusted servers may be let in.
    pub async fn answer(&self, request: Bytes) -> Result<Bytes> {
        let inner = self.inner.clone();
        let base = &self.inner.forest.base;
        match decode(&request)? {
            Request::ReadParts(message) => self.answer_queries(&message).await,
            Request::Read(_) => Err(Code::Unavailable.because("this server holds no extent")),
            Request::Holdings => Ok(encode(&Holdings::of_base(&inner.forest.base))),
            Request::FinalHeader(block) => {
                let find = move |it: DiskState| Ok(encode(&it.final_header(block)?.as_deref()));
                sched::off_thread(move || inner.with_disk_state(find)).await
            }
            Request::CutSlice(request) => {
                let cut = move |state: DiskState| Ok(encode(&cut_slice(state, &request)?));
                sched::off_thread(move || inner.with_disk_state(cut)).await
            }
            Request::Piece { piece, block } => {
                sched::off_thread(move || inner.lend_piece(piece, block)).await
            }
            Request::RelayPiece { piece, block, asked } => {
                Ok(encode(&inner.relay_piece(piece, block, &asked).await?))
            }
            Request::RelaySuspect(holder, suspect) => inner.relay_suspect(holder, suspect).await,
            Request::Suspect(None) => {
                base.damage.lock().layers = true;
                Ok(encode(&()))
            }
            Request::Suspect(Some(suspect)) => {
                // One that lacks the piece would only pass the suspicion on, perhaps for ever.
                base.part(suspect.piece.part(base.layout(suspect.piece.tree)?.cut))?;
                base.suspect(suspect);
                Ok(encode(&()))
            }
            Request::Layer { block, bytes } => inner.lend_layer(block, bytes).await,
            Request::LayerInSpareTime { block, bytes, periods } => {
                inner.spare_time.wait(periods).await;
                inner.lend_layer(block, bytes).await
            }
            Request::Copy(request) => sched::off_thread(move || inner.lend(request)).await,
            Request::Archive(request) => {
                sched::off_thread(move || inner.lend_archive(request)).await
            }
            Request::Announce(announcement) => Ok(encode(&inner.hear_of(&announcement).await?)),
            Request::FindProposal(id) => Ok(encode(&inner.whereabouts(id).await?)),
            Request::ProposalSteps(id) => inner.proposal_steps(id).await,
            Request::PinBases(proposals) => Ok(encode(&inner.pin_bases(&proposals).await?)),
            Request::KeepProposal(id, publisher) => {
                Ok(encode(&inner.keep_spare_copy(id, Owner::Builder(publisher)).await?))
            }
            Request::Keys { publisher, base, lists, others } => {
                Ok(encode(&inner.take_passed_keys(publisher, base, lists, others).await?))
            }
            Request::HasOrder(block) => Ok(encode(&inner.order_to_lend(block).await?.is_some())),
            Request::Order(block) => (inner.order_to_lend(block).await?)
                .ok_or_else(|| Code::BlockPruned.because("it has no such order")),
            Request::Inventory => Ok(encode(&self.inventory().await?)),
            Request::Lasting => Ok(encode(&self.lasting().await?)),
            Request::ReadHistory { anew } => {
                if anew {
                    self.begin_to_read_history();
                }
                Ok(encode(&self.has_read_history()?))
            }
            Request::Offer(id, content) => {
                Ok(encode(&inner.publications.offer(id, content).await?))
            }
            Request::Slice(slice) => inner.publications.slice(slice).await,
            Request::Check(share, claim) => {
                let announcement = inner.publications.announcement(share.publication).await?;
                let view = inner.base_of(&announcement).await?.ok_or_else(behind)?;
                inner.publications.check(&view, share, claim).await
            }
            Request::OwnLayer(id) => Ok(encode(&inner.publications.own_layer(id).await?)),
            Request::Hail => Ok(encode(&())),
        }
    }

    /// When each step between a block's announcement and its commit has ended here, summed over the
    /// blocks. The counters are `published.PART.STEP.us` and `published.PART.STEP.count`.
    pub fn publication_times(&self) -> Vec<(String, u64)> {
        self.inner.publications.times()
    }

    /// Cuts the steps off `candidate` if they are those of a publication here, and names that. Only
    /// [`Store::restore_steps`] makes it a candidate again.
    pub fn abridge(&self, candidate: &mut Candidate) -> Option<PublicationId> {
        self.inner.publications.abridge(candidate)
    }

    /// Undoes a peer's [`Store::abridge`]. `None` if the publication's steps are not here.
    pub fn restore_steps(&self, candidate: &mut Candidate, id: PublicationId) -> Option<()> {
        self.inner.publications.restore_steps(candidate, id)
    }

    /// [`Store::answer`] for one who may copy this store, but is no server and has no say in it.
    pub async fn answer_backup(&self, request: Bytes) -> Result<Bytes> {
        match decode(&request)? {
            Request::Copy(_)
            | Request::Archive(_)
            | Request::Holdings
            | Request::FinalHeader(_)
            | Request::CutSlice(_)
            | Request::Piece { .. }
            | Request::Suspect(_)
            | Request::RelayPiece { .. }
            | Request::RelaySuspect(..)
            | Request::HasOrder(_)
            | Request::Order(_)
            | Request::Inventory
            | Request::Layer { .. } => self.answer(request).await,
            _ => Err(Code::PermissionDenied.because("that request is no part of a backup")),
        }
    }

    /// Whether the answer to this request fixes which blocks a backup has.
    pub fn fixes_a_backups_chain(request: &[u8]) -> bool {
        matches!(decode(request), Ok(Request::Copy(CopyRequest::Rest(_))))
    }
}

impl Inner {
    /// Relays a peer's publication from now on, and prepares for it if its base is here soon.
    pub(crate) async fn hear_of(self: &Arc<Self>, announcement: &Announcement) -> Result<()> {
        self.publications.hear(&self.forest, announcement)?;
        self.spare_time.note_announcement();
        // A server that is catching up has no time for the publication, and no use.
        let Some(view) = self.base_of(announcement).await? else { return Ok(()) };
        self.publications.prepare(&view, announcement)
    }

    /// `None` unless a publication's base is here soon.
    async fn base_of(self: &Arc<Self>, announcement: &Announcement) -> Result<Option<View>> {
        let (owner, share) = (Owner::Builder(announcement.publisher.clone()), Share::default());
        let base = self.published_view(announcement.base, &owner, &share);
        let limit = match announcement.base {
            Parent::Block(_) => BASE_TIMEOUT,
            Parent::Proposal(_) => PROPOSAL_TIMEOUT,
        };
        // Its base is likely to be as large.
        let limit = Weight::of(announcement.segments_bytes).stretch(limit);
        let Ok(base) = tokio::time::timeout(limit, base).await else { return Ok(None) };
        let (view, proposal) = base?;
        if let Some(proposal) = proposal {
            self.proposals.renew_for_peer(&proposal, &owner);
        }
        Ok(Some(view))
    }
}

fn behind() -> Error {
    Code::Unavailable.because("this server lacks the publication's base")
}
