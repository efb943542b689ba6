//! The other servers' states, asked for only while someone looks at the page.

use crate::node::Node;
use forkwood_client::{Client, ClientConfig, ServerStatus};
use forkwood_replica::Member;
use forkwood_trees::{Result, ServerId};
use futures::future::join_all;
use serde::Serialize;
use std::time::{Duration, Instant};
use tokio::sync::Mutex;

/// However many pages are open, the peers are asked at most this often.
const ANSWER_LIFE: Duration = Duration::from_millis(500);
/// Voters come first, so a page costs the same with a thousand followers.
const SERVERS_SHOWN: usize = 32;

#[derive(Clone, Serialize)]
pub(super) struct ServerRow {
    id: ServerId,
    address: String,
    status: Option<ServerStatus>,
    /// Why there is no status.
    error: Option<String>,
}

#[derive(Default)]
pub(super) struct Peers(Mutex<State>);

#[derive(Default)]
struct State {
    /// With the members that it was made for.
    client: Option<(Vec<Member>, Client)>,
    answered: Option<(Instant, Vec<ServerRow>)>,
}

impl Peers {
    pub async fn rows(&self, node: &Node) -> Vec<ServerRow> {
        let mut state = self.0.lock().await;
        if let Some((_, rows)) = state.answered.as_ref().filter(|a| a.0.elapsed() < ANSWER_LIFE) {
            return rows.clone();
        }
        let is_shown =
            |(at, member): &(usize, Member)| *at < SERVERS_SHOWN || member.id == node.config.id;
        let members = node.replica.members().into_iter().enumerate().filter(is_shown);
        let members: Vec<_> = members.map(|(_, member)| member).collect();
        let client = state.client(node, &members).await;
        let ask = async |Member { id, address, .. }| {
            let status = match &client {
                _ if id == node.config.id => Ok(node.status()),
                Ok(client) => client.status_of(id.0).await,
                Err(error) => Err(error.clone()),
            };
            let error = status.as_ref().err().map(|error| error.message.clone());
            // The monitor may ask for no certificate, so it names no client.
            let status = status.ok().map(|status| ServerStatus { revoked: Vec::new(), ..status });
            ServerRow { id, address, status, error }
        };
        let mut rows = join_all(members.into_iter().map(ask)).await;
        let applied = rows.iter().flat_map(|row| &row.status).map(|s| s.applied_entries).max();
        for status in rows.iter_mut().flat_map(|row| &mut row.status) {
            status.lag = applied.unwrap_or(0) - status.applied_entries;
        }
        state.answered = Some((Instant::now(), rows.clone()));
        rows
    }
}

impl State {
    async fn client(&mut self, node: &Node, members: &[Member]) -> Result<Client> {
        if let Some((_, client)) = self.client.as_ref().filter(|(known, _)| known == members) {
            return Ok(client.clone());
        }
        let dialled = |m: &Member| Some((m.address.clone(), node.config.dial.get(&m.id)?.clone()));
        let config = ClientConfig {
            cluster: Some(node.config.cluster.clone()),
            servers: members.iter().map(|member| member.address.clone()).collect(),
            retry_ms: 0,
            tls: node.config.tls.clone(),
            via: members.iter().filter_map(dialled).collect(),
            ..ClientConfig::default()
        };
        let client = Client::connect(&config).await?;
        // The server that described the cluster may itself be behind. If so, ask again next time.
        let knows =
            |member: &Member| client.servers().iter().any(|server| server.id == member.id.0);
        self.client = members.iter().all(knows).then(|| (members.to_vec(), client.clone()));
        Ok(client)
    }
}
