//! Brings the parts on this server in line with its settings, while it serves.

use super::Remote;
use super::claims::gives_way;
use crate::base::{Folding, PartId, Reports};
use crate::chain::Chain;
use crate::copy::{PartCopy, PartProgress, Workers, read_progress, save_progress};
use crate::peers::{Report, decode, encode};
use crate::piece::{Donors, Proved};
use crate::storage::Storage;
use forkwood_trees::{Result, ServerId};
use parking_lot::RwLock;
use std::collections::HashSet;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// How long a fetch that has begun keeps its layers while no donor gives it more. Once they are
/// folded, it has to start again.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_millis(250);

pub(crate) struct PartMover<'a> {
    pub storage: &'a Storage,
    pub chain: &'a RwLock<Chain>,
    pub remote: &'a Remote,
    /// Counts what donors have sent.
    pub fetched_bytes: &'a AtomicU64,
}

impl PartMover<'_> {
    /// Gives up each part that another server of this copy has taken over, and fetches each
    /// that is missing. It blocks.
    pub fn settle(&self) -> Result<()> {
        let remote = self.remote;
        let (base, disk) = (&self.storage.base, &self.storage.options.disk);
        let Ok(link) = remote.link() else { return Ok(()) };
        let (own, peers) = (remote.own_report(base), link.peers.members());
        let (horizon, mut settled) = (remote.horizon(base), Ok(()));
        // Most parts are other servers' business, and this runs ten times a second.
        let names = disk.list(base.part_dir(PartId::TOP).parent().expect("it is in the base"))?;
        self.remove_parts_of_a_former_cut(&names)?;
        let stems: HashSet<&str> = names.iter().filter_map(|name| name.split('.').next()).collect();
        let matters =
            |part: &PartId| own.holds.contains(part) || stems.contains(&*part.to_string());
        for part in remote.spread.part_ids().filter(matters) {
            let wanted = own.holds.contains(&part);
            let handed_over = base.handed_over_path(part);
            let holders = remote.reports_of(part);
            // The taker must serve every reader that this server serves, and so every live pin.
            let own_start = own.held.get(&part).map_or(base.started(), |it| it.started);
            let readers = Folding { folded: base.folded(), started: own_start.max(horizon) };
            let takes_over = |other: &Report| {
                gives_way(&own, other, part)
                    && other.serves(part, readers)
                    && peers.contains(&other.server)
            };
            let taker = holders.iter().find(|other| takes_over(other)).map(|other| other.server);
            let noted = disk.read(&handed_over).ok().map(|id| decode::<ServerId>(&id));
            // A silent taker may yet come back or be rebuilt. One that has left the cluster, or has
            // dropped its claim, will not.
            let stands = |id: &ServerId| {
                wanted && peers.contains(id) && remote.claims(*id, part) != Some(false)
            };
            if noted.as_ref().is_some_and(|id| !id.as_ref().is_ok_and(stands)) {
                disk.remove(&handed_over)?;
            }
            if let Some(taker) = taker {
                if wanted && noted != Some(Ok(taker)) {
                    disk.write_atomic(&handed_over, &encode(&taker))?;
                }
                if own.held.contains_key(&part) {
                    base.give_up(part)?;
                    tracing::info!(%part, "another server of this copy has taken over a part");
                } else if !base.has(part) {
                    // What could not be opened, or was half fetched, is no longer needed either.
                    disk.remove_all(&base.part_dir(part))?;
                    disk.remove_all(&self.incoming_dir(part))?;
                }
            } else if wanted && !base.has(part) && !handed_over.exists() {
                settled = settled.and(self.fetch_part(part));
            }
        }
        settled
    }

    /// A whole base that was cut finer leaves these if it is given up, and a crash comes between.
    fn remove_parts_of_a_former_cut(&self, names: &[String]) -> Result<()> {
        let ids = names.iter().filter_map(|name| name.strip_prefix("part-")?.parse::<u16>().ok());
        for id in ids.filter(|&id| id > self.remote.spread.parts) {
            self.storage.options.disk.remove_all(&self.storage.base.part_dir(PartId::from(id)))?;
        }
        Ok(())
    }

    /// An old copy of the part that could not be used stays until the new one is checked.
    fn fetch_part(&self, part: PartId) -> Result<()> {
        let remote = self.remote;
        let (base, disk) = (&self.storage.base, &self.storage.options.disk);
        let (kept_after, _keeping) = base.keep_layers();
        let (home, incoming) = (base.part_dir(part), self.incoming_dir(part));
        let progress_path = incoming.join("copying");
        let saved: Option<PartProgress> = read_progress(disk, &progress_path);
        let mut progress = match saved.filter(|saved| saved.manifest.folding.folded >= kept_after) {
            Some(saved) => saved,
            None => {
                disk.remove_all(&progress_path)?;
                disk.create_dir(&incoming)?;
                disk.sync_dir(&incoming)?;
                let lookup = self.chain.read().header(kept_after);
                PartProgress::new(part, base.cut(), &*lookup.read()?)
            }
        };
        let is_usable = |proved: &Proved| {
            let chain = self.chain.read();
            let header = chain.lineage(proved.block).next();
            chain.is_canonical(proved.block)
                && header.is_some_and(|it| it.trees[proved.piece.tree.at()] == proved.state)
        };
        let count = |bytes| _ = self.fetched_bytes.fetch_add(bytes, Relaxed);
        let save = |progress: &PartProgress| save_progress(disk, &progress_path, progress);
        let (link, workers) = (remote.link()?, Workers::in_background()?);
        let mut advanced_at = Instant::now();
        loop {
            let done_before = progress.done();
            let copy = PartCopy {
                disk,
                genesis: &self.storage.genesis,
                donors: &Donors::new(link, None, &count),
                workers: &workers,
                is_usable: &is_usable,
                give_up_old: &|| Ok(()),
            };
            let Err(error) = copy.run((&incoming, &home), &mut progress, &save) else { break };
            if progress.done() > done_before {
                advanced_at = Instant::now();
            }
            if progress.done() == 0 || advanced_at.elapsed() > STALL_TIMEOUT {
                return Err(error);
            }
            link.check_open()?;
            std::thread::sleep(RETRY_PAUSE);
        }
        PartCopy::finish(disk, &incoming, &progress.manifest)?;
        disk.remove_all(&home)?;
        disk.rename(&incoming, &home)?;
        disk.sync_dir(home.parent().expect("a part's directory is in the base's"))?;
        disk.remove(&home.join("copying"))?;
        tracing::info!(%part, "fetched a part, and checked it against the roots");
        base.take_in(part)
    }

    fn incoming_dir(&self, part: PartId) -> PathBuf {
        self.storage.base.part_dir(part).with_extension("incoming")
    }
}
