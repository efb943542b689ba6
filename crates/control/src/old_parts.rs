//! Who has the leaves until the holders do. It goes by the stores' reports, and never by a config.

use crate::heartbeat::ForkServerReport;
use crate::situation::Situation;
use forkwood_trees::ServerId;
use std::collections::BTreeSet;

impl Situation<'_> {
    /// Whether the holders have yet to take the base over, though some fork server lacks leaves.
    pub fn is_in_parts(self) -> bool {
        let report = |id| self.heartbeats.last(id)?.fork_server;
        let mut reports = self.chain.fork_servers().into_iter().filter_map(report);
        !self.map.is_spread() && reports.any(|it| !it.has_base || it.share.is_some())
    }

    /// The fork servers that answer and can lend some leaves, until the base is spread.
    pub(crate) fn bases(self) -> impl Iterator<Item = (ServerId, ForkServerReport)> {
        let report = move |id| Some((id, self.heartbeats.fresh(id)?.fork_server?));
        let reports = self.chain.fork_servers().into_iter().filter_map(report);
        reports.filter(move |(_, it)| it.has_base && !self.map.is_spread())
    }

    /// How many of those have the scarcest part, if some are left out. A whole base has every part.
    pub(crate) fn copies_in_bases(self, without: &BTreeSet<ServerId>) -> usize {
        let bases = self.bases().filter(|(id, _)| !without.contains(id));
        let shares = Vec::from_iter(bases.map(|(_, report)| report.share));
        let parts = shares.iter().flatten().map(|share| share.of).max().unwrap_or(1);
        let copies = |part| {
            shares.iter().filter(|it| it.is_none_or(|it| it.of == parts && it.has(part))).count()
        };
        (1..=parts).map(copies).min().unwrap_or(0)
    }

    /// Whether the fork servers that answer can lend any extent, each alone or else between them.
    pub(crate) fn bases_have_all(self) -> bool {
        self.copies_in_bases(&BTreeSet::new()) > 0
    }

    /// Whether a holder retires while the fork servers still have all that it has.
    pub(crate) fn may_just_leave(self, holder: ServerId) -> bool {
        self.map.holders[&holder].is_retiring && self.bases_have_all()
    }

    /// Whether the base is in parts, and this fork server is not known to have none.
    pub(crate) fn may_have_parts(self, id: ServerId) -> bool {
        let report = self.heartbeats.fresh(id).and_then(|it| it.fork_server);
        self.is_in_parts()
            && self.chain.fork_servers().contains(&id)
            && report.is_none_or(|it| it.has_base)
    }
}
