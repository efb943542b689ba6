//! Brings the parts on this server in line with its settings, while it serves.

use super::{Remote, Report};
use crate::base::{Base, PartId};
use crate::copy::{Fetcher, PartProgress, read_progress};
use forkwood_disk::Disk;
use forkwood_trees::Result;
use rand::seq::IndexedRandom;

impl Remote {
    /// Gives up each part that another server of this copy has taken over, and fetches each
    /// that is missing. It blocks.
    pub fn settle_parts(&self, base: &Base, disk: &Disk) -> Result<()> {
        let own = self.own_report(base);
        let mut settled = Ok(());
        for part in (1..=self.spread.parts).map(PartId) {
            let wanted = own.holds.contains(&part);
            // It outlasts a restart, at which the settings still list the part.
            let given_up = base.part_dir(part).with_extension("given-up");
            let holders = self.reports_of(part);
            let takes_over = |other: &Report| {
                let is_current = other.folded[&part] >= base.folded();
                let has_the_claim =
                    other.holds.contains(&part) && (!wanted || other.server > own.server);
                other.copy == own.copy && is_current && has_the_claim
            };
            if own.folded.contains_key(&part) && holders.iter().any(takes_over) {
                disk.write_atomic(&given_up, &[])?;
                base.give_up(part)?;
                tracing::info!(%part, "another server of this copy has taken over a part");
            } else if !wanted {
                disk.remove_all(&given_up)?;
            } else if !base.has(part) && !given_up.exists() && !holders.iter().any(takes_over) {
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
        let (home, incoming) =
            (base.part_dir(part), base.part_dir(part).with_extension("incoming"));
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
