//! One store's own settings. The history window is not among them: it belongs to the chain.

use crate::base::Floor;
use crate::budgets::{Budgets, Revision};
use crate::directory::{Claim, DirectoryLock, Inspected};
use crate::migration::untied::check_volumes_fit;
use crate::version::KnownVersion;
use forkwood_disk::{Disk, is_churning, is_dir};
use forkwood_trees::Result;
use futures::future::BoxFuture;
use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::Duration;
use sysinfo::{CGroupLimits, Process, ProcessRefreshKind, ProcessesToUpdate, System};

/// What a key takes in the window's index.
pub const WINDOW_KEY_BYTES: u64 = 18;

/// The memory that copying a proposal from a peer needs, and whose request that is for.
pub struct CopyClaim {
    /// The identity that names the proposal, or that has published it.
    pub identity: String,
    /// Whether that is a builder's.
    pub builds: bool,
    /// What stays with the proposal.
    pub growth_bytes: u64,
    /// What is needed only meanwhile.
    pub scratch_bytes: u64,
}

/// Waits for the memory of a claim, or refuses it.
pub type AdmitCopy = Arc<dyn Fn(CopyClaim) -> BoxFuture<'static, Result<CopyRoom>> + Send + Sync>;
/// Holds that memory. Once the copy is made, it is called with what all forks then take.
pub type CopyRoom = Box<dyn FnOnce(u64) + Send>;

/// The settings of one open store. The default is [`Options::for_memory`] of this machine.
#[derive(Clone)]
pub struct Options {
    /// The real file system, or a simulated one for tests.
    pub disk: Disk,
    /// How long a fork lives after its last use.
    pub lease: Duration,
    /// How long a fork may keep its base after the base has been pruned.
    pub pin_deadline: Duration,
    /// How much disk such forks may keep from being freed, all together.
    pub pin_budget_bytes: u64,
    /// How many keys their layers may keep in the window's index, which is in memory.
    pub pin_budget_keys: u64,
    /// How many layers they may keep. Each is a memory mapping, of which Linux allows 65,530.
    pub pin_budget_layers: u64,
    /// Memory for one fork's changes.
    pub fork_budget_bytes: u64,
    /// Memory for all forks' changes. What several forks share counts once.
    pub forks_budget_bytes: u64,
    /// While forks hold more than this, nothing extra is kept or done to speed them up.
    pub forks_spare_bytes: u64,
    /// Memory for the hashes below the lowest stored level.
    pub hash_cache_bytes: u64,
    /// For each indexed tree, memory for finding a node's layer without following links.
    pub shortcut_bytes: u64,
    /// How fast the background scrub reads the disk. 0 turns it off.
    pub scrub_bytes_per_s: u64,
    /// On a whole base, pruned layers wait until they take this much, and are then folded together.
    /// `None` follows the size of the base, up to `max_fold_batch_bytes` and a quarter of the page cache.
    pub fold_batch_bytes: Option<u64>,
    /// Layers that wait are still read, so they compete for the page cache.
    pub max_fold_batch_bytes: u64,
    /// Commits are not slowed for up to 512 layers that are due, while those take at most this much.
    pub small_backlog_bytes: u64,
    /// The page cache to count on. `None` follows what the machine or the container has left.
    pub page_cache_bytes: Option<u64>,
    /// Memory for the newest pages that were read past a page cache that is too small for the base.
    /// With 0, all reads go through that cache.
    pub direct_read_bytes: u64,
    /// Old headers and verdicts leave memory after this many commands.
    pub archive_every_events: u64,
    /// Whether holders keep the base's leaves. A store that is created, copied or restored then gets
    /// only the top, and one that is opened reads from them whatever parts it still has.
    pub top_only: bool,
    /// The floor until `Store::set_floor` is called. A store deletes layers from the moment
    /// that it opens, so a server that may have holders must open it with the default floor.
    pub floor: Option<Floor>,
    /// Whether the server is known to have had one share of a strided base. It then goes on without
    /// a damaged part, and if it is emptied, it copies no whole base.
    pub migrates: bool,
    /// Whether the server is a voter. The others then count on its layers, so it obeys a floor even
    /// if it is an archive.
    pub votes: bool,
    /// For a server that shares its memory out among its clients.
    pub admit_copy: Option<AdmitCopy>,
    /// Whether to begin an archive, which keeps every canonical block from then on readable. It
    /// needs a whole base. A store that has begun one goes on with it, whatever this says.
    pub archive: bool,
    /// Whether a log keeps account of its history, which then takes only announced blocks.
    pub announces: bool,
    /// Whether it follows a cluster from outside. A copy then gets a whole base, as an archive's does.
    pub mirror: bool,
    /// The caller's own lock on the directory, if it has one. [`Options::claim`] sets it.
    pub claim: Weak<Claim>,
    /// Overrides some of the above, which must therefore be read through [`Options::budgets`].
    pub revision: Revision,
    /// That of the server's cluster.
    pub version: KnownVersion,
}

/// The memory of the machine or the container, from which default budgets are cut.
pub fn memory_bytes() -> u64 {
    let (system, cgroups) = read_memory();
    cgroups.map(|it| it.total_memory).fold(system.total_memory(), u64::min)
}

fn read_memory() -> (System, impl Iterator<Item = CGroupLimits> + Clone) {
    let mut system = System::new();
    system.refresh_memory();
    // A container may see the host's whole tree of cgroups, or only its own as the root.
    let own = sysinfo::Pid::from_u32(std::process::id());
    let only_own = ProcessesToUpdate::Some(&[own]);
    let no_details = ProcessRefreshKind::nothing().without_tasks();
    system.refresh_processes_specifics(only_own, false, no_details);
    let cgroups = [system.process(own).and_then(Process::cgroup_limits), system.cgroup_limits()];
    (system, cgroups.into_iter().flatten())
}

/// The memory that programs leave for caching files just now, besides what is locked.
#[derive(Clone, Copy)]
pub struct PageCache {
    /// All of it.
    pub room_bytes: u64,
    /// The part of that which holds nothing yet.
    pub(crate) unused_bytes: u64,
}

impl PageCache {
    /// Whether to read past it. While its unused part could still take an eighth of the files, as
    /// after a start, filling that saves more.
    pub(crate) fn is_too_small_for(self, files_bytes: u64) -> bool {
        self.room_bytes < files_bytes / 3 * 2 && self.unused_bytes < files_bytes / 8
    }
}

impl Default for Options {
    fn default() -> Self {
        Self::for_memory(memory_bytes())
    }
}

impl Options {
    /// The defaults for a machine with this many bytes of memory.
    pub fn for_memory(memory: u64) -> Self {
        Self {
            disk: Disk::default(),
            lease: Duration::from_secs(60),
            pin_deadline: Duration::from_secs(600),
            pin_budget_bytes: 4 << 30,
            pin_budget_keys: memory / 32 / WINDOW_KEY_BYTES,
            // Twice as many may wait to be folded, beside the largest window and its dropped blocks.
            pin_budget_layers: 1 << 13,
            fork_budget_bytes: (memory / 2).min(2 << 30),
            forks_budget_bytes: memory / 2,
            forks_spare_bytes: memory / 6,
            scrub_bytes_per_s: 8 << 20,
            fold_batch_bytes: None,
            max_fold_batch_bytes: memory / 8,
            small_backlog_bytes: (memory / 8).min(1 << 30),
            page_cache_bytes: None,
            direct_read_bytes: 0,
            archive_every_events: 256,
            top_only: false,
            floor: None,
            migrates: false,
            votes: false,
            admit_copy: None,
            archive: false,
            announces: false,
            mirror: false,
            claim: Weak::new(),
            version: KnownVersion::default(),
            revision: Revision::default(),
            hash_cache_bytes: (memory / 16).min(512 << 20),
            // At 64 MiB it reaches as far down as a full window of scattered writes has been.
            shortcut_bytes: (memory / 128).min(64 << 20),
        }
    }

    /// The options that can be [revised](Self::revise), as they are now.
    pub fn budgets(&self) -> Budgets {
        self.revision.0.load().as_deref().copied().unwrap_or(Budgets {
            lease: self.lease,
            pin_deadline: self.pin_deadline,
            pin_budget_bytes: self.pin_budget_bytes,
            fork_budget_bytes: self.fork_budget_bytes,
            forks_budget_bytes: self.forks_budget_bytes,
            hash_cache_bytes: self.hash_cache_bytes,
            scrub_bytes_per_s: self.scrub_bytes_per_s,
            fold_batch_bytes: self.fold_batch_bytes,
            direct_read_bytes: self.direct_read_bytes,
        })
    }

    /// Gives every store that has a clone of these options the [`Budgets`] of `newer`, and as much
    /// locked memory. Caches and locks follow in the background.
    pub fn revise(&self, newer: &Self) {
        self.revision.0.store(Some(newer.budgets().into()));
        self.disk.set_resident_bytes(newer.disk.resident_bytes());
    }

    /// Whether the scrub is on.
    #[doc(hidden)]
    pub fn scrubs(&self) -> bool {
        self.budgets().scrub_bytes_per_s > 0
    }

    /// Locks `dir` for as long as the claim lives, and lets calls with these options work under that
    /// lock, one at a time. A missing directory is made, unless the disk is only for reading.
    pub fn claim(&mut self, dir: &Path) -> Result<Arc<Claim>> {
        if !is_dir(dir)? {
            match Inspected::of(dir)? {
                missing if self.disk.is_read_only() => missing.check_has_store()?,
                _ => self.disk.create_dir(dir)?,
            }
        }
        let claim = Claim::new(dir, &self.disk)?;
        // Only now, since another user's changes would look like damage.
        Inspected::of(dir)?;
        (self.claim, self.disk) = (Arc::downgrade(&claim), claim.disk.clone());
        Ok(claim)
    }

    #[doc(hidden)]
    pub fn lock(&self, dir: &Path) -> Result<DirectoryLock> {
        DirectoryLock::new(dir, &self.disk, &self.claim)
    }

    #[doc(hidden)]
    pub fn lock_store(&self, dir: &Path) -> Result<(DirectoryLock, Inspected)> {
        let (lock, found) = DirectoryLock::of_store(dir, &self.disk, &self.claim)?;
        check_volumes_fit(&lock.anchored(&self.disk), dir)?;
        Ok((lock, found))
    }

    /// Reads past the page cache while that is turning over, and is far too small for the base.
    #[doc(hidden)]
    pub fn choose_reads(&self, base_bytes: impl FnOnce() -> u64) {
        let bytes = self.budgets().direct_read_bytes;
        if bytes > 0 || self.revision.0.load().is_some() {
            let unlocked_bytes = || base_bytes().saturating_sub(self.disk.locked_bytes());
            let is_direct =
                bytes > 0 && is_churning() && self.page_cache().is_too_small_for(unlocked_bytes());
            self.disk.bypass_page_cache(if is_direct { bytes } else { 0 });
        }
    }

    /// It reads a few files of the kernel's.
    #[doc(hidden)]
    pub fn page_cache(&self) -> PageCache {
        if let Some(room_bytes) = self.page_cache_bytes {
            return PageCache { room_bytes, unused_bytes: 0 };
        }
        let (system, cgroups) = read_memory();
        let locked_bytes = self.disk.locked_bytes();
        let room = |it: CGroupLimits| it.total_memory.saturating_sub(it.rss + locked_bytes);
        PageCache {
            room_bytes: cgroups.clone().map(room).fold(system.available_memory(), u64::min),
            unused_bytes: cgroups.map(|it| it.free_memory).fold(system.free_memory(), u64::min),
        }
    }
}

#[test]
fn only_a_full_page_cache_that_is_far_too_small_is_bypassed() {
    let bypasses =
        |room_bytes, unused_bytes| PageCache { room_bytes, unused_bytes }.is_too_small_for(120);
    assert!(bypasses(30, 1));
    assert!(!bypasses(30, 30));
    assert!(!bypasses(100, 1));
}

#[test]
fn a_directory_in_use_is_refused_as_that_whatever_its_user_is_changing() {
    let dir = tempfile::tempdir().unwrap();
    let _first = Options::default().claim(dir.path()).unwrap();
    std::os::unix::fs::symlink("being-moved", dir.path().join("base")).unwrap();
    let refusal = Options::default().claim(dir.path()).err().unwrap();
    assert!(refusal.message.contains("in use"), "{refusal}");
}
