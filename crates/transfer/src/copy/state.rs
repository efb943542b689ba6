//! Copying a whole store: its base, then the layers and the chain, and then checking it.

mod checking;
mod fetching;

use super::staging::{Staging, read_progress, save_progress};
use super::succession::{self, Prove};
use super::window::Borrower;
use super::{PartProgress, Shortfall};
use crate::donors::Donors;
use crate::peers::copy::{CopyRequest, DonorKind, SessionId, Start};
use crate::peers::{Link, Peers, with_link};
use forkwood_state::archive::Archive;
use forkwood_state::base::kept::KeptPart;
use forkwood_state::base::manifest::{self, Manifest};
use forkwood_state::base::{Cut, PartId};
use forkwood_state::chain::ChainSummary;
use forkwood_state::directory::{Paths, Volumes};
use forkwood_state::offline::OfflineStore;
use forkwood_state::options::Options;
use forkwood_state::record::read_sealed;
use forkwood_trees::{BlockNumber, Code, Genesis, Header, Result, ServerId, TreeId, TreeState};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

/// How often, and how long, the donor is given time to reach the blocks that pieces were of.
const CATCH_UP_TRIES: u32 = 25;
const CATCH_UP_PAUSE: Duration = Duration::from_millis(200);
/// A copy without all the leaves can fold nothing early. It has at most so many layers from before
/// its donor's window, since it opens them all at once, and Linux allows 65,530 mappings.
const MAX_OPEN_LAYERS: u64 = 1 << 15;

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

impl Progress {
    /// The block that the copy began with.
    fn origin(&self) -> BlockNumber {
        self.parts[0].manifest.folding.folded
    }

    fn lacks_leaves(&self) -> bool {
        self.parts.len() <= self.parts[0].manifest.cut.parts().max(1).into()
    }

    /// How many blocks have come up to `layers_through`, the dropped ones too.
    fn age(&self) -> u64 {
        self.layers_through.serial().saturating_sub(self.origin().serial()).into()
    }

    /// Whether its donor has folded more layers meanwhile than it may keep open. It then only stores
    /// those, with links that skip the earlier ones, and folds them before it opens the rest.
    fn is_long(&self, options: &Options) -> bool {
        !self.lacks_leaves() && self.age() > options.pin_budget_layers
    }

    fn is_too_long(&self) -> bool {
        self.lacks_leaves() && self.age() > MAX_OPEN_LAYERS
    }

    /// Whether it is a member's copy of a spread state, which is little more than its layers.
    fn is_all_layers(&self, purpose: Purpose) -> bool {
        matches!(purpose, Purpose::Join) && self.parts[0].manifest.cut == Cut::TopOnly
    }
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
        borrower: Borrower { link, donor, session, fetched, piece_bytes: <_>::default() },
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
            let lacks_leaves = saved.lacks_leaves();
            self.takes_only_top(lacks_leaves) == lacks_leaves && !saved.is_too_long()
        };
        let saved = saved.filter(fits);
        let is_sound = |saved: &Progress| saved.is_all_layers(purpose) && !saved.has_failed;
        let mut keeps_layers = saved.as_ref().is_some_and(is_sound);
        let mut fetched = match saved {
            Some(saved) if is_lent => self.fetch(saved, purpose)?,
            Some(saved) if saved.has_window && purpose.is_join() && !self.is_overtaken() => {
                Some(saved)
            }
            _ => None,
        };
        let progress = loop {
            if let Some(progress) = fetched {
                break progress;
            }
            let begun = self.start(purpose, std::mem::replace(&mut keeps_layers, true));
            // The next try draws another id, and a donor has room for only a few sessions.
            fetched = self.fetch(begun.inspect_err(|_| self.borrower.end_session())?, purpose)?;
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

    fn start(&self, purpose: Purpose, keeps_layers: bool) -> Result<Progress> {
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
        let keeps_layers = keeps_layers && cut == Cut::TopOnly;
        self.staging.start_keeping(keeps_layers.then_some(folded.number))?;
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

    fn save(&self, progress: &Progress) -> Result<()> {
        save_progress(&self.options.disk, &self.staging.progress_path(), progress)
    }
}
