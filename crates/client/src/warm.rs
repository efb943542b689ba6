//! Keeping a validator's ways to its servers ready for the next block.
//!
//! All validators start in the same instant. If each then dialled and timed its servers, thousands of
//! handshakes would meet the block on its way. And a path that has rested is slow to resume, or is
//! found dead, where the network forgets idle peers.

use crate::{
    Client,
    client::Cluster,
    servers::{self, Purpose},
};
use std::{
    sync::{Arc, Weak},
    time::Duration,
};

/// Tunnels and NATs commonly forget a peer after 30 s.
const PAUSE_MS: std::ops::Range<u64> = 4000..8000;

impl Client {
    /// Call it once. It ends with the client, or when that says that it builds.
    pub(crate) fn keep_warm(&self) {
        self.cluster.runtime.spawn(keep_warm(Arc::downgrade(&self.cluster)));
    }
}

async fn keep_warm(cluster: Weak<Cluster>) {
    while let Some(client) = cluster.upgrade().map(Client::of).filter(|it| !it.builds()) {
        client.measure_distances(Purpose::Fork);
        let mut links = client.links();
        servers::rank(&mut links, Purpose::Fork);
        let next = links.first().cloned();
        let spare = next.as_ref().and_then(|next| client.server_beside(next));
        drop((client, links));
        for link in next.into_iter().chain(spare) {
            if let Ok(connection) = link.connection(1).await {
                connection.ping_if_idle();
            }
        }
        tokio::time::sleep(Duration::from_millis(rand::random_range(PAUSE_MS))).await;
    }
}
