//! Applying a command: deciding it, getting a new block's layer, and publishing the result.

use crate::{Inner, Store};
use bytes::Bytes;
use forkwood_disk::File;
use forkwood_forks::drafts::{Draft, Drafting, Staged};
use forkwood_forks::stage::link;
use forkwood_forks::trail::TrailedBlock;
use forkwood_forks::view::{Steps, View, decode_steps};
use forkwood_sched::{self as sched, Background};
use forkwood_state::chain::Event;
use forkwood_state::chain::refusal::Refusal;
use forkwood_state::command::{Candidate, Command, LayerSource, Links, Verdict};
use forkwood_state::layer::Layer;
use forkwood_state::layer::links;
use forkwood_state::layer::{digest::LayerDigest, write};
use forkwood_trees::{BlockNumber, Code, Header, Parent, Result, TreeState};
use futures::FutureExt;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// How long a commit pulls the layer of a silent origin. That may have left it whole nowhere, and
/// the peers would all wait for each other.
const ORPHAN_TIMEOUT: Duration = Duration::from_millis(600);

/// The layer of the candidate that is likely to win next, adopted from local forks or proposals.
pub(crate) struct Prepared {
    pub base: BlockNumber,
    pub trees: Vec<TreeState>,
    pub job: Background<Result<Arc<Draft>>>,
}

/// A new block's layer, on its way to its file.
struct Incoming {
    content: Content,
    /// For each tree, those of the groups that it changes.
    positions: Vec<Vec<u64>>,
}

enum Content {
    /// The body, to which the links are then added.
    Pieces(Vec<Bytes>),
    Staged(Box<Staged>),
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Durability {
    /// The caller's log has the command, and will apply it again after a crash.
    InCallersLog,
    BeforeVisible,
}

impl Store {
    /// Applies the next command of a replicated log, and saves `stamp` with the state.
    ///
    /// The outer error means that this store could not apply it and has not changed. The result
    /// is durable only after [`Store::sync`]: the log must keep the command until then.
    pub async fn apply(
        &self,
        stamp: Vec<u8>,
        command: &Command,
        peers: &dyn LayerSource,
    ) -> Result<Verdict> {
        self.inner.apply(stamp, command, peers, Durability::InCallersLog).await
    }

    /// Starts to build a candidate's layer before its verdict, if no other candidate came first.
    pub fn prepare(&self, command: &Command) {
        let Some(candidate) = command.candidate() else { return };
        let is_first = self.inner.prepared.lock().as_ref().is_none_or(|p| p.base != candidate.base);
        if is_first
            && self.inner.forest.drafts.find(candidate.base.into(), &candidate.trees).is_none()
        {
            self.inner.prepared_for(candidate, command);
        }
    }
}

impl Inner {
    pub(crate) async fn apply(
        self: &Arc<Self>,
        stamp: Vec<u8>,
        command: &Command,
        peers: &dyn LayerSource,
        durability: Durability,
    ) -> Result<Verdict> {
        let mut writer = self.writer.clone().lock_owned().await;
        writer.clone().map_or(Ok(()), Err)?;
        self.wait_for_indexing().await?;
        let (inner, asked) = (self.clone(), command.clone());
        let (event, verdict) = sched::off_thread(move || inner.chain.read().decide(&asked)).await?;
        let mut new_layer = None;
        let links = command.links();
        if let (Some(header), Some(candidate)) = (&event.new_block(), command.candidate()) {
            let candidate = &Candidate { base: header.parent, ..candidate.clone() };
            self.wait_for_folding().await?;
            let parent = self.view(Some(header.parent))?;
            let linked = async {
                let mut incoming =
                    self.incoming(&parent, header, candidate, command, peers).await?;
                if let Content::Pieces(pieces) = &mut incoming.content {
                    let positions = incoming.positions.clone();
                    pieces.extend(
                        link(&parent.block, header.number, &header.trees, positions).await?,
                    );
                }
                Ok((header.clone(), incoming))
            };
            let linked = linked.await.map_err(|error| self.forest.base.record_corruption(error));
            *self.failures.missing_layer.lock() = linked.as_ref().err().cloned();
            new_layer = Some((linked?, LayerDigest::split_off(&candidate.steps).1));
        }

        // From here on nothing can be cancelled, and `writer` is held to the end.
        let inner = self.clone();
        let finish = sched::off_thread(move || {
            let written = new_layer.map(|((header, incoming), steps)| {
                inner.newest_steps.note(&steps);
                inner.chain_log.add_order(inner.orders.write(&header, &steps)?);
                inner.write_layer(&header, incoming)
            });
            let (layer, file) = written.transpose()?.unzip();
            inner.chain_log.add(event.clone(), stamp, file);
            if durability == Durability::BeforeVisible
                && let Err(error) = inner.chain_log.sync()
            {
                let message =
                    format!("reopen the store to learn what was saved: {}", error.message);
                return Err(writer.insert(Code::OutcomeUnknown.because(message)).clone());
            }
            inner.publish(event, layer, links);
            Ok(())
        });
        finish.await.map(|()| verdict)
    }

    /// Gets a block's layer: adopted from a local fork, or else pulled from a peer, or else hashed
    /// again. Whichever it is, the layer has the digest that its origin proved. Only if no peer has
    /// that one does another count, which is proved here: up to 0.5.0 a squash could log a layer with
    /// groups to spare, which the steps do not give.
    async fn incoming(
        &self,
        parent: &View,
        header: &Header,
        candidate: &Candidate,
        command: &Command,
        peers: &dyn LayerSource,
    ) -> Result<Incoming> {
        let assemble = |draft: &Draft| {
            let content = match draft.staged.lock().take_if(|it| it.file.number == header.number) {
                Some(staged) => Content::Staged(Box::new(staged)),
                None => Content::Pieces(write::body(header, &draft.bodies)),
            };
            Incoming { content, positions: draft.positions() }
        };
        let (digest, steps) = LayerDigest::split_off(&candidate.steps);
        let adopt = |draft: &Draft| {
            self.counters.blocks_adopted.fetch_add(1, Relaxed);
            Ok(assemble(draft))
        };
        let local = self.local_draft(candidate, command).await;
        if let Some(draft) = local.as_ref().filter(|it| digest.is_none_or(|log| it.digest == log)) {
            return adopt(draft);
        }
        let pull = async || match self.publications.orphaned(&header.trees) {
            None => peers.pull(header.number).await,
            Some(weight) => {
                sched::timeout(weight.stretch(ORPHAN_TIMEOUT), peers.pull(header.number)).await?
            }
        };
        if let Some(digest) = digest
            && let Some(bytes) = pull().await
        {
            let (parent, header) = (parent.block.header.clone(), header.clone());
            match sched::off_thread(move || check_pulled(bytes, &parent, &header, digest)).await {
                Ok(body) => {
                    self.counters.blocks_pulled.fetch_add(1, Relaxed);
                    return Ok(body);
                }
                Err(error) => tracing::warn!(%error, "a peer sent a damaged layer"),
            }
        }
        if let Some(draft) = local.filter(|draft| draft.is_proved) {
            tracing::warn!(block = %header.number, "no peer has the layer that was logged");
            return adopt(&draft);
        }
        // A new view, since a failed adoption discards the trails that `parent` is on.
        let mut view = self.view(Some(header.parent))?;
        let forest = self.forest.clone();
        let steps = sched::off_thread(move || decode_steps(&forest.genesis, &steps)).await?;
        view.take_steps(steps.into_iter().map(Steps::Own).collect()).boxed().await?;
        if !view.has_roots(&header.trees).boxed().await? {
            let message = format!("the steps of block {} do not give its roots", header.number);
            return Err(Code::Corrupt.because(message));
        }
        let draft = view.adopt(&header.trees, digest).boxed().await?;
        self.counters.blocks_rehashed.fetch_add(1, Relaxed);
        Ok(assemble(&draft))
    }

    /// The making of the candidate's layer, if a publication or a proof here has begun it.
    pub(crate) fn drafting_of(
        &self,
        candidate: &Candidate,
        command: &Command,
    ) -> Option<Arc<Drafting>> {
        let links = command.links();
        // A proposal's own layer lacks the writes of those that it absorbs.
        let alone = links.id.filter(|_| command.absorbed().is_empty());
        let kept = alone.and_then(|id| self.proposals.get(id)?.drafting());
        let mut bases = links.parent.map(Parent::from).into_iter().chain([candidate.base.into()]);
        kept.or_else(|| bases.find_map(|base| self.forest.drafts.find(base, &candidate.trees)))
    }

    /// The candidate's layer, if it was made here and is proved, or can be adopted from a fork
    /// here.
    async fn local_draft(&self, candidate: &Candidate, command: &Command) -> Option<Arc<Draft>> {
        if let Some(started) = self.drafting_of(candidate, command)
            && let Some(draft) = started.wait_briefly().await
            && (draft.is_proved || Some(draft.digest) == LayerDigest::split_off(&candidate.steps).0)
        {
            return Some(draft);
        }
        let adopted = self.prepared_for(candidate, command)?.job.wait().await;
        if let Err(error) = &adopted {
            tracing::warn!(%error, "a fork here could not be adopted");
            self.prepared.lock().take();
        }
        adopted.ok()
    }

    /// `None` unless the candidate is on the tip and local forks have its content.
    fn prepared_for(&self, candidate: &Candidate, command: &Command) -> Option<Arc<Prepared>> {
        let mut view = self.view(None).ok()?;
        let (base, trees) = (view.block.header.number, &candidate.trees);
        if base != candidate.base {
            return None;
        }
        let mut prepared = self.prepared.lock();
        if !prepared.as_ref().is_some_and(|p| p.base == base && p.trees == *trees) {
            if let Some(squash) = command.squash()
                && !view.clone().find_content(trees)
            {
                drop(prepared);
                return self.prepare_squash(candidate, squash);
            }
            view.find_content(trees).then_some(())?;
            let states = trees.clone();
            let digest = LayerDigest::split_off(&candidate.steps).0;
            let adopt = async move { view.adopt(&states, digest).await.map(Arc::new) };
            let job = Background::start(None, adopt);
            *prepared = Some(Arc::new(Prepared { base, trees: trees.clone(), job }));
        }
        prepared.clone()
    }

    fn write_layer(&self, header: &Header, incoming: Incoming) -> Result<(NewLayer, File)> {
        let Incoming { content, positions } = incoming;
        let ((layer, file), keys) = match content {
            Content::Pieces(pieces) => (self.layer_files.write(header, &pieces)?, Vec::new()),
            Content::Staged(it) => (self.layer_files.install(header, it.file)?, it.keys),
        };
        let roots = layer.trees().map(|tree| layer.root(tree)).collect::<Result<_>>()?;
        // It reads the keys of older layers too.
        let indexed = self.forest.index_prepared(&layer, keys);
        indexed.map_err(|error| self.forest.base.record_corruption(error))?;
        // This cannot be undone, so it comes after all that can fail and leave the number unused.
        for (tree, positions) in layer.trees().zip(positions) {
            self.forest.latest_writers(tree).add(header.number, layer.size(tree), positions);
        }
        Ok(((layer, roots), file))
    }

    /// Makes an event visible, all at once.
    fn publish(&self, event: Event, layer: Option<NewLayer>, links: Links) {
        let (mut blocks, mut chain) = (self.blocks.write(), self.chain.write());
        let (proposal, has_block) = (event.proposal(), layer.is_some());
        let absorbed = event.absorbed().to_vec();
        if let (Event::Refused { refusal: Refusal::GivenUp, .. }, Some(id)) = (&event, links.id) {
            self.proposals.get(id).inspect(|sealed| sealed.give_up());
            self.bases.forget(id);
        }
        chain.record(event);
        if let Some((layer, roots)) = layer {
            let number = layer.number();
            self.forest
                .change_layer_set(|layer_set| layer_set.layers.insert(number, layer.clone()));
            let header = chain.tip().clone();
            let mut block = TrailedBlock::new(blocks.readable[&header.parent].child(header, roots));
            let sealed = proposal.and_then(|id| self.proposals.get(id));
            if let Some(sealed) = sealed.as_ref().filter(|sealed| sealed.check_alive().is_ok()) {
                // So the proposal's forks and the block's share their work.
                block.trails = sealed.block.trails.clone();
            }
            let block = Arc::new(block);
            sealed.inspect(|sealed| sealed.settle(View::new(block.clone(), self.chain.clone())));
            self.bases.note_block(&block.bare, proposal);
            blocks.readable.insert(number, block);
        }
        let _freed_after_the_locks = self.retire_blocks(&mut blocks, &chain);
        let tip = chain.tip().clone();
        drop((blocks, chain));

        if has_block {
            self.spare_time.note_block();
            self.publications
                .note_commit(links.parent.map_or(tip.parent.into(), Parent::from), &tip);
        }
        absorbed.iter().filter_map(|id| self.proposals.get(*id)).for_each(|it| it.drop_layer());
        let passed = links.parent.filter(|_| has_block).into_iter().chain(absorbed);
        self.forest.drafts.keep_only(tip.number, &Vec::from_iter(passed));
        self.prepared.lock().take_if(|prepared| prepared.base != tip.number);
        self.tip.send_if_modified(|seen| std::mem::replace(seen, tip.clone()).number != tip.number);
    }
}

type NewLayer = (Arc<Layer>, Vec<links::NodePointer>);

/// The body, if it is the one that was proved. It blocks.
fn check_pulled(
    bytes: Bytes,
    parent: &Header,
    header: &Header,
    proved: LayerDigest,
) -> Result<Incoming> {
    let layer = Layer::parse(bytes)?;
    layer.check_belongs_to(header)?;
    let follows = layer.trees().all(|tree| layer.added(tree).start == parent.trees[tree.at()].size);
    if !follows || LayerDigest::of_layer(&layer) != proved {
        let message = format!("the layer of block {} is not the one proved", header.number);
        return Err(Code::Corrupt.because(message));
    }
    let positions = layer.trees().map(|tree| layer.positions(tree)).collect::<Result<_>>()?;
    Ok(Incoming { content: Content::Pieces(vec![layer.body()]), positions })
}
