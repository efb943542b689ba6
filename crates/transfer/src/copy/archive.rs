//! Filling an archive from others: a span's first state as files, and then its layers' bodies.
//!
//! Everything is hashed to its roots before it counts, and a copy goes on from what is here. So the
//! same steps make a backup, start a second archive, close a gap and replace a damaged first state.

use crate::peers::copy::{ArchiveRequest, LentSpan};
use crate::peers::{Link, Peers, Request, with_link};
use crate::repair::pull_layer;
use bytes::Bytes;
use forkwood_state::archive::{Archive, BaseFile, GoOn, Held, Seed, Span};
use forkwood_state::chain::Chain;
use forkwood_state::layer::Layer;
use forkwood_state::offline::OfflineStore;
use forkwood_state::options::Options;
use forkwood_trees::{BlockNumber, Code, Header, Height, Result, ServerId};
use futures::executor::block_on;
use futures::future::join_all;
use parking_lot::RwLock;
use rayon::prelude::*;
use std::path::Path;
use std::sync::Arc;

/// A batch of layers shares one sync. It ends once it has passed either.
const LAYERS_PER_BATCH: usize = 256;
const BYTES_PER_BATCH: u64 = 64 << 20;
/// This many layers are fetched at once.
const PARALLEL_PULLS: usize = 8;

/// Whether the store in `dir`, which is not open, would have to begin its archive or leave a gap in
/// it. It blocks.
pub fn lacks_archive(dir: &Path, options: &Options) -> Result<bool> {
    if !Archive::exists(dir)? {
        return Ok(options.archive);
    }
    let _lock = options.lock_store(dir)?;
    let store = OfflineStore::open(&options.disk, dir)?;
    let archive = Archive::open(&options.disk, dir, store.state())?;
    Ok(archive.span_reaching(store.base.folded()).is_none())
}

/// Adds to the archive of the store in `dir`, which is not open, all that it lacks and the peers'
/// archives have. Returns whether any peer has an archive. After an error or a crash, call it
/// again. `fetched` is told the bytes of each reply.
///
/// An open store does the same by itself, once it has peers.
pub async fn copy_archive(
    dir: &Path,
    options: &Options,
    peers: Arc<dyn Peers>,
    fetched: impl Fn(u64) + Send + Sync + 'static,
) -> Result<bool> {
    let (dir, options) = (dir.to_owned(), options.clone());
    with_link(peers, move |link| {
        let offers = Offer::ask_all(link)?;
        if offers.is_empty() {
            return Ok(false);
        }
        let (lock, _) = options.lock_store(&dir)?;
        lock.begin_history()?;
        let disk = options.disk;
        let store = OfflineStore::open(&disk, &dir)?;
        let archive = &Archive::open(&disk, &dir, store.state())?;
        let chain = &store.chain;
        let fetched = &fetched;
        let go_on = &|| link.check_open();
        let oldest = chain.read().oldest().number;
        ArchiveCopy { archive, chain, offers, fetched, go_on }.fill(&|_| oldest).map(|()| true)
    })
    .await
}

/// A span that a peer can lend.
pub struct Offer {
    link: Link,
    donor: ServerId,
    span: LentSpan,
}

impl Offer {
    /// The offers of the peers that answer, by origin. It fails only if there is one peer. It
    /// blocks.
    pub fn ask_all(link: &Link) -> Result<Vec<Self>> {
        let ask = |donor| {
            let spans = link.ask::<Vec<LentSpan>>(donor, &Request::Archive(ArchiveRequest::Spans));
            let link = link.clone();
            let offer = move |span| Self { link: link.clone(), donor, span };
            async move { spans.await.map(|spans| Vec::from_iter(spans.into_iter().map(offer))) }
        };
        let asked = join_all(link.peers.ids().into_iter().map(ask));
        let answers = link.wait(async { Ok(asked.await) })?;
        if let [Err(error)] = &answers[..] {
            return Err(error.clone());
        }
        let mut offers: Vec<_> = answers.into_iter().flatten().flatten().collect();
        offers.sort_by_key(|offer| (offer.span.origin, offer.span.first));
        Ok(offers)
    }

    fn has_layer(&self, block: BlockNumber) -> bool {
        self.span.origin < block && block <= self.span.last
    }
}

/// Fills one archive from its peers' offers. All its calls block.
pub struct ArchiveCopy<'a> {
    pub archive: &'a Archive,
    /// The chain alone says which blocks are canonical, and what their roots are.
    pub chain: &'a RwLock<Chain>,
    pub offers: Vec<Offer>,
    pub fetched: &'a (dyn Fn(u64) + Sync),
    pub go_on: GoOn<'a>,
}

impl ArchiveCopy<'_> {
    /// Takes each sound span that does not grow as far as anyone has layers, and starts spans for
    /// the blocks that none reaches. `until` gives the last block that is wanted of a span with
    /// some first block. One failure does not stop the rest.
    pub fn fill(&self, until: &dyn Fn(BlockNumber) -> BlockNumber) -> Result<()> {
        let extend = |Held { span, .. }: &Held| self.extend(span, until(span.first()));
        let is_due =
            |held: &Held| !held.is_growing() && held.span.is_sound() && held.span.can_grow();
        let mut outcome = Ok(());
        for held in self.archive.held().iter().filter(|held| held.span.misfit().is_some()) {
            outcome = outcome.and(self.make_again(held));
        }
        for held in self.archive.held().into_iter().filter(is_due) {
            outcome = outcome.and(extend(&held));
        }
        for offer in &self.offers {
            if offer.span.first <= until(offer.span.first) && self.wants_base_of(&offer.span) {
                let taken = self.take_base(offer);
                let extended = taken.and_then(|it| if is_due(&it) { extend(&it) } else { Ok(()) });
                outcome = outcome.and(extended);
            }
        }
        for held in self.archive.held().iter().filter(|held| self.keeps_a_gap_open(held)) {
            outcome = outcome.and(self.renew(held, until(held.span.first())));
        }
        outcome
    }

    /// Whether a gap follows this span, and another chain's blocks lie where the missing ones belong.
    fn keeps_a_gap_open(&self, held: &Held) -> bool {
        let (last, mut later) = (held.span.last(), self.archive.held());
        later.retain(|it| it.span.origin() != held.span.origin());
        later.retain(|it| it.is_growing() || it.span.last() > last);
        held.span.has_foreign_blocks()
            && held.span.is_sound()
            && !held.is_growing()
            && later.iter().map(|it| it.span.first()).min() > Some(last)
    }

    /// Makes the span again without the other chain's blocks, if anyone has the layer that follows.
    fn renew(&self, old: &Held, until: BlockNumber) -> Result<()> {
        let span = &old.span;
        let lookup = self.chain.read().canonical_at(Height(self.header(span.last())?.height.0 + 1));
        let Some(next) = lookup.read()?.filter(|next| next.number <= until) else { return Ok(()) };
        if self.fetch(&next)?.is_none() {
            return Ok(());
        }
        let new = self.copy_span(old, || next.number)?;
        self.extend(&new.span, until)
    }

    /// Makes a span again that has a block which cannot be repaired in place.
    fn make_again(&self, old: &Held) -> Result<()> {
        if self.archive.free_bytes()? < old.span.disk_bytes() {
            let why = "the archive's disk has no room to make a damaged span again";
            return Err(Code::Storage.because(why));
        }
        self.copy_span(old, || old.span.last())?;
        tracing::warn!("made the archive's span from block {} on again", old.span.first());
        Ok(())
    }

    /// Replaces a span by one with the same base, and the blocks up to `last`, all linked anew.
    fn copy_span(&self, old: &Held, last: impl Fn() -> BlockNumber) -> Result<Held> {
        let span = &old.span;
        let layers = self.layers_between(span.origin(), span.first())?.unwrap_or_default();
        let seed = Seed {
            chain: self.chain,
            first: &*self.header(span.first())?,
            files: &span.base_files()?,
            read: &|file, offset| span.read_base_file(file, offset),
            layers: &Vec::from_iter(&layers),
            go_on: self.go_on,
        };
        self.archive.renew_span(old, &seed, |draft| {
            let last = last();
            self.extend(draft, last)?;
            let lacking = || format!("nobody has the archive's block after {}", draft.last());
            (draft.last() >= last).then_some(()).ok_or_else(|| Code::Unavailable.because(lacking()))
        })
    }

    /// All layers after `origin` and up to `last`, or `None` if one cannot be had.
    fn layers_between(&self, origin: BlockNumber, last: BlockNumber) -> Result<Option<Vec<Layer>>> {
        let mut layers: Vec<Layer> = Vec::new();
        while let reached = layers.last().map_or(origin, Layer::number)
            && reached < last
        {
            let batch = self.layers_after(reached, last)?;
            if batch.is_empty() {
                return Ok(None);
            }
            layers.extend(batch);
        }
        Ok(Some(layers))
    }

    fn wants_base_of(&self, lent: &LentSpan) -> bool {
        let held = self.archive.held();
        if let Some(own) = held.iter().find(|held| held.span.origin() == lent.origin) {
            let is_damaged = own.span.base_damage().is_some();
            return lent.first < own.span.first() || is_damaged && lent.first == own.span.first();
        }
        // Otherwise a span that has the first block gets the rest as layers, if it can.
        !held.iter().any(|own| {
            let can_catch_up = own.span.is_sound() && !own.span.has_foreign_blocks();
            own.span.blocks().contains(&lent.first)
                && (own.is_growing() || can_catch_up || own.span.last() >= lent.last)
        })
    }

    fn take_base(&self, Offer { link, donor, span: lent, .. }: &Offer) -> Result<Held> {
        let files = lent.files.as_ref().map_err(Clone::clone)?;
        let layers = self.layers_between(lent.origin, lent.first)?.ok_or_else(|| {
            Code::Corrupt.because(format!("the archive of server {donor} is of another chain"))
        })?;
        let read = |file: &BaseFile, offset| {
            let request =
                ArchiveRequest::BaseFile { origin: lent.origin, file: file.clone(), offset };
            let chunk: Bytes = link.ask_blocking(*donor, &Request::Archive(request))?;
            (self.fetched)(chunk.len() as u64);
            Ok(chunk.into())
        };
        let first = self.header(lent.first)?;
        let held = self.archive.start_span(&Seed {
            chain: self.chain,
            first: &first,
            files,
            read: &read,
            layers: &Vec::from_iter(&layers),
            go_on: self.go_on,
        })?;
        tracing::info!(donor = donor.0, "the archive has copied the state at block {}", lent.first);
        Ok(held)
    }

    /// Appends the layers up to `until`, for as long as this archive or a peer has the next.
    pub fn extend(&self, span: &Span, until: BlockNumber) -> Result<()> {
        loop {
            let layers = self.layers_after(span.last(), until)?;
            if layers.is_empty() {
                return Ok(());
            }
            let verify = |layer: &&Layer| span.verify_block(layer.number()).map(drop);
            span.append(&Vec::from_iter(&layers), |new| new.par_iter().try_for_each(verify))?;
        }
    }

    /// The next batch of layers after `block`, with none after `until`. It fails only if the first
    /// cannot be fetched.
    fn layers_after(&self, block: BlockNumber, until: BlockNumber) -> Result<Vec<Layer>> {
        let (mut layers, mut bytes) = (Vec::<Layer>::new(), 0);
        if block >= until {
            return Ok(layers);
        }
        let next_height = self.header(block)?.height.0 + 1;
        let fetch = |at: usize| {
            let lookup = self.chain.read().canonical_at(Height(next_height + at as u64));
            let header = lookup.read()?.filter(|header| header.number <= until);
            header.map_or(Ok(None), |header| self.fetch(&header))
        };
        while layers.len() < LAYERS_PER_BATCH && bytes < BYTES_PER_BATCH {
            (self.go_on)()?;
            let next = layers.len()..layers.len() + PARALLEL_PULLS;
            for fetched in next.into_par_iter().map(fetch).collect::<Vec<_>>() {
                match fetched {
                    Ok(Some(layer)) => {
                        bytes += layer.disk_bytes();
                        layers.push(layer);
                    }
                    Err(error) if layers.is_empty() => return Err(error),
                    Ok(None) | Err(_) => return Ok(layers),
                }
            }
        }
        Ok(layers)
    }

    /// A block's layer from this archive's other files, or else from any peer. `None` if none says that it
    /// has it.
    fn fetch(&self, header: &Header) -> Result<Option<Layer>> {
        let (block, spans) = (header.number, self.archive.spans());
        let own = spans.iter().filter(|span| span.has_layer(block));
        let own = own.map(|span| block_on(span.read_checked(block)));
        let misfits = spans.iter().filter_map(|span| span.misfit()).filter(|it| it.0 == block);
        let own = own.chain(misfits.map(|(_, body)| Layer::parse(body)));
        let own = self.archive.taken_layer(header).map(Ok).into_iter().chain(own);
        let lent = self.offers.iter().filter(|offer| offer.has_layer(block)).map(|offer| {
            let pulled = pull_layer(&offer.link, offer.donor, block);
            pulled.inspect(|layer| (self.fetched)(layer.disk_bytes()))
        });
        let mut outcome = Ok(None);
        for layer in own.chain(lent) {
            match layer.and_then(|layer| layer.check_belongs_to(header).map(|()| layer)) {
                Ok(layer) => return Ok(Some(layer)),
                Err(error) => outcome = Err(error),
            }
        }
        // A donor that is stopped, or whose history is full, does not move its window into a span.
        let windows = self.offers.iter().filter(|it| it.span.last < block);
        let mut pulled = windows.filter_map(|it| pull_layer(&it.link, it.donor, block).ok());
        pulled.find(|it| it.check_belongs_to(header).is_ok()).map_or(outcome, |it| Ok(Some(it)))
    }

    pub fn header(&self, block: BlockNumber) -> Result<Arc<Header>> {
        let lookup = self.chain.read().header(block);
        lookup.read()
    }
}
