//! The calls that carry no operations. The connection has checked the caller's role already.

use crate::{
    api::{effects::attempt_to_administer, events},
    gauges::{
        lag::MaxLag,
        rebalancing::{LOAD_REPORT_LIFE, avoided_servers, validator_servers},
    },
    settings::credentials::{Access, Identity},
    state::node::{Caller, Node},
    transport::answers::{Room, SharedField},
};
use forkwood_proto::{
    proto::{self, Empty, admin_request, forkwood_server::Forkwood},
    wire::{PROTOCOL_REVISION, id_from_bytes, to_status},
};
use forkwood_replica::{AdminCommand, Losses, Member, Role};
use forkwood_store::{Command, Setting, Store};
use forkwood_trees::{
    AttemptId, BlockNumber, ChainVersion, Code, HashFunction, HeadHold, Height, ProposalId, Result,
    ServerId, TreeKind,
};
use std::{sync::Arc, time::Duration};
use tonic::{Request, Response, Status, codegen::BoxStream};

/// The number of `Description.genesis_toml`, which can take hundreds of megabytes.
const GENESIS_FIELD: u32 = 5;
/// Nearly every answer to a backup is a piece of a file of this size.
const BACKUP_ANSWER_BYTES: u64 = 1 << 20;

pub(crate) struct Service(pub Arc<Node>);

type Reply<T> = Result<Response<T>, Status>;

async fn reply<T>(work: impl Future<Output = Result<T>>) -> Reply<T> {
    work.await.map(Response::new).map_err(to_status)
}

fn max_lag<T>(request: &Request<T>) -> MaxLag {
    request.extensions().get().copied().unwrap_or_default()
}

fn caller<T>(request: &Request<T>) -> &Caller {
    request.extensions().get().expect("the router names the caller")
}

/// Without an attempt, a late copy of a request could not be told from a new request.
fn attempt_of(bytes: &[u8]) -> Result<AttemptId> {
    if bytes.is_empty() {
        let why = "the request needs an `attempt` of 16 random bytes";
        return Err(Code::InvalidArgument.because(why));
    }
    id_from_bytes(bytes).map(AttemptId)
}

/// TypeScript clients before 0.6.0, which give no version, would take any hash for Poseidon2. The
/// other old clients refuse the genesis by themselves.
fn check_knows<T>(hash: HashFunction, request: &Request<T>) -> Result<()> {
    let agent = request.metadata().get("user-agent");
    if hash == HashFunction::Poseidon2 || agent.is_none_or(|agent| agent != "forkwood-typescript") {
        return Ok(());
    }
    let why = format!("this state has the hash {hash}, which needs a client of 0.6.0 or later");
    Err(Code::InvalidArgument.because(why))
}

impl Service {
    async fn submit<T>(&self, command: Command, request: &Request<T>) -> Result<proto::Header> {
        Ok((&*self.0.submit(command, caller(request), max_lag(request)).await?).into())
    }

    async fn administer(&self, request: proto::AdminRequest, caller: &Caller) -> Result<()> {
        use admin_request::Command as Asked;
        let attempt =
            attempt_to_administer(attempt_of(&request.attempt)?, request.command.as_ref());
        let proto::Losses { copies, history } = request.accepted_losses.unwrap_or_default();
        let losses = Losses { copies, history };
        let command = match request.command {
            Some(Asked::AddVoter(proto::Server { id, address, .. })) => {
                AdminCommand::AddVoter { id: ServerId(id), address }
            }
            Some(Asked::ReplaceVoter(proto::Replacement { old, new: Some(new) })) => {
                let new = Member { id: ServerId(new.id), address: new.address, role: Role::Voter };
                AdminCommand::ReplaceVoter { old: ServerId(old), new }
            }
            Some(Asked::RemoveServer(id)) => AdminCommand::Remove { id: ServerId(id) },
            Some(Asked::HandOver(id)) => {
                AdminCommand::HandOver { to: (id != 0).then_some(ServerId(id)) }
            }
            Some(Asked::Lost(proto::Lost { voters, runs })) => AdminCommand::Lost {
                voters: voters.into_iter().map(ServerId).collect(),
                runs: runs.into_iter().collect(),
            },
            Some(Asked::Set(settings)) => {
                return self.0.set(&settings.values, attempt, losses, caller).await;
            }
            Some(Asked::Retire(id)) => AdminCommand::retire(ServerId(id)),
            Some(Asked::Reinstate(id)) => AdminCommand::reinstate(ServerId(id)),
            Some(Asked::PrepareStop(id)) => AdminCommand::PrepareStop { id: ServerId(id) },
            Some(Asked::CancelStop(id)) => AdminCommand::CancelStop { id: ServerId(id) },
            Some(Asked::RaiseClusterVersion(to)) => {
                AdminCommand::RaiseClusterVersion(forkwood_store::ClusterVersion(to))
            }
            Some(Asked::SetHistoryBlocks(blocks)) => {
                let command = Command::Administer { attempt, setting: Setting::History(blocks) };
                return self.0.submit(command, caller, MaxLag::default()).await.map(drop);
            }
            Some(Asked::Revoke(name)) => return self.0.revoke(name, caller).await,
            Some(Asked::Drain(draining)) => {
                self.0.check_has_caught_up()?;
                if !draining && self.0.replica.is_stopping() {
                    return Err(Code::InvalidArgument.because(format!(
                        "server {} has been told to stop, and serves again only once it is started",
                        self.0.config.id
                    )));
                }
                let mut drains = self.0.drains.lock();
                if drains.insert(attempt) {
                    self.0.set_draining(draining);
                }
                return Ok(());
            }
            Some(Asked::ReplaceVoter(_)) | None => {
                return Err(Code::InvalidArgument.because("the command is unknown or incomplete"));
            }
        };
        self.0.replica_for(caller).admin_accepting(attempt, command, losses).await
    }
}

#[tonic::async_trait]
impl Forkwood for Service {
    async fn describe(&self, request: Request<Empty>) -> Reply<proto::Description> {
        self.0.check_lag(max_lag(&request)).map_err(to_status)?;
        let store = self.0.replica.store().map_err(to_status)?;
        check_knows(store.genesis().hash(), &request).map_err(to_status)?;
        let genesis = SharedField { number: GENESIS_FIELD, value: store.genesis_toml().await };
        let server = |Member { id, address, role }| proto::Server {
            id: id.0,
            address,
            voter: role == Role::Voter,
        };
        let tree = |tree: &forkwood_trees::TreeSpec| proto::Tree {
            name: tree.name.clone(),
            kind: i32::from(match tree.kind {
                TreeKind::AppendOnly => proto::tree::Kind::AppendOnly,
                TreeKind::IndexedSet => proto::tree::Kind::IndexedSet,
                TreeKind::IndexedMap => proto::tree::Kind::IndexedMap,
            }),
            height: tree.height.into(),
        };
        let caller = request.extensions().get::<Arc<Identity>>();
        let may = |role| caller.is_some_and(|caller| caller.require(role).is_ok());
        let load_reports = self.0.replica.load_reports(Duration::MAX);
        let recent = self.0.replica.load_reports(LOAD_REPORT_LIFE);
        let avoided = avoided_servers(&recent).into_iter().filter(|_| !may(Access::Proposer));
        let mut response = Response::new(proto::Description {
            cluster_id: self.0.config.cluster.clone(),
            server_id: self.0.config.id.0,
            servers: self.0.replica.members().into_iter().map(server).collect(),
            trees: store.genesis().trees.iter().map(tree).collect(),
            genesis_toml: String::new(),
            refuses_padding: !store.genesis().aztec_padding,
            archives: self.0.replica.archives().map(|id| id.0).collect(),
            offered_cores: load_reports
                .iter()
                .map(|(id, load_report)| (id.0, load_report.cores))
                .collect(),
            slow_by_us: load_reports
                .iter()
                .filter(|(_, load_report)| load_report.is_slow())
                .map(|(id, load_report)| (id.0, load_report.slow_by_us))
                .chain(avoided.map(|(id, by_us)| (id.0, by_us)))
                .collect(),
            local_only: load_reports
                .iter()
                .filter_map(|(id, load_report)| load_report.is_local_only.then_some(id.0))
                .collect(),
            validator_servers: validator_servers(&recent).into_iter().map(|id| id.0).collect(),
            may_commit: may(Access::Committer),
            may_publish: may(Access::Proposer),
            is_restored: self.0.replica.is_restored(),
            protocol_revision: PROTOCOL_REVISION,
            lease_ms: self.0.limiter.budgets().lease.as_millis() as u64,
        });
        response.extensions_mut().insert(genesis);
        Ok(response)
    }

    async fn tip(&self, request: Request<Empty>) -> Reply<proto::Header> {
        reply(async { Ok((&*self.0.for_tip(max_lag(&request)).await?.tip()).into()) }).await
    }

    async fn get_header(&self, request: Request<proto::Block>) -> Reply<proto::Header> {
        let block = BlockNumber(request.get_ref().number);
        reply(async {
            if request.get_ref().or_next {
                let store = self.0.current(max_lag(&request)).await?;
                let next = store.look_up(move |store| store.header_from(block)).await??;
                let none =
                    || Code::BlockNotFound.because(format!("there is no block from {block} on"));
                return Ok((&*next.ok_or_else(none)?).into());
            }
            let store = self.0.with_block(block, max_lag(&request)).await?;
            Ok((&*store.look_up(move |store| store.header(block)).await??).into())
        })
        .await
    }

    async fn canonical_at(&self, request: Request<proto::AtHeight>) -> Reply<proto::Header> {
        let height = Height(request.get_ref().height);
        let above_tip = || Code::BlockNotFound.because(format!("the tip is below height {height}"));
        reply(async {
            let store = self.0.current(max_lag(&request)).await?;
            let header = store.look_up(move |store| store.canonical_at(height)).await??;
            Ok((&*header.ok_or_else(above_tip)?).into())
        })
        .await
    }

    async fn find_header(&self, request: Request<proto::HeaderKey>) -> Reply<proto::Header> {
        let none = || Code::BlockNotFound.because("no canonical block has that metadata or root");
        reply(async {
            let key = request.get_ref().clone().try_into()?;
            let store = self.0.current(max_lag(&request)).await?;
            let header = store.look_up(move |store| store.find_header(&key)).await??;
            Ok((&*header.ok_or_else(none)?).into())
        })
        .await
    }

    async fn watch_tip(&self, request: Request<Empty>) -> Reply<BoxStream<proto::Header>> {
        reply(crate::api::tips::watch(self.0.clone(), max_lag(&request))).await
    }

    async fn events(&self, request: Request<proto::EventsRequest>) -> Reply<proto::EventsPage> {
        let from = (*request.get_ref()).into();
        events::events(&self.0, caller(&request), max_lag(&request), from).await.map_err(to_status)
    }

    async fn changes(&self, request: Request<proto::ChangesRequest>) -> Reply<proto::ChangesPage> {
        let page =
            events::changes(&self.0, caller(&request), max_lag(&request), request.get_ref()).await;
        page.map_err(to_status)
    }

    async fn get_proposal(&self, request: Request<proto::ProposalId>) -> Reply<proto::Proposal> {
        reply(async {
            let id = request.get_ref().try_into()?;
            let proposal = self.0.current_proposal(id, caller(&request), max_lag(&request)).await?;
            Ok((&proposal.describe()).into())
        })
        .await
    }

    async fn publish_proposal(&self, request: Request<proto::ProposalId>) -> Reply<Empty> {
        let caller = caller(&request);
        reply(async {
            let id = request.get_ref().try_into()?;
            let proposal = self.0.proposal(id, caller, max_lag(&request)).await?;
            // The proposal's own layer does not count, so no block is too large to be published.
            caller.account.check_may_grow(proposal.secret_ancestors_layer_bytes())?;
            proposal.publish(&caller.cpu).await.map(|()| Empty {})
        })
        .await
    }

    async fn release_proposal(&self, request: Request<proto::ProposalId>) -> Reply<Empty> {
        reply(async {
            let id = ProposalId::try_from(request.get_ref())?;
            self.0.replica.store()?.release_proposal(id, &caller(&request).owner());
            Ok(Empty {})
        })
        .await
    }

    async fn commit_proposal(
        &self,
        request: Request<proto::CommitProposalRequest>,
    ) -> Reply<proto::Header> {
        let (caller, max_lag) = (caller(&request).clone(), max_lag(&request));
        let commit = self.0.commit_proposal(request.into_inner(), &caller, max_lag);
        reply(async { Ok((&*commit.await?).into()) }).await
    }

    async fn rewind(&self, request: Request<proto::RewindRequest>) -> Reply<proto::Header> {
        let proto::RewindRequest { attempt, from, to, if_version } = request.get_ref();
        let attempt = attempt_of(attempt).map_err(to_status)?;
        let (from, to) = (BlockNumber(*from), BlockNumber(*to));
        let command = match if_version.map(ChainVersion) {
            Some(version) => Command::RewindIf { attempt, from, to, version, held: None },
            None => Command::Rewind { attempt, from, to },
        };
        reply(self.submit(command, &request)).await
    }

    async fn hold_head(
        &self,
        request: Request<proto::HoldHeadRequest>,
    ) -> Reply<proto::ChainMarks> {
        let proto::HoldHeadRequest { id, seq, head, name } = request.get_ref();
        let caller = caller(&request);
        reply(async {
            let hold = HeadHold { id: id_from_bytes(id)?, seq: *seq, head: head.map(BlockNumber) };
            let _turn = caller.account.turns.acquire().await;
            let replica = self.0.replica_for(caller);
            let marks = replica.hold_head(&caller.identity.name, name, hold).await?;
            Ok(proto::ChainMarks {
                version: marks.version.0,
                oldest_height: marks.oldest.0,
                next_block: marks.next_block.0,
                seq: marks.seq,
            })
        })
        .await
    }

    async fn raise_version(&self, request: Request<proto::Attempt>) -> Reply<Empty> {
        let attempt = attempt_of(&request.get_ref().id).map_err(to_status)?;
        let command = Command::Administer { attempt, setting: Setting::Version };
        reply(async { self.submit(command, &request).await.map(|_| Empty {}) }).await
    }

    async fn finalize(&self, request: Request<proto::FinalizeRequest>) -> Reply<Empty> {
        let attempt = attempt_of(&request.get_ref().attempt).map_err(to_status)?;
        let setting = Setting::Finalize(BlockNumber(request.get_ref().number));
        let command = Command::Administer { attempt, setting };
        reply(async { self.submit(command, &request).await.map(|_| Empty {}) }).await
    }

    async fn outcome(&self, request: Request<proto::Attempt>) -> Reply<proto::Header> {
        let attempt = AttemptId(id_from_bytes(&request.get_ref().id).map_err(to_status)?);
        reply(self.submit(Command::Fence { attempt }, &request)).await
    }

    async fn status(&self, _: Request<Empty>) -> Reply<proto::ServerStatus> {
        Ok(Response::new(self.0.status()))
    }

    async fn overview(&self, _: Request<Empty>) -> Reply<proto::ClusterOverview> {
        if self.0.config.mirror.is_some() {
            return Ok(Response::new(self.0.overview_of_mirror()));
        }
        reply(self.0.replica.overview()).await
    }

    async fn pull(
        &self,
        request: Request<proto::PullRequest>,
    ) -> Reply<BoxStream<proto::PullPiece>> {
        reply(crate::api::mirrors::pull(&self.0, caller(&request), &request.get_ref().body)).await
    }

    async fn back_up(&self, request: Request<proto::BackupMessage>) -> Reply<proto::BackupMessage> {
        let answer = async {
            let proto::BackupMessage { body, for_voter } = request.get_ref();
            if *for_voter && forkwood_replica::backup::BackupRequest::only_shows(body) {
                let replica = self.0.replica_for(caller(&request));
                let body = replica.answer_backup(body).await?.into();
                return Ok(Response::new(proto::BackupMessage { body, for_voter: true }));
            }
            self.0.check_has_caught_up()?;
            let room = Room::for_answer(&caller(&request).connection, BACKUP_ANSWER_BYTES).await?;
            if request.get_ref().for_voter {
                let body = self.0.replica.answer_backup(&request.get_ref().body).await?;
                return Ok(room.with(proto::BackupMessage { body: body.into(), for_voter: true }));
            }
            // This server may have restarted since the backup began, and be behind.
            let store = match Store::fixes_a_backups_chain(&request.get_ref().body) {
                true => self.0.current(max_lag(&request)).await?,
                false => self.0.replica.store()?,
            };
            let body = store.answer_backup(request.into_inner().body.into()).await?;
            Ok(room.with(proto::BackupMessage { body: body.into(), for_voter: false }))
        };
        answer.await.map_err(to_status)
    }

    async fn list_forks(&self, _: Request<Empty>) -> Reply<proto::ForkList> {
        let (forks, proposals) = (self.0.forks.list(), self.0.list_proposals());
        Ok(Response::new(proto::ForkList { forks, proposals }))
    }

    async fn administer(&self, request: Request<proto::AdminRequest>) -> Reply<Empty> {
        let caller = caller(&request).clone();
        reply(async {
            use admin_request::Command::{Drain, Lost};
            let needs_leader = !matches!(request.get_ref().command, Some(Drain(_) | Lost(_)));
            if needs_leader && max_lag(&request).0.is_some() {
                drop(self.0.current(max_lag(&request)).await?);
            }
            Self::administer(self, request.into_inner(), &caller).await.map(|()| Empty {})
        })
        .await
    }
}
