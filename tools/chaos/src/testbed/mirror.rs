//! A mirror beside the cluster, and what its owner does for it.

use super::{Testbed, config_as};
use crate::{history::Call, network::Party, probe::eventually};
use anyhow::Result;
use forkwood_client::{Client, ClientConfig, ServerStatus};
use forkwood_cluster::{layout::Layout, local::free_address};
use forkwood_server::{ServerConfig, credentials::Access};
use forkwood_trees::ServerId;

impl Testbed {
    /// Starts a mirror under an authority of its own, and returns when it serves. From then on the
    /// faults hit it as they do a follower, and the readers of a new load use it too.
    pub async fn add_mirror(&mut self, configure: impl Fn(&mut ServerConfig)) -> Result<ServerId> {
        let upstream = self.cluster.client_config()?;
        let upstream = config_as("mirror", Access::Mirror, &self.dir, &upstream)?;
        let (owner, address) = (Layout::new(&self.dir.join("mirror-owner"))?, free_address()?);
        let (id, reader) = owner.write_mirror(&upstream, address.to_string(), |_| Ok(())).await?;
        // Among the members' directories it is started, harmed and inspected by the same code.
        std::fs::rename(owner.server_dir(id), Layout::new(&self.dir)?.server_dir(id))?;
        self.network.add_outsider(id).await?;
        self.network.route(id, address)?;
        self.cluster.edit_config(id, |config| {
            (config.dial, config.monitor) = (self.network.dial_table(id), None);
            config.pid_file = Some("pid".into());
            config.limits.client_share_percent = Some(100);
            configure(config);
        })?;
        self.cluster.start(id)?;

        let mut reader = ClientConfig::load(reader)?;
        let proxy = self.network.address(Party::Clients, id);
        reader.via.insert(address.to_string(), proxy.to_string());
        self.probe.set_mirror(id, eventually(|| Client::connect(&reader)).await?);
        self.members.lock().mirror = Some(id);
        self.settle().await?;
        Ok(id)
    }

    /// Records where the blocks of a mirror that is ready have come from.
    pub(super) fn note_mirror(&self, sent_us: u64, status: &ServerStatus) {
        let [pulled, copied_bytes] =
            ["blocks_pulled", "copied_bytes"].map(|name| status.counters[name]);
        let call = Call::MirrorReady { pid: status.pid, pulled, copied_bytes };
        self.probe.recorder().record(sent_us, Some(ServerId(status.id)), call);
    }
}
