//! The client's calls for operators.

use crate::{
    AdminCommand, Client, ForkInfo, Server, ServerStatus, client::unary, proto, servers::Purpose,
    turns::Failed,
};
use bytes::Bytes;
use forkwood_trees::Result;
use futures::future::join_all;

impl Client {
    /// Asks every server at once about itself.
    pub async fn status(&self) -> Vec<(Server, Result<ServerStatus>)> {
        let ask = async |server: Server| {
            let status = self.status_of(server.id).await;
            (server, status)
        };
        let mut all = join_all(self.servers().into_iter().map(ask)).await;
        let applied = all.iter().flat_map(|(_, status)| status).map(|s| s.applied_entries).max();
        for status in all.iter_mut().flat_map(|(_, status)| status) {
            status.lag = applied.unwrap_or(0) - status.applied_entries;
        }
        all
    }

    /// Asks one server about itself, once. Only [`Client::status`] fills in `lag`.
    pub async fn status_of(&self, server_id: u64) -> Result<ServerStatus> {
        self.on(server_id).ask("Status", &proto::Empty {}).await
    }

    /// One server's forks, with their owners and the blocks that they pin.
    pub async fn forks_on(&self, server_id: u64) -> Result<Vec<ForkInfo>> {
        let list: proto::ForkList = self.on(server_id).ask("ListForks", &proto::Empty {}).await?;
        Ok(list.forks)
    }

    /// Carries one request of the store's `copy_state` to a server, and brings back its reply.
    pub async fn back_up_from(&self, server_id: u64, request: Bytes) -> Result<Bytes> {
        let request = proto::BackupMessage { body: request.into() };
        let reply: proto::BackupMessage = self.on(server_id).ask("BackUp", &request).await?;
        Ok(reply.body.into())
    }

    /// `Drain` and `SkipCatchUp` act on the server that is asked, so send them with [`Client::on`].
    pub async fn administer(&self, command: AdminCommand) -> Result<()> {
        if matches!(command, AdminCommand::Drain(_) | AdminCommand::SkipCatchUp(_)) {
            self.require_one_server()?;
        }
        let attempt = rand::random::<[u8; 16]>().into();
        let request = proto::AdminRequest { command: Some(command), attempt };
        let sent = self.on_first(Purpose::Admin, |turn| unary(turn, "Administer", &request)).await;
        sent.map(|proto::Empty {}| ()).map_err(Failed::for_a_change)
    }
}
