//! What servers and clients both work out from an overview.

use crate::proto::{ClusterOverview, ServerRow, ServerStatus};

impl ClusterOverview {
    /// The row of a server that is in the cluster.
    pub fn server(&self, id: u64) -> Option<&ServerRow> {
        self.servers.iter().find(|row| row.id == id)
    }

    /// [`ServerStatus::fill_in_lags`] of the servers that follow the log.
    pub fn fill_in_lags(&mut self) {
        let rows = self.servers.iter_mut().filter(|row| !row.only_holds);
        ServerStatus::fill_in_lags(rows.flat_map(|row| &mut row.status).collect());
    }
}

impl ServerStatus {
    /// Sets each one's `lag` behind the furthest of them.
    pub fn fill_in_lags(all: Vec<&mut Self>) {
        let furthest = all.iter().map(|status| status.applied_entries).max().unwrap_or(0);
        all.into_iter().for_each(|status| status.lag = furthest - status.applied_entries);
    }
}
