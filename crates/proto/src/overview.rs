//! What servers and clients both work out from an overview.

use crate::proto::{ClusterOverview, ServerRow, ServerStatus};

/// A person is shown at most this many holders one by one.
const HOLDERS_LISTED: usize = 24;

impl ClusterOverview {
    /// The row of a server that is in the cluster.
    pub fn server(&self, id: u64) -> Option<&ServerRow> {
        self.servers.iter().find(|row| row.id == id)
    }

    /// The servers that have extents or may be given some.
    pub fn holders(&self) -> impl Iterator<Item = &ServerRow> {
        self.servers.iter().filter(|row| row.holder.is_some())
    }

    /// All the holders if they are few, and otherwise the first that need a look.
    pub fn notable_holders(&self) -> Vec<&ServerRow> {
        let are_few = self.holders().count() <= HOLDERS_LISTED;
        let is_well = |row: &ServerRow| {
            row.status.as_ref().is_some_and(|it| it.ready && it.waiting_for.is_empty())
                && row.holder.as_ref().is_some_and(|it| !it.retiring)
        };
        self.holders().filter(|row| are_few || !is_well(row)).take(HOLDERS_LISTED).collect()
    }

    /// [`ServerStatus::fill_in_lags`] of the servers that follow the log.
    pub fn fill_in_lags(&mut self) {
        let rows = self.servers.iter_mut().filter(|row| !row.only_holds);
        ServerStatus::fill_in_lags(rows.flat_map(|row| &mut row.status).collect());
    }
}

impl ServerStatus {
    /// Gives the reason if it is not ready.
    pub fn check_ready(&self) -> Result<(), String> {
        match (self.ready, self.draining) {
            (true, _) => Ok(()),
            (false, true) => Err("draining".into()),
            (false, false) => Err(self.waiting_for.clone()),
        }
    }

    /// Whether it answers for what it has. It need not have all that it should.
    pub fn serves(&self) -> bool {
        self.ready || self.catching_up
    }

    /// Sets each one's `lag` behind the furthest of them.
    pub fn fill_in_lags(all: Vec<&mut Self>) {
        let furthest = all.iter().map(|status| status.applied_entries).max().unwrap_or(0);
        all.into_iter().for_each(|status| status.lag = furthest - status.applied_entries);
    }
}

#[test]
fn of_many_holders_only_those_that_need_a_look_are_listed() {
    let row = |id| ServerRow {
        id,
        status: (id != 700).then(|| ServerStatus { ready: true, ..ServerStatus::default() }),
        holder: Some(crate::proto::HolderRole { retiring: id == 9, ..<_>::default() }),
        ..ServerRow::default()
    };
    let listed = |count| {
        let overview = ClusterOverview { servers: (0..count).map(row).collect(), ..<_>::default() };
        Vec::from_iter(overview.notable_holders().iter().map(|row| row.id))
    };
    assert_eq!((listed(3), listed(1000)), (vec![0, 1, 2], vec![9, 700]));
}
