//! Copying a whole store: its base, then the layers and the chain, and then checking it.

use super::staging::{Staging, read_progress, save_progress};
use super::succession::{self, Prove};
use super::window::Borrower;
use super::{CHUNK_BYTES, PartCopy, PartProgress, Shortfall, Workers};
use crate::donors::Donors;
use crate::peers::copy::{CopyRequest, DonorKind, LentFile, Rest, SessionId, Start};
use crate::peers::{Link, Peers, with_link};
use crate::repair::check_repairing;
use forkwood_state::archive::Archive;
use forkwood_state::base::kept::KeptPart;
use forkwood_state::base::manifest::{self, Manifest};
use forkwood_state::base::{Cut, Floor, PartId};
use forkwood_state::chain::ChainSummary;
use forkwood_state::chain_log::ChainLog;
use forkwood_state::directory::{Paths, Volumes};
use forkwood_state::disk_state::DiskState;
use forkwood_state::layer::files::LayerFiles;
use forkwood_state::layer::set::LayerSet;
use forkwood_state::offline::OfflineStore;
use forkwood_state::options::Options;
use forkwood_state::piece::Proved;
use forkwood_state::record::read_sealed;
use forkwood_trees::{BlockNumber, Code, Genesis, Header, Result, ServerId, TreeId, TreeState};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

/// The chain file is written in stretches of this size.
const CHAIN_STRETCH_BYTES: usize = 16 * CHUNK_BYTES;
/// How often, and how long, the donor is given time to reach the blocks that pieces were of.
const CATCH_UP_TRIES: u32 = 25;
const CATCH_UP_PAUSE: Duration = Duration::from_millis(200);

#[derive(Serialize, Deserialize)]
struct Progress {
    session: SessionId,
    genesis: Genesis,
    /// The top, and then the other parts that the copy is to have.
    parts: Vec<PartProgress>,
    /// Every canonical layer up to this block is on disk.
    layers_through: BlockNumber,
    /// The roots that pieces were proved against, as their donors gave them.
    roots: BTreeMap<(BlockNumber, TreeId), TreeState>,
    /// Whether a chain and its layers are on disk, so that the copy can end without its donor.
    has_window: bool,
    /// Whether a check has failed before.
    has_failed: bool,
    /// The layers after this block stay, since some leaves are no newer.
    #[serde(skip)]
    oldest_share: Option<BlockNumber>,
}

#[derive(Clone, Copy)]
enum Purpose<'a> {
    /// It gets no leaves if other servers have them, and keeps any parts of a strided base.
    Join,
    /// See [`copy_proved_state`].
    Proved(Prove<'a>),
    /// The copy ends with the chain that the donor has during this call, whatever an earlier one
    /// left.
    Backup,
    /// The copy gets all that it is to hold, however the donor's base is cut.
    Restore,
    /// See [`back_up_chain`].
    Chain(&'a dyn Fn(BlockNumber) -> Option<RangeInclusive<BlockNumber>>),
}

impl Purpose<'_> {
    fn is_join(self) -> bool {
        matches!(self, Self::Join | Self::Proved(_))
    }
}

/// Replaces any store in `dir` with a copy of the donor's, checked against its roots. Other files
/// in `dir` stay, and so do the parts of a strided base. What the donor has damaged comes from the other
/// peers.
///
/// The old store stays as it is until the copy is checked. Only if the disk cannot hold both does
/// it go earlier, one stripe for each checked one. After an error, a crash or a dropped future,
/// call it again, with any donor: it resumes if the layers since its start can still be had.
/// `fetched` is told the bytes of each reply.
pub async fn copy_state(
    dir: &Path,
    options: &Options,
    peers: Arc<dyn Peers>,
    donor: ServerId,
    fetched: impl Fn(u64) + Send + Sync + 'static,
) -> Result<ChainSummary> {
    let (dir, options) = (dir.to_owned(), options.clone());
    with_link(peers, move |link| copy(&dir, &options, link, donor, &fetched, Purpose::Join)).await
}

/// [`copy_state`] that takes no block on trust. The old store stays, however full the disk, until
/// `prove` has passed each block that it lacks, which comes after its parent. It is `stale_base` if
/// the copy's chain does not go on from the old one.
pub async fn copy_proved_state<F: Future<Output = Result<()>> + Send + 'static>(
    dir: &Path,
    options: &Options,
    (peers, donor): (Arc<dyn Peers>, ServerId),
    prove: impl Fn(&Genesis, Vec<[Arc<Header>; 2]>) -> F + Send + 'static,
) -> Result<ChainSummary> {
    let (dir, options) = (dir.to_owned(), options.clone());
    let copied = with_link(peers, move |link| {
        let prove = |genesis: &_, blocks| link.wait(prove(genesis, blocks));
        copy(&dir, &options, link, donor, &|_| (), Purpose::Proved(&prove))
    });
    copied.await
}

/// [`copy_state`] for a copy that must have all that the donor had when this call began.
pub async fn back_up_state(
    dir: &Path,
    options: &Options,
    peers: Arc<dyn Peers>,
    donor: ServerId,
    fetched: impl Fn(u64) + Send + Sync + 'static,
) -> Result<ChainSummary> {
    let (dir, options) = (dir.to_owned(), options.clone());
    let back_up = move |link: &Link| copy(&dir, &options, link, donor, &fetched, Purpose::Backup);
    with_link(peers, back_up).await
}

/// [`back_up_state`] of all but the leaves, which others copy meanwhile as shares.
/// `shares` is asked, with the block after which this copy keeps every layer, until it gives the
/// first and last of the blocks that they are of.
pub async fn back_up_chain(
    dir: &Path,
    options: &Options,
    (peers, donor): (Arc<dyn Peers>, ServerId),
    shares: impl Fn(BlockNumber) -> Option<RangeInclusive<BlockNumber>> + Send + 'static,
) -> Result<ChainSummary> {
    let (dir, options) = (dir.to_owned(), Options { top_only: true, ..options.clone() });
    let back_up =
        move |link: &Link| copy(&dir, &options, link, donor, &|_| (), Purpose::Chain(&shares));
    with_link(peers, back_up).await
}

/// `restore_state` from the only server of `from`, whose id is 0.
pub async fn restore(
    dir: &Path,
    options: &Options,
    from: Arc<dyn Peers>,
    fetched: impl Fn(u64) + Send + Sync + 'static,
) -> Result<(ChainSummary, Shortfall)> {
    let (dir, options) = (dir.to_owned(), options.clone());
    let fetched = Arc::new(fetched);
    let (state_dir, state_options, counter) = (dir.clone(), options.clone(), fetched.clone());
    let restored = with_link(from.clone(), move |link| {
        let (dir, options) = (state_dir, state_options);
        let copied = copy(&dir, &options, link, ServerId(0), &*counter, Purpose::Restore);
        copied.inspect_err(|_| drop(Staging::new(&options.disk, &dir).discard()))
    });
    let summary = restored.await?;
    if options.archive {
        super::copy_archive(&dir, &options, from.clone(), move |bytes| fetched(bytes)).await?;
    }
    super::copy_orders(&dir, &options, from).await.map(|shortfall| (summary, shortfall))
}

fn copy(
    dir: &Path,
    options: &Options,
    link: &Link,
    donor: ServerId,
    fetched: &(dyn Fn(u64) + Sync),
    purpose: Purpose,
) -> Result<ChainSummary> {
    options.disk.create_dir(dir)?;
    let lock = options.lock(dir)?;
    lock.inspect()?.check_is_mounted()?;
    let staging = Staging::new(&options.disk, dir);
    if staging.install_if_checked()? && purpose.is_join() {
        return Ok(OfflineStore::open(&options.disk, dir)?.chain.read().summary());
    }
    let top = staging.old.base.join(PartId::TOP.to_string()).join(manifest::FILE_NAME);
    if Archive::exists(dir)?
        && let Ok(old) = Manifest::decode(&read_sealed(&options.disk, &top)?, PartId::TOP)
    {
        Archive::note_replacement(&options.disk, dir, old.folding.folded)?;
    }
    let saved: Option<Progress> = read_progress(&options.disk, &staging.progress_path());
    let saved = saved.filter(|_| !matches!(purpose, Purpose::Restore));
    if saved.is_some() {
        // A volume may have been lost since, and must not be made again without its superblock.
        Volumes::of(dir)?.tie(&options.disk)?;
    }
    let session = saved.as_ref().map_or_else(rand::random, |saved| saved.session);
    let copy = StateCopy {
        options,
        may_lack_leaves: match purpose {
            Purpose::Join => !options.archive && !options.mirror && !Archive::exists(dir)?,
            Purpose::Proved(_) => false,
            Purpose::Backup | Purpose::Restore | Purpose::Chain(_) => options.top_only,
        },
        needs_orders: !purpose.is_join() || options.archive || Archive::exists(dir)?,
        must_keep_old_store: matches!(purpose, Purpose::Proved(_)),
        staging,
        borrower: Borrower { link, donor, session, fetched },
        donors: Donors::new(link, Some(donor), fetched),
    };
    copy.run(saved, purpose)
}

/// Every leaf, cut as the donor's are if it has any.
fn all_of(donors_parts: u16) -> (Cut, Vec<PartId>) {
    let cut = Cut::dealt(donors_parts.max(1));
    (cut, cut.ids().collect())
}

struct StateCopy<'a> {
    options: &'a Options,
    /// Whether only the top is copied, if the options or the donor say that holders have the leaves.
    may_lack_leaves: bool,
    /// Whether the copy is to give its blocks' witnesses after the peers have pruned them.
    needs_orders: bool,
    must_keep_old_store: bool,
    staging: Staging<'a>,
    borrower: Borrower<'a>,
    donors: Donors<'a>,
}

impl StateCopy<'_> {
    fn run(&self, saved: Option<Progress>, purpose: Purpose) -> Result<ChainSummary> {
        let is_lent = saved.as_ref().map_or(Ok(false), |saved| self.can_resume(saved))?;
        let fits = |saved: &Progress| {
            let parts = saved.parts[0].manifest.cut.parts();
            let lacks_leaves = saved.parts.len() <= parts.max(1).into();
            self.takes_only_top(lacks_leaves) == lacks_leaves
        };
        let progress = match saved.filter(fits) {
            Some(saved) if is_lent => self.fetch(saved, purpose)?,
            Some(saved) if saved.has_window && purpose.is_join() && !self.is_overtaken() => saved,
            // The next try draws another id, and a donor has room for only a few sessions.
            _ => {
                let begun = self.start(purpose).inspect_err(|_| self.borrower.end_session())?;
                self.fetch(begun, purpose)?
            }
        };
        let (layers, summary) = self.check_and_fold(progress)?;
        self.borrower.end_session();
        if let Purpose::Proved(prove) = purpose {
            let open = |paths| OfflineStore::open_at(&self.options.disk.reader(), paths);
            let (old, new) = (open(&self.staging.old)?, open(&self.staging.new)?);
            succession::check(&old.chain.read(), &new.chain.read(), prove)?;
        }
        self.staging.install(&layers)?;
        Ok(summary)
    }

    fn give_up_old_store(&self) -> Result<()> {
        if self.must_keep_old_store {
            return Err(
                Code::Storage.because("the disk must hold two states until the new one is proved")
            );
        }
        self.staging.give_up_old_store()
    }

    fn takes_only_top(&self, is_on_holders: bool) -> bool {
        self.may_lack_leaves && (is_on_holders || self.options.top_only)
    }

    /// Whether the donor lends the layers since the copy's start, and gets to the blocks of its pieces.
    fn can_resume(&self, saved: &Progress) -> Result<bool> {
        if self.borrower.folded_layers(saved.layers_through)?.is_none() {
            return Ok(false);
        }
        saved.roots.keys().last().map_or(Ok(true), |&(newest, _)| self.donor_passes(newest))
    }

    /// Gives the donor a little time to pass `block`, since other peers may be a little ahead of it.
    fn donor_passes(&self, block: BlockNumber) -> Result<bool> {
        for _ in 0..CATCH_UP_TRIES {
            if self.borrower.has_passed(block)? {
                return Ok(true);
            }
            std::thread::sleep(CATCH_UP_PAUSE);
        }
        Ok(false)
    }

    /// Whether the old store has run on since this copy was cut short, and has blocks that it lacks.
    fn is_overtaken(&self) -> bool {
        let next_number = |paths: &Paths| {
            let open = || OfflineStore::open_at(&self.options.disk.reader(), paths);
            match paths.chain.try_exists()?.then(open).transpose() {
                Err(error) if error.code == Code::Corrupt => Ok(None),
                store => store.map(|it| it.map(|store| store.chain.read().summary().next_number)),
            }
        };
        // In doubt the copy begins again, with the donor's present blocks.
        match (next_number(&self.staging.old), next_number(&self.staging.new)) {
            (Ok(old), Ok(new)) => old > new,
            _ => true,
        }
    }

    fn start(&self, purpose: Purpose) -> Result<Progress> {
        let session = self.borrower.session;
        let Start { genesis, folded, parts: donors_parts, donor } =
            self.borrower.ask(CopyRequest::Start(session))?;
        let (cut, held) = match purpose {
            Purpose::Join if self.may_lack_leaves => {
                self.cut_of_a_member(donors_parts, donor, folded.number)?
            }
            _ if self.may_lack_leaves => (Cut::TopOnly, Vec::new()),
            _ => all_of(donors_parts),
        };
        self.staging.start_afresh()?;
        let ids = [PartId::TOP].into_iter().chain(held);
        let progress = Progress {
            session,
            genesis,
            parts: ids.map(|id| PartProgress::new(id, cut, &folded)).collect(),
            layers_through: folded.number,
            roots: BTreeMap::new(),
            has_window: false,
            has_failed: false,
            oldest_share: None,
        };
        self.save(&progress)?;
        Ok(progress)
    }

    /// How a member's copy is cut, and the parts to fetch. Until holders have the leaves, it keeps
    /// what its own disk has, whoever the donor is.
    fn cut_of_a_member(
        &self,
        donors_parts: u16,
        donor: DonorKind,
        folded: BlockNumber,
    ) -> Result<(Cut, Vec<PartId>)> {
        let own = KeptPart::all_in(&self.options.disk, &self.staging.old.base)?;
        let own_cut = own.iter().find_map(KeptPart::cut);
        let is_a_share = matches!(donor, DonorKind::Share);
        let is_spread = self.options.top_only || donors_parts == 0 && !is_a_share;
        let takes_all = match own_cut {
            Some(cut) if own.len() == cut.parts().into() => true,
            // Among whole bases that are strided, a missing part is damage.
            Some(cut) if cut.parts() != donors_parts => false,
            _ => !is_a_share && !self.options.migrates,
        };
        let refuse = |why: &str| Err(Code::Unavailable.because(format!("the donor {why}")));
        if takes_all && !is_spread {
            return Ok(all_of(donors_parts));
        }
        if matches!(donor, DonorKind::Archive) {
            return refuse("is an archive, which keeps no layers for the holders");
        }
        if is_spread || own.is_empty() {
            return Ok((Cut::TopOnly, Vec::new()));
        }
        let Some(cut) = own_cut.or((donors_parts > 1).then(|| Cut::dealt(donors_parts))) else {
            return refuse("cannot tell how this server's parts are cut");
        };
        // The new top could not read these, so the copy takes the old store's place only together
        // with their replacements.
        let is_too_old =
            |part: &&KeptPart| part.manifest.as_ref().is_none_or(|it| it.folding.folded < folded);
        Ok((cut, own.iter().filter(is_too_old).map(|part| part.id).collect()))
    }

    fn fetch(&self, progress: Progress, purpose: Purpose) -> Result<Progress> {
        let files = LayerFiles::at(&self.options.disk, &self.staging.new.layers);
        let folded = progress.parts[0].manifest.folding.folded;
        let layer_set = RefCell::new(LayerSet { folded, layers: files.open_all()? });
        let progress = RefCell::new(progress);
        // This is what keeps the donor's session small, and a later call able to resume.
        let keep_up = || {
            let after = progress.borrow().layers_through;
            let gone = || Code::Unavailable.because(format!("the layer after {after} is gone"));
            for lent in self.borrower.folded_layers(after)?.ok_or_else(gone)? {
                self.borrower.add_layer(&files, &mut layer_set.borrow_mut(), lent)?;
                progress.borrow_mut().layers_through = lent.0;
            }
            self.save(&progress.borrow())
        };
        let mut started = self.fetch_parts(&progress, purpose, &keep_up)?;
        while let Purpose::Chain(shares) = purpose {
            if let Some(blocks) = shares(folded) {
                progress.borrow_mut().oldest_share = Some(*blocks.start());
                started = started.max(*blocks.end());
                break;
            }
            std::thread::sleep(CATCH_UP_PAUSE);
            keep_up()?;
        }
        let rest = self.borrow_rest(started)?;
        let is_here = |block| layer_set.borrow().layers.contains_key(block);
        let lacking = rest.layers.iter().filter(|(block, _)| !is_here(block));
        // A layer's links add up to half of its body.
        self.make_room(rest.chain_bytes + lacking.map(|(_, bytes)| bytes * 3 / 2).sum::<u64>())?;
        keep_up()?;
        let orders = self.staging.orders();
        for (count, &lent) in rest.layers.iter().enumerate() {
            self.borrower.add_layer(&files, &mut layer_set.borrow_mut(), lent)?;
            match self.borrower.add_order(&orders, lent.0) {
                Err(error) if self.needs_orders => return Err(error),
                _or_else_fetched_when_wanted => {}
            }
            if count % 16 == 15 {
                keep_up()?;
            }
        }
        progress.borrow_mut().has_window = false;
        self.save(&progress.borrow())?;
        self.fetch_chain(rest.chain_bytes)?;
        progress.borrow_mut().has_window = true;
        self.save(&progress.borrow())?;
        Ok(progress.into_inner())
    }

    /// Returns the newest block that any piece is of.
    fn fetch_parts(
        &self,
        progress: &RefCell<Progress>,
        purpose: Purpose,
        save: &dyn Fn() -> Result<()>,
    ) -> Result<BlockNumber> {
        let disk = &self.options.disk;
        let genesis = progress.borrow().genesis.clone();
        // There is no chain here yet, so the roots are compared with it at the end.
        let roots = Mutex::new(progress.borrow().roots.clone());
        let may_donor_stay = purpose.is_join() || matches!(purpose, Purpose::Restore);
        let is_usable = |proved: &Proved| {
            let key = (proved.block, proved.piece.tree);
            // After an override another peer may have lost blocks, and the donor get no further
            // until this server has joined. A restore's donor never does.
            let is_known = !may_donor_stay || roots.lock().contains_key(&key);
            (is_known || self.borrower.has_passed(proved.block) == Ok(true))
                && *roots.lock().entry(key).or_insert(proved.state) == proved.state
        };
        let copy = PartCopy {
            disk,
            genesis: &genesis,
            donors: &self.donors,
            workers: &Workers::at_full_speed()?,
            is_usable: &is_usable,
            give_up_old: &|| self.give_up_old_store(),
        };
        let dirs = |part: &PartProgress| {
            [&self.staging.new, &self.staging.old]
                .map(|at| at.base.join(part.manifest.part.to_string()))
        };
        let mut parts = progress.borrow().parts.clone();
        for (at, part) in parts.iter_mut().enumerate().filter(|(_, part)| !part.is_complete()) {
            let [dir, old_dir] = dirs(part);
            copy.run((&dir, &old_dir), part, &|part| {
                progress.borrow_mut().parts[at] = part.clone();
                progress.borrow_mut().roots = roots.lock().clone();
                save()
            })?;
        }
        let started =
            parts.iter().map(|part| part.manifest.folding.started).max().unwrap_or_default();
        for part in &mut parts {
            let [dir, _] = dirs(part);
            part.manifest.folding.started = started;
            // An earlier call may have folded the part since it wrote the manifest.
            if !dir.join(manifest::FILE_NAME).try_exists()? {
                PartCopy::finish(disk, &dir, &part.manifest)?;
            }
        }
        Ok(started)
    }

    /// Borrows the chain and the layers once the donor has passed `started`.
    fn borrow_rest(&self, started: BlockNumber) -> Result<Rest> {
        if !self.donor_passes(started)? {
            return Err(Code::Unavailable.because("the donor is behind an earlier one"));
        }
        self.borrower.ask(CopyRequest::Rest(self.borrower.session))
    }

    fn fetch_chain(&self, bytes: u64) -> Result<()> {
        let (disk, path) = (&self.options.disk, &self.staging.new.chain);
        self.staging.remove_chain(&self.staging.new)?;
        let file = disk.create(path)?;
        for start in (0..bytes).step_by(CHAIN_STRETCH_BYTES) {
            let stretch = start..bytes.min(start + CHAIN_STRETCH_BYTES as u64);
            file.write_at(&self.borrower.read(LentFile::Chain, stretch)?, start)?;
        }
        ChainLog::adopt(disk, path)
    }

    /// Frees `bytes` if the disk lacks them. Every part of the copy is checked by now, so an old
    /// one in its place may go.
    fn make_room(&self, bytes: u64) -> Result<()> {
        let (disk, Staging { old, new, .. }) = (&self.options.disk, &self.staging);
        if disk.free_bytes(&new.base)?.min(disk.free_bytes(&new.layers)?) < bytes {
            self.give_up_old_store()?;
            disk.list(&new.base)?
                .iter()
                .try_for_each(|name| disk.remove_all(&old.base.join(name)))?;
        }
        Ok(())
    }

    /// Returns the layers that the copy keeps, and its chain.
    fn check_and_fold(&self, mut progress: Progress) -> Result<(Vec<BlockNumber>, ChainSummary)> {
        let store = match self.check(&progress) {
            Ok(store) => store,
            Err(error) => {
                self.borrower.link.check_open()?;
                self.borrower.link.suspect_layers_of(self.borrower.donor);
                // The next donor's chain may be sound. If that does not help, nothing here is kept.
                if std::mem::replace(&mut progress.has_failed, true) {
                    self.staging.start_afresh()?;
                } else {
                    progress.has_window = false;
                    self.save(&progress)?;
                }
                return Err(error);
            }
        };
        let oldest = store.chain.read().oldest().number;
        let mut layers: Vec<_> = store.layer_set.layers.values().cloned().collect();
        layers.sort_by_key(|layer| layer.number());
        // No further than the donor: on a spread base, holders may still need the later layers.
        let through = |last| {
            let is_due = |block| block <= last && store.chain.read().is_canonical(block);
            Vec::from_iter(layers.iter().filter(|layer| is_due(layer.number())).cloned())
        };
        let due = through(progress.layers_through.min(progress.oldest_share.unwrap_or(oldest)));
        while due.last().is_some_and(|last| store.base.folded() < last.number()) {
            self.borrower.link.check_open()?;
            store.base.fold(&due)?;
        }
        if store.base.is_a_share() {
            // The parts that it keeps may be folded further than the donor's. This writes no record.
            store.base.set_floor(Some(Floor::default()));
            store.base.fold(&through(oldest))?;
        }
        // An index takes about an eighth of the records' bytes, and as much again to sort.
        self.make_room(store.base.disk_bytes() / 4)?;
        for tree in store.base.unindexed_trees() {
            self.borrower.link.check_open()?;
            store.base.rebuild_keys(store.base.layout(tree)?, &store.layer_set.layers)?;
        }
        self.disown_nameless_parts(&store)?;
        let kept = layers.iter().map(|layer| layer.number());
        let summary = store.chain.read().summary();
        Ok((kept.filter(|&block| block > store.base.folded()).collect(), summary))
    }

    /// A layer that fails costs one repair, not another copy.
    fn check(&self, progress: &Progress) -> Result<OfflineStore> {
        let link = self.borrower.link;
        let store = OfflineStore::open_at(&self.options.disk, &self.staging.new)?;
        store.verify_chain()?;
        for (&(block, tree), &state) in &progress.roots {
            let header = store.chain.read().if_canonical(block)?;
            if !header.is_ok_and(|header| header.trees[tree.at()] == state) {
                return Err(Code::Corrupt.because(format!("the donors differ on block {block}")));
            }
        }
        let check = |state: DiskState| state.verify_window(&|| link.check_open());
        check_repairing(&store, (link, &self.donors), check).map(|()| store)
    }

    /// A holder's parts stay where they are, and each is compared with the chain before it is read.
    /// One that does not say whose it is loses its manifest, so that it is fetched again.
    fn disown_nameless_parts(&self, store: &OfflineStore) -> Result<()> {
        let disk = &self.options.disk;
        for id in store.base.cut().ids().filter(|&id| store.base.part(id).is_err()) {
            let path = self.staging.old.base.join(id.to_string()).join(manifest::FILE_NAME);
            let old = Manifest::decode(&read_sealed(disk, &path)?, id);
            if old.is_ok_and(|old| old.state.is_none()) {
                disk.remove(&path)?;
            }
        }
        Ok(())
    }

    fn save(&self, progress: &Progress) -> Result<()> {
        save_progress(&self.options.disk, &self.staging.progress_path(), progress)
    }
}
