//! Proposals through the protocol: on any server, by any identity, and across failures.

use crate::proxy::Proxy;
use crate::support::{Cluster, RawFork, note_count, notes, raw_notes, server_names, until};
use forkwood_client::{AdminCommand, Client, ClientConfig, ReplayableFork};
use forkwood_proto::proto::{self, sealed::Sealed};
use forkwood_server::{Limits, credentials::Access};
use forkwood_trees::{
    Answer, BlockNumber, Code, ExpectedRoots, Field, Parent, ProposalId, Read, TreeId, Write,
};
use std::time::Duration;

fn is_lost(error: forkwood_trees::Error) -> bool {
    error.code == Code::ForkNotFound
}

async fn code_of_fork(client: &Client, id: ProposalId) -> Option<Code> {
    client.fork_proposal(id).await.err().map(|error| error.code)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_published_proposal_is_forked_read_and_committed_on_any_server() {
    let cluster = Cluster::of(3).await;
    let builder = cluster.client("builder", Access::Committer).await;
    let (rival, reader) = (
        cluster.client("rival", Access::Committer).await,
        cluster.client("v", Access::Reader).await,
    );
    let fork = builder.on(builder.servers()[0].id).fork(None).await.unwrap();
    let (_, first) = (fork.write(notes(1..4)), fork.seal());
    let (_, second) = (fork.write(notes(4..6)), fork.seal());
    let (first, second) = (first.await.unwrap(), second.await.unwrap());
    assert_eq!((first.parent, second.parent), (Parent::Block(BlockNumber(0)), first.id.into()));
    fork.write(notes(6..7)).await.unwrap();

    let again = cluster.client("builder", Access::Committer).await;
    assert_eq!(note_count(&again.fork_proposal(second.id).await.unwrap()).await, 5);
    for stranger in [&rival, &reader] {
        assert_eq!(code_of_fork(stranger, first.id).await, Some(Code::ForkNotFound));
        assert_eq!(stranger.proposal(first.id).await.unwrap_err().code, Code::ForkNotFound);
    }
    assert_eq!(rival.publish_proposal(first.id).await.unwrap_err().code, Code::ForkNotFound);
    assert_eq!(rival.commit_proposal(first.id, vec![]).await.unwrap_err().code, Code::ForkNotFound);

    builder.publish_proposal(second.id).await.unwrap();
    let mut forks = Vec::new();
    for server in reader.servers() {
        let reader = reader.on(server.id);
        forks.push(reader.fork_proposal(second.id).await.unwrap());
        let roots = reader.read_proposal(first.id, vec![Read::Roots]).await;
        assert_eq!(roots, [Ok(Answer::Roots(first.trees.clone()))]);
    }
    let denied = reader.commit_proposal(first.id, vec![]).await.unwrap_err();
    assert_eq!(denied.code, Code::PermissionDenied);
    let [_, middle, last] = [0, 1, 2].map(|at| rival.on(rival.servers()[at].id));
    assert_eq!(last.commit_proposal(second.id, vec![]).await.unwrap_err().code, Code::StaleBase);
    let wrong = ExpectedRoots::of(&second.trees);
    let refused = middle.commit_proposal_expecting(first.id, vec![], wrong).await.unwrap_err();
    assert_eq!(refused.code, Code::InvalidArgument);

    let block = middle.commit_proposal(first.id, vec![7]).await.unwrap();
    assert_eq!((&block.trees, &block.metadata), (&first.trees, &vec![7]));
    assert_eq!(last.commit_proposal(second.id, vec![]).await.unwrap().trees, second.trees);
    assert_eq!(builder.commit_proposal(first.id, vec![8]).await, Ok(block));
    for fork in forks {
        assert_eq!(fork.roots().await.unwrap(), second.trees);
    }
    assert_eq!(fork.commit(vec![]).await.unwrap().trees[0].size, 6);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_seal_behind_a_refusal_fails_and_so_does_the_next() {
    let cluster = Cluster::of(1).await;
    let fork = cluster.admin().await.fork(None).await.unwrap();
    let spent = || Write::default().with(TreeId::NULLIFIERS, [Field::from(1 << 20); 2]);
    let (_unheard, sealed) = (fork.write(spent()), fork.seal());
    assert_eq!(sealed.await.unwrap_err().code, Code::InvalidArgument);
    fork.checkpoint().await.unwrap();
    let (_unheard, _, next) = (fork.seal(), fork.keep(), fork.seal());
    assert_eq!(next.await.unwrap_err().code, Code::InvalidArgument);
    assert_eq!(fork.seal().await.ok(), fork.proposal());
    assert!(fork.proposal().is_some());

    let (mut raw, _) = RawFork::open(&cluster.channel("raw", Access::Committer).await).await;
    raw.send(1, [raw_notes(vec![0xff; 32])]);
    for (seq, acked, is_sealed) in [(2, 0, false), (3, 2, true)] {
        let seal = Some(proto::Empty {});
        raw.send_request(proto::ForkRequest { seq, acked, seal, ..Default::default() });
        let mut response = raw.next().await.unwrap();
        while response.seq < seq {
            response = raw.next().await.unwrap();
        }
        assert_eq!(matches!(response.sealed.unwrap().sealed, Some(Sealed::Proposal(_))), is_sealed);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replayable_fork_outlives_its_server_if_its_proposal_is_published() {
    let mut cluster = Cluster::of(3).await;
    let client = cluster.direct_client().await;
    let mut fork = ReplayableFork::open(&client, None).await.unwrap().rebuilding_when_lost();
    fork.submit(vec![notes(1..4).into()]).await;
    let (first, home) = (fork.seal().await.unwrap(), fork.server());
    let side = client.fork_proposal(first.id).await.unwrap();
    let secret = side.seal().await.unwrap();
    client.publish_proposal(first.id).await.unwrap();
    for server in client.servers() {
        client.on(server.id).proposal(first.id).await.unwrap();
    }
    fork.submit(vec![notes(4..6).into()]).await;
    cluster.stop(home).await;

    let second = fork.seal().await.unwrap();
    assert_eq!((second.parent, second.trees[0].size, fork.rebuilds()), (first.id.into(), 5, 1));
    assert_eq!(code_of_fork(&client, secret.id).await, Some(Code::ForkNotFound));
    let lost = client.commit_proposal(secret.id, vec![]).await.unwrap_err();
    assert_eq!(lost.code, Code::ForkNotFound);
    for proposal in [first, second] {
        assert_eq!(
            client.commit_proposal(proposal.id, vec![]).await.unwrap().trees,
            proposal.trees
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_proposal_is_in_doubt_until_its_silent_server_has_been_so_for_a_lease() {
    let mut cluster = Cluster::configured(1, 2, |config| config.limits.lease_ms = Some(5000)).await;
    let client = cluster.direct_client().await;
    let id = client.on(3).fork(None).await.unwrap().seal().await.unwrap().id;
    let code = async || code_of_fork(&client.on(2), id).await.unwrap();
    cluster.stop(3).await;
    let silent = tokio::net::TcpListener::bind(&cluster.configs[0].members[2].address).await;
    assert_eq!(code().await, Code::Unavailable);
    until(async || code().await == Code::ForkNotFound).await;
    drop(silent.unwrap());
}

/// From its next start, server `from` reaches server `to` through this proxy.
pub async fn proxy_link(cluster: &mut Cluster, from: usize, to: usize) -> Proxy {
    let config = &mut cluster.configs[from - 1];
    let address = &config.members[to - 1].address;
    // A peer checks the certificate against the host that it dials.
    let link = Proxy::on(address.rsplit_once(':').unwrap().0, address).await;
    config.dial.insert(config.members[to - 1].id, link.address());
    link
}

/// A voter and two followers, with the links from 1 and 2 to 3, and then those from 3 to them.
async fn cluster_with_links_to_cut() -> (Cluster, Vec<Proxy>, Client) {
    let mut cluster = Cluster::configured(1, 2, |config| config.limits.lease_ms = Some(8000)).await;
    let mut links = Vec::new();
    for (from, to) in [(1, 3), (2, 3), (3, 1), (3, 2)] {
        links.push(proxy_link(&mut cluster, from, to).await);
    }
    for id in 1..=3 {
        cluster.stop(id).await;
        cluster.start(id);
    }
    let client = cluster.direct_client().await;
    for id in 1..=3 {
        until(async || {
            client.refresh_servers().await.unwrap();
            client.status_of(id).await.is_ok_and(|status| status.ready)
        })
        .await;
    }
    (cluster, links, client)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_proposal_that_is_called_lost_behind_a_long_partition_is_never_committed() {
    lost_is_for_good(|_| {}).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_proposal_that_is_called_lost_behind_refused_connections_is_never_committed() {
    lost_is_for_good(|links| links[..2].iter().for_each(Proxy::close)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removed_server_commits_no_proposal_since_the_others_no_longer_ask_it() {
    let mut cluster = Cluster::configured(1, 1, |_| {}).await;
    cluster.stop(1).await;
    // As when the follower was issued later.
    let follower = cluster.configs[0].members.pop().unwrap();
    cluster.start(1);
    let mut config = cluster.client_config("admin", Access::Admin);
    config.servers.push(follower.address);
    let client = Client::connect(&config).await.unwrap();
    until(async || client.status_of(2).await.is_ok_and(|status| status.ready)).await;
    let at_home = Client::connect(&config).await.unwrap().on(2);
    let id = at_home.fork(None).await.unwrap().seal().await.unwrap().id;
    client.on(1).administer(AdminCommand::RemoveServer(2)).await.unwrap();

    assert_eq!(code_of_fork(&client.on(1), id).await, Some(Code::ForkNotFound));
    let refusal = at_home.commit_proposal(id, vec![]).await.expect_err("it was called lost");
    assert!(refusal.message.contains("removed"), "{refusal}");
    assert_eq!(client.on(1).tip().await.unwrap().number, BlockNumber(0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_maker_that_is_cut_off_from_its_unpublished_proposal_is_not_told_that_it_is_lost() {
    let cluster = Cluster::of(3).await;
    let builder = cluster.client("builder", Access::Committer).await;
    let id = builder.on(3).fork(None).await.unwrap().seal().await.unwrap().id;
    let config = cluster.client_config("builder", Access::Committer);
    let hasty = ClientConfig { retry_ms: 3000, resume_ms: 500, liveness_ms: 1000, ..config };
    let standby = Client::connect(&hasty).await.unwrap();

    cluster.proxy(3).set_paused(true);
    let (landed, told) = tokio::join!(builder.commit_proposal(id, vec![]), async {
        let told = standby.commit_proposal(id, vec![]).await.unwrap_err();
        cluster.proxy(3).set_paused(false);
        told
    });
    assert_eq!(landed.unwrap().number, BlockNumber(1));
    assert!(matches!(told.code, Code::Unavailable | Code::OutcomeUnknown), "{told}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_has_not_heard_of_a_proposals_home_does_not_give_the_proposal_up() {
    let mut cluster = Cluster::configured(1, 2, |_| {}).await;
    let client = cluster.direct_client().await;
    let (stale, home) = (client.on(2), cluster.configs[2].members[2].address.clone());
    // Server 3 is made a stranger to the others, so that it can join while server 2 hears nothing.
    cluster.stop(3).await;
    client.on(1).administer(AdminCommand::RemoveServer(3)).await.unwrap();
    stale.tip().await.unwrap();
    let mut links = Vec::new();
    for (from, to) in [(1, 2), (2, 1), (3, 2)] {
        links.push(proxy_link(&mut cluster, from, to).await);
    }
    for id in [1, 2] {
        cluster.stop(id).await;
        cluster.configs[id as usize - 1].members.pop();
        cluster.start(id);
    }
    until(async || stale.tip().await.is_ok()).await;

    links.iter().for_each(|link| link.set_paused(true));
    // Its removal has revoked its first name.
    let (dir, host) = (cluster.dir.path(), home.rsplit_once(':').unwrap().0);
    let authority = forkwood_cluster::Authority::open(&dir.join("authority")).unwrap();
    let files = authority.issue(dir, "returned", Access::Peer, &server_names(host), 1).unwrap();
    cluster.configs[2].tls = Some(files.beside(&dir.join("server.toml")));
    cluster.start(3);
    until(async || client.status_at(&home).await.is_ok_and(|status| status.ready)).await;
    let config = cluster.client_config("builder", Access::Committer);
    let builder = Client::connect(&ClientConfig { servers: vec![home], ..config }).await.unwrap();
    let builder = builder.on(3);
    let id = builder.fork(None).await.unwrap().seal().await.unwrap().id;
    let (told, ()) = tokio::join!(stale.commit_proposal(id, vec![]), async {
        tokio::time::sleep(Duration::from_millis(300)).await;
        links.iter().for_each(|link| link.set_paused(false));
    });
    assert!(told.is_err(), "a stranger has committed a secret");
    assert_eq!(builder.commit_proposal(id, vec![]).await.unwrap().number, BlockNumber(1));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_home_that_refuses_the_asker_keeps_its_proposal_while_the_leader_hears_it() {
    // An archive has no other reason to send heartbeats.
    let mut cluster = Cluster::configured(1, 2, |config| config.archive = config.id.0 == 3).await;
    let links = [proxy_link(&mut cluster, 1, 2).await, proxy_link(&mut cluster, 2, 1).await];
    proxy_link(&mut cluster, 2, 3).await.close();
    for id in [1, 2] {
        cluster.stop(id).await;
        cluster.start(id);
    }
    let client = cluster.direct_client().await;
    let (asker, home) = (client.on(2), client.on(3));
    until(async || asker.tip().await.and(home.tip().await).is_ok()).await;
    let id = home.fork(None).await.unwrap().seal().await.unwrap().id;

    // Longer than a server that refuses connections is waited for.
    let cut_the_asker_off = async {
        links.iter().for_each(|link| link.set_paused(true));
        tokio::time::sleep(Duration::from_secs(5)).await;
        links.iter().for_each(|link| link.set_paused(false));
        until(async || asker.tip().await.is_ok()).await;
        tokio::time::sleep(Duration::from_secs(2)).await;
    };
    tokio::select! {
        () = until(async || asker.proposal(id).await.is_err_and(is_lost)) => panic!("given up"),
        () = cut_the_asker_off => {}
    }
    home.proposal(id).await.unwrap();
    cluster.stop(3).await;
    until(async || asker.proposal(id).await.is_err_and(is_lost)).await;
}

/// `worsen` adds to a partition in which every link is silent.
async fn lost_is_for_good(worsen: impl Fn(&[Proxy])) {
    let (_cluster, links, client) = cluster_with_links_to_cut().await;
    let id = client.on(3).fork(None).await.unwrap().seal().await.unwrap().id;
    until(async || client.on(3).publish_proposal(id).await.is_ok()).await;
    links.iter().for_each(Proxy::isolate);
    links.iter().for_each(Proxy::freeze);
    worsen(&links);

    let renew = until(async || client.on(3).proposal(id).await.is_err_and(is_lost));
    let ask = async {
        // Asking would renew the other copies.
        until(async || client.status_of(1).await.unwrap().counters["proposals"] == 0).await;
        until(async || client.status_of(2).await.unwrap().counters["proposals"] == 0).await;
        until(async || client.on(2).proposal(id).await.is_err_and(is_lost)).await;
    };
    tokio::select! {
        () = renew => panic!("its holder has lost it, though its lease was renewed"),
        () = ask => {}
    }
    links.iter().for_each(Proxy::rejoin);
    let mut verdict = Ok(());
    until(async || {
        verdict = client.on(3).commit_proposal(id, vec![]).await.map(drop);
        verdict.clone().err().is_none_or(is_lost)
    })
    .await;
    assert!(verdict.is_err(), "called lost, and then committed");
    assert_eq!(code_of_fork(&client.on(3), id).await, Some(Code::ForkNotFound));
}

#[tokio::test(flavor = "multi_thread")]
async fn proposals_count_against_the_share_of_whoever_keeps_them() {
    // A share of about 50 MiB, and proposals of about 5 MiB.
    let limits =
        Limits { memory_bytes: Some(12 << 30), client_share_percent: Some(1), ..Limits::default() };
    let cluster = Cluster::with_limits(1, limits).await;
    let builder = cluster.client("builder", Access::Committer).await;
    let kept = builder.fork(None).await.unwrap().seal().await.unwrap();
    let hoarder = cluster.client("hoarder", Access::Reader).await;
    let mut sealed = Vec::new();
    for start in (1..).step_by(14_000).take(60) {
        let hoard = async {
            let fork = hoarder.fork(None).await?;
            fork.write(notes(start..start + 14_000)).await?;
            fork.seal().await
        };
        sealed.extend(hoard.await);
    }
    let fork_bytes = async || builder.status_of(1).await.unwrap().fork_bytes;
    until(async || fork_bytes().await < 80 << 20).await;
    assert!(fork_bytes().await > 10 << 20, "no proposal outlived its fork");

    for proposal in sealed {
        hoarder.release_proposal(proposal.id).await.unwrap();
    }
    until(async || fork_bytes().await < 1 << 20).await;
    assert_eq!(builder.commit_proposal(kept.id, vec![]).await.unwrap().number, BlockNumber(1));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_has_pruned_the_base_of_a_published_proposal_does_not_call_it_lost() {
    let mut cluster = Cluster::configured(1, 3, |_| {}).await;
    let client = cluster.direct_client().await;
    // It misses the publication, so it has no copy.
    cluster.stop(4).await;
    let fork = client.on(1).fork(None).await.unwrap();
    fork.write(notes(1..4)).await.unwrap();
    let id = fork.seal().await.unwrap().id;
    client.publish_proposal(id).await.unwrap();
    client.on(2).proposal(id).await.unwrap();
    client.on(3).proposal(id).await.unwrap();
    client.administer(AdminCommand::SetHistoryBlocks(1)).await.unwrap();
    cluster.start(4);
    until(async || {
        client.on(1).fork(None).await.unwrap().commit(vec![]).await.unwrap();
        let read = client.on(4).read(BlockNumber(0), vec![Read::Sizes]).await.remove(0);
        read.is_err_and(|error| error.code == Code::BlockPruned)
    })
    .await;
    assert_eq!(code_of_fork(&client.on(4), id).await, Some(Code::Unavailable));

    client.on(1).administer(AdminCommand::Drain(true)).await.unwrap();
    let mut config = cluster.client_config("late", Access::Reader);
    config.prefer = Some(config.servers[3].clone());
    let late = Client::connect(&config).await.unwrap();
    assert_eq!(note_count(&late.fork_proposal(id).await.unwrap()).await, 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_waits_for_the_verdict_of_a_slow_log_while_every_server_answers() {
    let mut cluster = Cluster::of(1).await;
    cluster.stop(1).await;
    let disk = forkwood_disk::Simulator::new(&cluster.configs[0].data_dir).unwrap();
    (cluster.configs[0].disk, cluster.configs[0].leader_lease_ms) = (disk.disk(), Some(3000));
    cluster.start(1);
    let client = cluster.admin().await;
    let fork = client.fork(None).await.unwrap();
    let id = fork.seal().await.unwrap().id;
    client.publish_proposal(id).await.unwrap();
    // The log has had its first roll call then, and lists the proposal.
    client.proposal(forkwood_trees::ProposalId(id.0 ^ 1)).await.unwrap_err();
    drop(fork);
    disk.slow_down(1 << 30, std::time::Duration::from_millis(2200));
    client.release_proposal(id).await.unwrap();
    until(async || crate::support::counter(&client, 1, "proposals").await == 0).await;
    let refusal = client.on(1).proposal(id).await.unwrap_err();
    assert_eq!(refusal.code, Code::ForkNotFound, "{refusal}");
}
