//! Brings the parts on this server in line with its settings, while it serves.

use super::{Remote, Report};
use crate::base::{Base, PartId};
use crate::copy::{Fetcher, PartProgress, read_progress};
use crate::peers::{PeerId, decode, encode};
use forkwood_disk::Disk;
use forkwood_trees::Result;
use rand::seq::IndexedRandom;

impl Remote {
    /// Gives up each part that another server of this copy has taken over, and fetches each
    /// that is missing. It blocks.
    pub fn settle_parts(&self, base: &Base, disk: &Disk) -> Result<()> {
        let Ok(link) = self.link() else { return Ok(()) };
        let (own, peers) = (self.own_report(base), link.peers.ids());
        let mut settled = Ok(());
        for part in (1..=self.spread.parts).map(PartId) {
            let wanted = own.holds.contains(&part);
            let handed_over = base.handed_over_path(part);
            let holders = self.reports_of(part);
            let takes_over = |other: &Report| {
                let is_current =
                    other.folded[&part] >= base.folded() && other.indexed.contains(part);
                let has_the_claim =
                    other.holds.contains(&part) && (!wanted || other.server > own.server);
                other.copy == own.copy
                    && is_current
                    && has_the_claim
                    && peers.contains(&other.server)
            };
            let taker = holders.iter().find(|other| takes_over(other)).map(|other| other.server);
            let noted = disk.read(&handed_over).ok().map(|id| decode::<PeerId>(&id));
            // A silent taker may yet come back or be rebuilt. One that left the cluster will not.
            if noted
                .as_ref()
                .is_some_and(|id| !wanted || !id.as_ref().is_ok_and(|id| peers.contains(id)))
            {
                disk.remove(&handed_over)?;
            }
            if let Some(taker) = taker {
                if wanted && noted != Some(Ok(taker)) {
                    disk.write_atomic(&handed_over, &encode(&taker))?;
                }
                if own.folded.contains_key(&part) {
                    base.give_up(part)?;
                    tracing::info!(%part, "another server of this copy has taken over a part");
                }
            } else if wanted && !base.has(part) && !handed_over.exists() {
                settled = settled.and(self.fetch(base, disk, part));
            }
        }
        settled
    }

    fn fetch(&self, base: &Base, disk: &Disk, part: PartId) -> Result<()> {
        let (kept_after, _keeping) = base.keep_layers();
        let mut donors = self.reports_of(part);
        donors.retain(|donor| donor.folded[&part] >= kept_after);
        let Some(donor) = donors.choose(&mut rand::rng()).map(|donor| donor.server) else {
            return Ok(());
        };
        let fetcher =
            Fetcher { link: self.link()?, donor, disk, loan: rand::random(), fetched: &|_| () };
        let home = base.part_dir(part);
        let incoming = home.with_extension("incoming");
        let progress_path = incoming.join("copying");
        let saved: Option<PartProgress> = read_progress(disk, &progress_path);
        let progress = match saved.filter(|saved| saved.manifest.folding.folded >= kept_after) {
            Some(saved) => saved,
            None => {
                disk.remove_all(&progress_path)?;
                disk.create_dir(&incoming)?;
                disk.sync_dir(&incoming)?;
                fetcher.start_part(part)?
            }
        };
        tracing::info!(%part, donor, "fetching a part");
        let fetched =
            fetcher.part(&incoming, progress, &|saved| fetcher.save(&progress_path, saved));
        fetcher.end_loan();
        fetched?;
        disk.remove(&progress_path)?;
        disk.remove_all(&home)?;
        disk.rename(&incoming, &home)?;
        disk.sync_dir(home.parent().expect("a part's directory is in the base's"))?;
        base.take_in(part)
    }
}
