//! Proposals: a fork's writes under an id, which can be forked before they are committed.
//!
//! A proposal is the hashed cursors at which a fork was sealed, behind a [`TrailedBlock`] of its
//! own. So its forks have trails, publications and proofs like those of any block. When it commits,
//! the new block takes over those trails and answers its reads, and its cursors and its parent are
//! freed. A pipeline therefore holds only the writes that are not committed.
//!
//! A proposal lives while someone has a [lease](Proposals) on it or something builds on it. It
//! pins the block that it stands on, and is lost when that pin is revoked.

mod content;
mod leases;
mod reporting;

pub use leases::{ProposalLease, Proposals};
pub use reporting::PublishedProposals;

use crate::drafts::Drafting;
use crate::forest::charge::Charge;
use crate::owner::Owner;
use crate::publish::{Publications, PublishedCopy};
use crate::trail::{Cursor, Holding, TrailedBlock};
use crate::view::View;
use crate::weight::Weight;
use arc_swap::ArcSwap;
use content::{Content, Source};
use forkwood_sched::{self as sched, Background, Share};
use forkwood_trees::{
    Code, Error, Height, Parent, Proposal, ProposalId, Result, TreeDigest, TreeState,
};
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Instant;
use tokio::sync::OnceCell;

/// What a proposal is charged besides its writes, which also bounds their number.
const PROPOSAL_BYTES: u64 = 32 << 10;

pub struct Sealed {
    /// The block that the proposal's forks are on.
    pub block: Arc<TrailedBlock>,
    /// Whether its maker had no right to commit.
    pub is_untrusted: bool,
    /// For a copy: so many roll calls had been answered before a peer last offered it.
    pub offered_after: AtomicU64,
    content: Arc<Content>,
    parent: Parent,
    /// Its spare copies, if it has any, were last asked for no earlier than this.
    spares_renewed: Mutex<Instant>,
    /// The only identity that may use the proposal. `None` from when it is published.
    maker: Mutex<Option<Owner>>,
    /// Only on a mirror, where it then lives on under its forks.
    is_given_up: AtomicBool,
    layer: Mutex<Option<KeptLayer>>,
    digests: OnceCell<Vec<TreeDigest>>,
    charge: Charge,
}

/// A published proposal keeps its proved layer, since its commit may be many slots away.
struct KeptLayer {
    drafting: Arc<Drafting>,
    /// It goes as soon as this identity has no room for it.
    publisher: String,
    copy: Option<Arc<PublishedCopy>>,
    is_staged: bool,
    charge: Charge,
}

impl Sealed {
    /// `view` is hashed, has these `trees`, and is on the block of `parent` if there is one.
    /// Without a `maker` the proposal is published already.
    pub fn new(
        id: ProposalId,
        view: View,
        parent: Option<Arc<Self>>,
        trees: Vec<TreeState>,
        maker: Option<Owner>,
        is_untrusted: bool,
    ) -> Arc<Self> {
        assert!(view.cursors.iter().all(Cursor::is_hashed), "a proposal is hashed");
        view.cursors.iter().for_each(Cursor::note_need_of_hashes);
        let beneath = view.block.clone();
        assert!(parent.as_ref().is_none_or(|parent| Arc::ptr_eq(&parent.block, &beneath)));
        let source = ArcSwap::from_pointee(Source::Sealed { view, parent });
        let content = Arc::new(Content { id, source });
        let block = beneath.proposed_child(trees, content.clone());
        Arc::new(Self {
            block: Arc::new(TrailedBlock::of_proposal(block, content.clone())),
            is_untrusted,
            offered_after: AtomicU64::new(0),
            content,
            parent: beneath.name(),
            spares_renewed: Mutex::new(Instant::now()),
            maker: Mutex::new(maker),
            is_given_up: AtomicBool::new(false),
            layer: Mutex::default(),
            digests: OnceCell::new(),
            charge: beneath.forest.charge(PROPOSAL_BYTES),
        })
    }

    pub fn id(&self) -> ProposalId {
        self.content.id
    }

    pub fn describe(&self) -> Proposal {
        match &**self.content.source.load() {
            Source::Committed(view) => Proposal::committed(self.id(), &view.block.header),
            Source::Sealed { .. } => Proposal {
                id: self.id(),
                parent: self.parent,
                height: self.height(),
                trees: self.block.header.trees.clone(),
                block: None,
            },
        }
    }

    /// A squash of its ancestors lowers it.
    fn height(&self) -> Height {
        match &**self.content.source.load() {
            Source::Committed(view) => view.block.header.height,
            Source::Sealed { parent: Some(parent), .. } => Height(parent.height().0 + 1),
            Source::Sealed { parent: None, .. } => self.block.header.height,
        }
    }

    /// A view of the proposal, with nothing written on top.
    pub fn start(&self) -> View {
        self.content.source.load().view().on(self.block.clone())
    }

    /// The proposal's writes as a view of its parent, and that parent if it is a proposal. `None`
    /// once it is committed.
    pub fn writes(&self) -> Option<(View, Option<Arc<Self>>)> {
        match &**self.content.source.load() {
            Source::Sealed { view, parent } => Some((view.clone(), parent.clone())),
            Source::Committed(_) => None,
        }
    }

    /// What names its steps in each tree. `None` if it is committed, or has too many for a digest.
    pub async fn digests(&self) -> Option<Vec<TreeDigest>> {
        let (view, _) = self.writes()?;
        let hash = async move { view.digests().await };
        let digests = self.digests.get_or_init(async || Background::start(None, hash).wait().await);
        let digests = digests.await;
        digests.iter().all(|it| it.steps < TreeDigest::MAX_STEPS).then(|| digests.clone())
    }

    pub fn weight(&self) -> Weight {
        self.writes().map_or(Weight::ORDINARY, |(view, _)| Weight::of(view.bytes()))
    }

    pub fn is_committed(&self) -> bool {
        matches!(**self.content.source.load(), Source::Committed(_))
    }

    /// This proposal and its ancestors, newest first, as far as they are not committed.
    pub fn uncommitted(self: &Arc<Self>) -> impl Iterator<Item = Arc<Self>> + use<> {
        let parent = |child: &Arc<Self>| match &**child.content.source.load() {
            Source::Sealed { parent, .. } => parent.clone(),
            Source::Committed(_) => None,
        };
        std::iter::successors(Some(self.clone()), parent).filter(|it| !it.is_committed())
    }

    pub fn is_published(&self) -> bool {
        self.maker.lock().is_none()
    }

    /// Its maker, until it is published.
    pub fn secret_of(&self) -> Option<Owner> {
        self.maker.lock().clone()
    }

    pub fn is_open_to(self: &Arc<Self>, owner: &Owner) -> bool {
        let may_see_secret = self.maker.lock().as_ref().map(|maker| owner.may_see_work_of(maker));
        may_see_secret.unwrap_or_else(|| !self.uncommitted().any(|it| it.is_given_up.load(Relaxed)))
    }

    /// Fails as `fork_not_found` once the proposal is lost, which its forks then are too.
    pub fn check_alive(&self) -> Result<()> {
        let source = self.content.source.load();
        if let Source::Sealed { parent: Some(parent), .. } = &**source {
            // A parent that is lost revokes its block, which the view is on.
            let _ = parent.check_alive();
        }
        if let Some(reason) = source.view().revoked() {
            self.block.revoke(reason.into());
        }
        self.block.revoked().map_or(Ok(()), |reason| Err(lost(self.id(), reason)))
    }

    /// Ends a proposal that the log has given up, with its forks and its descendants.
    ///
    /// Its use on a mirror cannot prevent that, and nothing there can become a block. So a mirror only
    /// closes a published one to new calls, and what was sealed there is not the log's to end.
    pub fn give_up(&self) {
        if self.block.forest.options.mirror {
            return self.is_given_up.store(self.is_published(), Relaxed);
        }
        self.block.revoke("it was given up while no server that had it could be reached".into());
    }

    /// Makes the proposal read from `committed`, the block that it became.
    pub fn settle(&self, committed: View) {
        assert_eq!(committed.block.header.trees, self.block.header.trees, "an id has one content");
        let writes = self.content.source.swap(Arc::new(Source::Committed(committed)));
        sched::discard((writes, self.layer.lock().take()));
    }

    /// The proposal reads as before, and a commit of it proves it again.
    pub fn drop_layer(&self) {
        sched::discard(self.layer.lock().take());
    }

    /// Opens the proposal to everyone, and publishes its writes as a fork's would be.
    pub async fn publish(&self, publications: &Publications, publisher: &str) {
        let was_secret = self.maker.lock().take().is_some();
        if was_secret
            && self.drafting().is_none()
            && let Some((view, _)) = self.writes()
        {
            let trees = self.block.header.trees.clone();
            if let Some((drafting, copy)) =
                publications.publish(&view, trees, publisher, Share::current()).await
            {
                self.keep_layer(drafting, publisher, Some(copy));
            }
        }
    }

    pub fn keep_layer(
        &self,
        drafting: Arc<Drafting>,
        publisher: &str,
        copy: Option<Arc<PublishedCopy>>,
    ) {
        // The lock comes first, so that a commit either is seen here or takes the layer away.
        let mut layer = self.layer.lock();
        if let Source::Sealed { view, .. } = &**self.content.source.load() {
            let charge = self.block.forest.charge(view.change_counts().proof_bytes);
            // A layer on a block was staged as it was made.
            let is_staged = view.block.pending.is_none();
            *layer =
                Some(KeptLayer { drafting, publisher: publisher.into(), copy, is_staged, charge });
        }
    }

    pub fn drafting(&self) -> Option<Arc<Drafting>> {
        self.layer.lock().as_ref().map(|layer| layer.drafting.clone())
    }

    /// For whom its layer is kept, and the memory that it takes.
    pub fn kept_layer(&self) -> Option<(String, Holding)> {
        self.layer.lock().as_ref().map(|layer| (layer.publisher.clone(), holding_of(&layer.charge)))
    }

    /// Only if it was published from this server.
    pub(crate) fn published_copy(&self) -> Option<Arc<PublishedCopy>> {
        self.layer.lock().as_ref()?.copy.clone()
    }

    /// Stages the proposal's layer once its parent is the tip, when the layer can first be linked.
    fn stage_if_next(&self) {
        let mut layer = self.layer.lock();
        let Some(layer) = layer.as_mut().filter(|layer| !layer.is_staged) else {
            return;
        };
        let source = self.content.source.load();
        let Source::Sealed { parent: Some(parent), .. } = &**source else { return };
        let Source::Committed(tip) = &**parent.content.source.load() else { return };
        layer.is_staged = true;
        let (tip, proving) = (tip.clone(), layer.drafting.clone());
        let (base, trees, weight) = (proving.base, proving.trees.clone(), proving.weight);
        let (is_origin_silent, is_wanted) =
            (proving.is_origin_silent.clone(), proving.is_wanted.clone());
        let job = Background::start(None, async move {
            let draft = proving.job.wait().await?;
            tip.stage(&draft).await;
            Ok(draft)
        });
        layer.drafting =
            Arc::new(Drafting { base, trees, weight, job, is_origin_silent, is_wanted });
    }

    /// The memory that the proposal cannot do without, with that of its ancestors.
    pub(crate) fn holdings(self: &Arc<Self>) -> Vec<Holding> {
        let mut holdings = Vec::new();
        for sealed in self.uncommitted() {
            holdings.push(holding_of(&sealed.charge));
            let source = sealed.content.source.load();
            holdings.extend(source.view().cursors.iter().flat_map(Cursor::holdings));
        }
        holdings
    }
}

fn holding_of(charge: &Charge) -> Holding {
    Holding { id: std::ptr::from_ref(charge).addr(), bytes: charge.bytes() }
}

pub fn lost(id: ProposalId, reason: &str) -> Error {
    Code::ForkNotFound.because(format!("proposal {id} is gone: {reason}"))
}
