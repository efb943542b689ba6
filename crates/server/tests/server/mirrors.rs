//! A mirror is sent only what is committed or published, and takes no block on trust.

use crate::{proxy::Proxy, support::*};
use forkwood_client::{Client, ClientConfig};
use forkwood_replica::Replica;
use forkwood_server::{Member, Role, ServerConfig, credentials::Access};
use forkwood_trees::*;
use parking_lot::Mutex;
use std::sync::Arc;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy, split},
    net::{TcpListener, TcpStream},
    task::JoinHandle,
};
use tokio_rustls::{TlsAcceptor, TlsConnector};

const MIRROR: u64 = 1000;

/// A note that is easy to find among other bytes.
fn note(byte: u8) -> Field {
    Field::from_bytes([byte; 32]).unwrap()
}

fn write(byte: u8) -> Write {
    Write::default().with(TreeId::NOTES, [note(byte)])
}

/// Stands in for the mirror's one server. It keeps all that it passes on, and can alter a note.
#[derive(Default)]
struct Tap {
    sent: Mutex<Vec<u8>>,
    lie: Mutex<Option<[Field; 2]>>,
}

impl Tap {
    fn has_sent(&self, bytes: &[u8]) -> bool {
        self.sent.lock().windows(bytes.len()).any(|it| it == bytes)
    }

    fn pass(&self, bytes: &mut [u8]) {
        if let Some([truth, lie]) = *self.lie.lock() {
            while let Some(at) = bytes.windows(32).position(|it| it == truth.as_bytes()) {
                bytes[at..at + 32].copy_from_slice(lie.as_bytes());
            }
        }
        self.sent.lock().extend_from_slice(bytes);
    }

    async fn listen(self: Arc<Self>, server: &ServerConfig, mirror: &ClientConfig) -> String {
        let address = server.member().unwrap().address.clone();
        let host = address.rsplit_once(':').unwrap().0.to_owned();
        let listener = TcpListener::bind((&*host, 0)).await.unwrap();
        let own = listener.local_addr().unwrap().to_string();
        let acceptor =
            TlsAcceptor::from(Arc::new(server.tls.as_ref().unwrap().for_server().unwrap()));
        let connector =
            TlsConnector::from(Arc::new(mirror.tls.as_ref().unwrap().for_client().unwrap()));
        let serve = async move |tcp: TcpStream| -> std::io::Result<()> {
            let (mut asked, mut to_mirror) = split(acceptor.accept(tcp).await?);
            let real = connector
                .connect(host.clone().try_into().unwrap(), TcpStream::connect(&address).await?);
            let (mut answered, mut to_server) = split(real.await?);
            tokio::spawn(async move { copy(&mut asked, &mut to_server).await });
            let mut bytes = vec![0; 1 << 16];
            while let count @ 1.. = answered.read(&mut bytes).await? {
                self.pass(&mut bytes[..count]);
                to_mirror.write_all(&bytes[..count]).await?;
                to_mirror.flush().await?;
            }
            Ok(())
        };
        tokio::spawn(async move {
            while let Ok((tcp, _)) = listener.accept().await {
                let serve = serve.clone();
                tokio::spawn(async move { serve(tcp).await });
            }
        });
        own
    }
}

/// A mirror without TLS of its own, and a client of it, which would have every role on a member.
async fn mirror_of(cluster: &Cluster) -> (Client, Arc<Tap>, JoinHandle<Result<()>>) {
    mirror_dialling(cluster, Vec::new()).await
}

async fn mirror_dialling(
    cluster: &Cluster,
    links: Vec<(ServerId, String)>,
) -> (Client, Arc<Tap>, JoinHandle<Result<()>>) {
    let (server, tap) = (&cluster.configs[0], Arc::<Tap>::default());
    let issued = cluster.client_config("mirror", Access::Mirror);
    let (voter, id) = (server.member().unwrap().clone(), ServerId(MIRROR));
    let host = voter.address.rsplit_once(':').unwrap().0;
    let dial =
        [(voter.id, tap.clone().listen(server, &issued).await)].into_iter().chain(links).collect();
    let address = TcpListener::bind((host, 0)).await.unwrap().local_addr().unwrap().to_string();
    let members = vec![voter, Member { id, address: address.clone(), role: Role::Follower }];
    let plain = ServerConfig::new("test".into(), id, cluster.dir.path().join("mirror"), members);
    let config = ServerConfig { mirror: issued.tls, dial, ..plain };
    let serving = tokio::spawn(forkwood_server::serve(config, std::future::pending()));
    let (servers, liveness_ms, retry_ms) = (vec![address], 10_000, 120_000);
    let config = ClientConfig { servers, liveness_ms, retry_ms, ..ClientConfig::default() };
    let client = Client::connect(&config).await.unwrap();
    until(async || client.status_of(MIRROR).await.unwrap().ready).await;
    (client, tap, serving)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mirror_gets_winners_and_published_work_and_nothing_else() {
    let cluster = Cluster::of(1).await;
    let builder = cluster.client("builder", Access::Committer).await;
    let (validator, tap, _serving) = mirror_of(&cluster).await;
    let fork_with = async |client: &Client, byte| {
        let fork = client.fork(Some(BlockNumber(0))).await.unwrap();
        fork.write(write(byte)).await.unwrap();
        fork
    };
    let (winner, loser) = (fork_with(&builder, 1).await, fork_with(&builder, 2).await);
    let secret = fork_with(&builder, 3).await.seal().await.unwrap();
    let open = fork_with(&builder, 4).await.seal().await.unwrap();
    let losers_root = loser.roots().await.unwrap()[0].root;

    builder.publish_proposal(open.id).await.unwrap();
    until(async || counter(&validator, MIRROR, "previews").await == 1).await;
    let on_proposal = validator.fork_proposal(open.id).await.unwrap();
    assert_eq!(on_proposal.roots().await.unwrap(), open.trees);
    assert_eq!(validator.fork_proposal(secret.id).await.err().unwrap().code, Code::ForkNotFound);

    let block = winner.commit(b"the winner's".into()).await.unwrap();
    assert_eq!(loser.commit(b"the loser's".into()).await.unwrap_err().code, Code::StaleBase);
    assert_eq!(validator.tip().await.unwrap(), block);
    assert!([1, 4].into_iter().all(|byte| tap.has_sent(note(byte).as_bytes())));
    for hidden in [note(2), note(3), losers_root, secret.trees[0].root] {
        assert!(!tap.has_sent(hidden.as_bytes()), "{hidden}");
    }
    assert!(tap.has_sent(b"the winner's") && !tap.has_sent(b"the loser's"));

    let own = validator.fork(None).await.unwrap();
    let refusal = own.commit(Vec::new()).await.unwrap_err();
    assert!(refusal.code == Code::PermissionDenied && refusal.message.contains("is a mirror"));
    builder.refresh_servers().await.unwrap();
    assert_eq!((builder.servers().len(), validator.servers().len()), (1, 1));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mirror_stops_at_a_block_whose_writes_do_not_give_its_roots() {
    let cluster = Cluster::of(1).await;
    let (validator, tap, serving) = mirror_of(&cluster).await;
    *tap.lie.lock() = Some([note(1), note(2)]);
    let fork = cluster.admin().await.fork(None).await.unwrap();
    fork.write(write(1)).await.unwrap();
    fork.publish().await.unwrap();
    fork.commit(Vec::new()).await.unwrap();

    let status = async || validator.status_of(MIRROR).await.unwrap();
    until(async || status().await.waiting_for.contains("do not give its roots")).await;
    assert_eq!(status().await.tip, 0);
    let end = serving.await.unwrap().unwrap_err();
    assert!(end.message.contains("cannot go on from the blocks that it has proved"), "{end}");
}

/// Logs a proposal's commit, and then a squash of its child that was made before that.
async fn overtake_a_squash(replica: &Replica) {
    until(async || replica.current().await.is_ok()).await;
    let store = replica.store().unwrap();
    let mut fork = store.fork(None).unwrap();
    let mut seal = async |byte| {
        fork.run_one(write(byte)).await.unwrap();
        store.proposal(fork.seal().await.unwrap().id).await.unwrap()
    };
    let (parent, child) = (seal(1).await, seal(2).await);
    let squash = child.squash_command(AttemptId(2), Vec::new()).await.unwrap();
    let commit = parent.commit_command(AttemptId(1), Vec::new()).await.unwrap();
    for (command, verdict) in [(commit, None), (squash, Some(Code::Unavailable))] {
        until(async || replica.submit(command.clone()).await.err().map(|it| it.code) == verdict)
            .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mirror_passes_an_overtaken_squash_that_is_never_offered_again() {
    let mut cluster = Cluster::of(1).await;
    let (validator, tap, _serving) = mirror_of(&cluster).await;
    cluster.stop(1).await;
    let replica = Replica::start(cluster.configs[0].replica_config().unwrap()).await.unwrap();
    overtake_a_squash(&replica).await;
    replica.shutdown().await;
    drop(replica);
    cluster.until_unlocked(1).await;
    cluster.start(1);

    until(async || validator.tip().await.is_ok_and(|tip| tip.number == BlockNumber(1))).await;
    assert!(tap.has_sent(note(1).as_bytes()) && !tap.has_sent(note(2).as_bytes()));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_absorbed_sub_block_that_was_called_lost_is_lost_on_a_mirror_too() {
    let cluster = Cluster::of(1).await;
    let (builder, (validator, _tap, _serving)) = (cluster.admin().await, mirror_of(&cluster).await);
    let fork = builder.fork(None).await.unwrap();
    let (first, last) = (fork.seal().await.unwrap().id, fork.seal().await.unwrap().id);
    builder.publish_proposal(last).await.unwrap();
    let on_last = validator.fork_proposal(last).await.unwrap();
    let _on_first = validator.fork_proposal(first).await.unwrap();
    let block = builder.commit_squashed(last, Vec::new()).await.unwrap();

    let refusal = async |client: &Client| client.proposal(first).await.err().map(|it| it.code);
    builder.release_proposal(first).await.unwrap();
    until(async || counter(&builder, 1, "proposals").await == 0).await;
    until(async || refusal(&builder).await == Some(Code::ForkNotFound)).await;
    assert_eq!(validator.tip().await.unwrap(), block);
    assert_eq!(refusal(&validator).await, Some(Code::ForkNotFound));
    assert_eq!(on_last.roots().await.unwrap(), block.trees);
    assert_eq!(builder.commit_proposal(first, Vec::new()).await.unwrap_err().code, Code::StaleBase);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fork_in_use_on_a_mirror_outlives_the_members_copies_of_its_proposal() {
    let cluster = Cluster::of(1).await;
    let (builder, (validator, _tap, _serving)) = (cluster.admin().await, mirror_of(&cluster).await);
    let fork = builder.fork(None).await.unwrap();
    let id = fork.seal().await.unwrap().id;
    builder.publish_proposal(id).await.unwrap();
    let in_use = validator.fork_proposal(id).await.unwrap();
    drop(fork);
    builder.release_proposal(id).await.unwrap();
    until(async || counter(&builder, 1, "proposals").await == 0).await;
    until(async || builder.proposal(id).await.is_err_and(|it| it.code == Code::ForkNotFound)).await;
    validator.tip().await.unwrap();
    assert_eq!(validator.fork_proposal(id).await.err().unwrap().code, Code::ForkNotFound);
    let own = in_use.seal().await.unwrap();
    assert_eq!(validator.proposal(own.id).await.unwrap(), own);
    for _ in 0..100 {
        in_use.roots().await.expect("the fork ended with its proposal");
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refused_commit_ends_no_proposal_of_a_mirror() {
    let cluster = Cluster::of(1).await;
    let (builder, (user, _tap, _serving)) = (cluster.admin().await, mirror_of(&cluster).await);
    let fork = user.fork(None).await.unwrap();
    let secret = fork.seal().await.unwrap();
    let refusal = builder.commit_proposal(secret.id, Vec::new()).await.unwrap_err();
    assert_eq!(refusal.code, Code::ForkNotFound);
    user.tip().await.unwrap();
    assert_eq!(user.proposal(secret.id).await.unwrap(), secret);
    assert_eq!(fork.roots().await.unwrap(), secret.trees);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mirror_waits_for_silent_voters_whose_logs_may_reach_back() {
    let mut cluster = Cluster::of(3).await;
    let mut links = Vec::new();
    for Member { address, .. } in &cluster.configs[0].members {
        links.push(Proxy::on(address.rsplit_once(':').unwrap().0, address).await);
    }
    let dial = (1..).map(ServerId).zip(links.iter().map(Proxy::address)).collect();
    let (validator, _tap, serving) = mirror_dialling(&cluster, dial).await;
    cluster.stop(3).await;
    std::fs::remove_dir_all(&cluster.configs[2].data_dir).unwrap();
    links[..2].iter().for_each(|link| link.set_paused(true));
    let admin = cluster.direct_client().await;
    let block = admin.fork(None).await.unwrap().commit(Vec::new()).await.unwrap();
    cluster.start(3);
    until(async || admin.status_of(3).await.is_ok_and(|it| it.ready)).await;

    let ended = tokio::time::timeout(std::time::Duration::from_secs(20), serving).await;
    ended.expect_err("the mirror has stopped");
    links[..2].iter().for_each(|link| link.set_paused(false));
    assert_eq!(validator.tip().await.unwrap(), block);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mirror_denies_an_unknown_id_while_a_server_is_dead() {
    let mut cluster = Cluster::configured(1, 1, |_| {}).await;
    let (builder, (validator, _tap, _serving)) = (cluster.admin().await, mirror_of(&cluster).await);
    let (builder, mirror) = (builder.on(1), validator.on(MIRROR));
    let fork = builder.fork(None).await.unwrap();
    let secret = fork.seal().await.unwrap();
    cluster.stop(2).await;
    let of_the_dead = ProposalId::new(ServerId(2), 7);
    until(async || builder.proposal(of_the_dead).await.unwrap_err().code == Code::ForkNotFound)
        .await;
    for id in [ProposalId::new(ServerId(1), 7), secret.id] {
        assert_eq!(mirror.proposal(id).await.unwrap_err().code, Code::ForkNotFound);
    }
    assert_eq!(builder.commit_proposal(secret.id, Vec::new()).await.unwrap().trees, secret.trees);
}

#[tokio::test(flavor = "multi_thread")]
async fn every_server_reads_a_published_proposal_whose_base_has_left_the_window() {
    let cluster = Cluster::configured(1, 4, |_| ()).await;
    let (client, (mirror, _, _serving)) = (cluster.admin().await, mirror_of(&cluster).await);
    client.administer(forkwood_client::AdminCommand::SetHistoryBlocks(16)).await.unwrap();
    let fork = client.on(1).fork(None).await.unwrap();
    let parent = fork.seal().await.unwrap();
    fork.write(write(1)).await.unwrap();
    let on_a_proposal = fork.seal().await.unwrap();
    let rival = client.on(1).fork(None).await.unwrap();
    rival.write(write(2)).await.and(rival.publish().await).unwrap();
    let losers = [on_a_proposal, rival.seal().await.unwrap()];
    drop((fork, rival));
    for loser in &losers {
        until(async || client.publish_proposal(loser.id).await.is_ok()).await;
    }
    client.commit_proposal(parent.id, Vec::new()).await.unwrap();
    let servers = Vec::from_iter((1..=5).map(|id| (id, client.on(id))).chain([(MIRROR, mirror)]));
    for _ in 0..24 {
        client.fork(None).await.unwrap().commit(Vec::new()).await.unwrap();
        for (_, server) in &servers {
            server.tip().await.unwrap();
        }
    }
    for (_, server) in &servers {
        for loser in &losers {
            let fork = server.fork_proposal(loser.id).await.unwrap();
            assert_eq!(fork.roots().await.unwrap(), loser.trees);
        }
    }
    // The pins end with the proposals.
    until(async || {
        let mut pins = 0;
        for (id, server) in &servers {
            for loser in &losers {
                server.release_proposal(loser.id).await.unwrap();
            }
            pins += counter(server, *id, "pruned_pins").await;
        }
        pins == 0
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_proposal_that_was_lost_before_the_log_listed_it_is_lost_on_a_mirror_too() {
    let mut cluster = Cluster::of(1).await;
    let (validator, _tap, _serving) = mirror_of(&cluster).await;
    // In any one round, a heartbeat may have the proposal listed before the restart.
    for _ in 0..20 {
        let builder = cluster.admin().await;
        let id = builder.fork(None).await.unwrap().seal().await.unwrap().id;
        builder.publish_proposal(id).await.unwrap();
        until(async || validator.proposal(id).await.is_ok()).await;
        cluster.stop(1).await;
        cluster.start(1);
        let is_lost =
            async || builder.proposal(id).await.is_err_and(|it| it.code == Code::ForkNotFound);
        until(is_lost).await;
        let block = builder.fork(None).await.unwrap().commit(Vec::new()).await.unwrap();
        until(async || validator.tip().await.is_ok_and(|tip| tip == block)).await;
        assert!(validator.proposal(id).await.is_err(), "the mirror serves a lost proposal");
        assert!(validator.fork_proposal(id).await.is_err(), "the mirror forks a lost proposal");
    }
}
