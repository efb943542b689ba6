//! The client's calls for operators.

use crate::{
    AdminCommand, Client, ForkInfo, Server, ServerStatus,
    client::unary,
    ids::fresh_id,
    proto::{self, ClusterOverview, ServerRow},
    servers::{Link, Purpose},
    turns::{Failed, first_answer},
    wire::verdict_or_unknown,
};
use bytes::Bytes;
use forkwood_trees::{Code, Result};
use futures::future::join_all;
use prost::Message;
use rand::seq::IndexedRandom;
use std::{
    cmp::Reverse,
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

const POLL_PAUSE: Duration = Duration::from_millis(250);

impl Client {
    /// Asks every fork server at once about itself.
    ///
    /// The server that this client first asked may be behind, or removed. So the members are those
    /// that the server with the most entries lists, and the client keeps that list.
    pub async fn status(&self) -> Vec<(Server, Result<ServerStatus>)> {
        let mut links = self.on_any().known_links();
        let mut answers: Vec<(Arc<Link>, Result<ServerStatus>)> = Vec::new();
        loop {
            links.retain(|link| answers.iter().all(|(asked, _)| asked.server != link.server));
            let ask = async |link: &Arc<Link>| (link.clone(), ask_once(link, "Status").await);
            answers.extend(join_all(links.iter().map(ask)).await);
            links = match describe_at_furthest(&answers).await {
                Some(described) => self.cluster.list(described),
                None => answers.iter().map(|(link, _)| link.clone()).collect(),
            };
            let answer_of = |link: &Arc<Link>| {
                let (_, status) = answers.iter().find(|(asked, _)| asked.server == link.server)?;
                Some((link.server.clone(), status.clone()))
            };
            if let Some(all) = links.iter().map(answer_of).collect() {
                return with_lags(all);
            }
        }
    }

    /// Every server, holders included, with the settings and the state of a spread base.
    ///
    /// It asks one server. Only if that reaches no leader, or the leader misses a fork server, does
    /// it ask each fork server as [`Client::status`] does.
    pub async fn overview(&self) -> ClusterOverview {
        let mut overview = overview_from(self.known_links()).await.unwrap_or_default();
        let is_known = |row: &ServerRow| row.only_holds || row.status.is_some();
        if overview.leader.is_some() && overview.servers.iter().all(is_known) {
            return overview;
        }
        let answers = self.status().await;
        // A leader that is cut off goes on claiming the role, but in an old term.
        let known = answers.iter().filter_map(|(_, status)| status.as_ref().ok());
        let leader = known.filter(|s| s.role == "leader").max_by_key(|s| s.term).map(|s| s.id);
        if let Some(leader) = leader.filter(|_| overview.leader.is_none()) {
            overview = overview_from(self.on(leader).known_links()).await.unwrap_or(overview);
        }
        overview.leader = overview.leader.or(leader);
        let row = |(Server { id, address, voter }, status): (_, Result<ServerStatus>)| {
            let holder = overview.server(id).and_then(|row| row.holder.clone());
            let error = status.as_ref().err().map(ToString::to_string).unwrap_or_default();
            ServerRow { id, address, voter, status: status.ok(), error, holder, only_holds: false }
        };
        let holders = overview.servers.iter().filter(|row| row.only_holds).cloned();
        let rows = holders.chain(answers.into_iter().map(row)).map(|row| (row.id, row));
        overview.servers = BTreeMap::from_iter(rows).into_values().collect();
        overview
    }

    /// An overview that a leader made. It waits for one for the config's `retry_ms`.
    pub async fn leaders_overview(&self) -> Result<ClusterOverview> {
        let patience = Duration::from_millis(self.cluster.dialer.config.retry_ms);
        let (start, mut links) = (Instant::now(), self.known_links());
        loop {
            match overview_from(links).await {
                Ok(overview) if overview.leader.is_some() => return Ok(overview),
                Err(error) if error.code == Code::PermissionDenied => return Err(error),
                _ if start.elapsed() > patience => {
                    let why = "no server reaches a leader; `forkwood status` says what to do";
                    return Err(Code::Unavailable.because(why));
                }
                _ => tokio::time::sleep(POLL_PAUSE).await,
            }
            // The favourite may answer, and be the only one that is cut off.
            links = Vec::from_iter(self.links().choose(&mut rand::rng()).cloned());
        }
    }

    /// Moves a server's extents to others, and returns once it has none. `progress` is told how
    /// many are left. The move goes on if this is dropped, and to call it again does no harm.
    pub async fn retire(&self, id: u64, mut progress: impl FnMut(u64)) -> Result<()> {
        let holder_now = async || {
            let overview = self.leaders_overview().await?;
            Result::<_>::Ok(overview.server(id).and_then(|row| row.holder.clone()))
        };
        let Some(mut holder) = holder_now().await? else { return Ok(()) };
        self.administer(AdminCommand::Retire(id)).await?;
        loop {
            progress(holder.extents);
            tokio::time::sleep(POLL_PAUSE).await;
            let Some(now) = holder_now().await.map_err(verdict_or_unknown)? else { return Ok(()) };
            holder = now;
            if !holder.retiring {
                let why = format!("the removal of server {id} has been cancelled");
                return Err(Code::InvalidArgument.because(why));
            }
            // If the move is stuck for more than a moment, the refusal says why.
            if holder.stranded > 0 {
                self.administer(AdminCommand::Retire(id)).await.map_err(verdict_or_unknown)?;
            }
        }
    }

    /// The members, as [`Client::status`] finds them.
    pub async fn members(&self) -> Vec<Server> {
        self.status().await.into_iter().map(|(server, _)| server).collect()
    }

    /// Asks one server about itself, once. Only [`Client::status`] fills in `lag`.
    pub async fn status_of(&self, server_id: u64) -> Result<ServerStatus> {
        self.on(server_id).ask("Status", &proto::Empty {}).await
    }

    /// [`Client::status_of`] the server at this address, which need not be a member.
    pub async fn status_at(&self, address: &str) -> Result<ServerStatus> {
        let server = Server { address: address.into(), ..Server::default() };
        ask_once(&Link::new(server, self.cluster.dialer.clone()), "Status").await
    }

    /// One server's forks, with their owners and the blocks that they pin.
    pub async fn forks_on(&self, server_id: u64) -> Result<Vec<ForkInfo>> {
        Ok(self.pins_on(server_id).await?.forks)
    }

    /// All that pins blocks on one server: its forks, and the leases on its proposals.
    pub async fn pins_on(&self, server_id: u64) -> Result<proto::ForkList> {
        self.on(server_id).ask("ListForks", &proto::Empty {}).await
    }

    /// The cluster's name, as a server describes it.
    pub async fn cluster_name(&self) -> Result<String> {
        let described: proto::Description = self.ask("Describe", &proto::Empty {}).await?;
        Ok(described.cluster_id)
    }

    /// Carries one request of the store's `copy_state` to a server, and brings back its reply.
    pub async fn back_up_from(&self, server_id: u64, request: Bytes) -> Result<Bytes> {
        self.back_up(server_id, proto::BackupMessage { body: request.into(), for_voter: false })
            .await
    }

    /// Carries a backup's request for the log, or about its writers, to a voter.
    pub async fn back_up_log_from(&self, voter_id: u64, request: Bytes) -> Result<Bytes> {
        self.back_up(voter_id, proto::BackupMessage { body: request.into(), for_voter: true }).await
    }

    async fn back_up(&self, server_id: u64, request: proto::BackupMessage) -> Result<Bytes> {
        let reply: proto::BackupMessage = self.on(server_id).ask("BackUp", &request).await?;
        Ok(reply.body.into())
    }

    /// The command that has the other members stop waiting for these voters, and the client to
    /// [`administer`](Client::administer) it. It holds only until one of those members restarts.
    pub async fn prepare_lost(&self, voters: &[u64]) -> Result<(Client, AdminCommand)> {
        let statuses = Vec::from_iter(self.status().await.into_iter().flat_map(|(_, it)| it));
        if let Some(ServerStatus { id, .. }) = statuses.iter().find(|it| voters.contains(&it.id)) {
            let why = format!("server {id} answers, so it is not lost");
            return Err(Code::InvalidArgument.because(why));
        }
        // A voter that waits has looked furthest for the members.
        let running = statuses.iter().filter(|it| !it.runs.is_empty());
        let taker = running.max_by_key(|it| (it.runs.len(), it.joining));
        let taker = taker.ok_or_else(|| Code::Unavailable.because("no voter answers"))?;
        let runs = statuses.iter().flat_map(|it| it.runs.clone()).collect();
        Ok((self.on(taker.id), AdminCommand::Lost(proto::Lost { voters: voters.into(), runs })))
    }

    /// `Drain` acts on the server that is asked, so send it with [`Client::on`].
    pub async fn administer(&self, command: AdminCommand) -> Result<()> {
        self.administer_accepting(command, proto::Losses::default()).await
    }

    /// [`Client::administer`] of a command that may shed data.
    pub async fn administer_accepting(
        &self,
        command: AdminCommand,
        losses: proto::Losses,
    ) -> Result<()> {
        if let AdminCommand::Drain(_) = command {
            self.require_one_server()?;
        }
        let attempt = fresh_id().to_be_bytes().into();
        let request =
            proto::AdminRequest { command: Some(command), attempt, accepted_losses: Some(losses) };
        let sent = self.on_first(Purpose::Admin, |turn| unary(turn, "Administer", &request)).await;
        sent.map(|proto::Empty {}| ()).map_err(Failed::for_a_change)
    }
}

async fn overview_from(links: Vec<Arc<Link>>) -> Result<ClusterOverview> {
    ask_first(links, "Overview").await
}

async fn ask_once<T: Message + Default>(link: &Arc<Link>, method: &str) -> Result<T> {
    ask_first(vec![link.clone()], method).await
}

async fn ask_first<T: Message + Default>(links: Vec<Arc<Link>>, method: &str) -> Result<T> {
    let ask = |turn| unary(turn, method, &proto::Empty {});
    let answer = first_answer(|_| links.clone(), Purpose::Call, Duration::ZERO, ask).await;
    answer.map_err(|failed| failed.error)
}

async fn describe_at_furthest(
    answers: &[(Arc<Link>, Result<ServerStatus>)],
) -> Option<proto::Description> {
    let mut known: Vec<_> =
        answers.iter().filter_map(|(link, status)| Some((link, status.as_ref().ok()?))).collect();
    known.sort_by_key(|(_, status)| Reverse(status.applied_entries));
    for (link, _) in known {
        if let Ok(described) = ask_once(link, "Describe").await {
            return Some(described);
        }
    }
    None
}

fn with_lags(mut all: Vec<(Server, Result<ServerStatus>)>) -> Vec<(Server, Result<ServerStatus>)> {
    ServerStatus::fill_in_lags(all.iter_mut().flat_map(|(_, status)| status).collect());
    all
}
