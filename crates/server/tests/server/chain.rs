//! Commits, headers, reads at blocks and the tip's subscription, through any server.

use crate::support::*;
use forkwood_client::{Client, ClientConfig};
use forkwood_server::credentials::Access;
use forkwood_trees::*;
use futures::future::join_all;

#[tokio::test(flavor = "multi_thread")]
async fn one_address_finds_all_servers_and_one_of_their_racing_forks_wins() {
    let cluster = Cluster::of(3).await;
    let mut config: ClientConfig = cluster.client_config("a", Access::Committer);
    config.servers.truncate(1);
    let client = Client::connect(&config).await.unwrap();
    let forks = join_all((0..6).map(|_| async { client.fork(None).await.unwrap() })).await;
    let mut servers: Vec<_> = forks.iter().map(|fork| fork.server()).collect();
    servers.sort();
    assert_eq!(servers, [1, 1, 2, 2, 3, 3]);

    let verdicts = join_all(forks.iter().map(|fork| fork.commit(vec![]))).await;
    assert_eq!(verdicts.iter().flatten().count(), 1);
    for (fork, verdict) in forks.iter().zip(verdicts) {
        if let Err(error) = verdict {
            assert_eq!(error.code, Code::StaleBase);
            fork.write(notes(1..3)).await.unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_block_reads_the_same_on_every_server_as_soon_as_it_is_acknowledged() {
    let cluster = Cluster::of(3).await;
    let client = cluster.admin().await;
    let fork = client.fork(None).await.unwrap();
    fork.write(notes(1..2000)).await.unwrap();
    let path = |n| Read::Path { tree: TreeId::NOTES, index: LeafIndex(n) };
    let expected = fork.submit((0..2500).map(|n| path(n).into()).collect()).await;
    let block = fork.commit(b"meta".into()).await.unwrap();
    for server in [1, 2, 3].map(|id| client.on(id)) {
        assert!(server.read(block.number, (0..2500).map(path).collect()).await == expected);
        assert_eq!(server.header(block.number).await.unwrap(), block);
        assert_eq!(server.canonical_at(Height(1)).await.unwrap(), block);
        assert_eq!(server.canonical_at(Height(2)).await.unwrap_err().code, Code::BlockNotFound);
        let later = server.read(BlockNumber(2), vec![Read::Roots]).await.remove(0);
        assert_eq!(later.unwrap_err().code, Code::BlockNotFound);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_subscription_follows_commits_and_rewinds_across_a_broken_connection() {
    let cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    let mut tips = client.subscribe_tip();
    let genesis = tips.next().await.unwrap();
    let block = client.fork(None).await.unwrap().commit(vec![]).await.unwrap();
    assert_eq!(tips.next().await.unwrap(), block);
    cluster.proxy(1).cut();
    client.rewind(block.number, genesis.number).await.unwrap();
    assert_eq!(tips.next().await.unwrap(), genesis);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_whose_block_is_pruned_while_it_runs_fails_whole_and_so_can_go_to_an_archive() {
    use forkwood_client::proto::{self, answer::Answer as Raw, op::Op as RawOp};
    let limits = forkwood_server::Limits { pin_deadline_ms: Some(1), ..Default::default() };
    let cluster = Cluster::with_limits(1, limits).await;
    let client = cluster.admin().await;
    client.administer(forkwood_client::AdminCommand::SetHistoryBlocks(1)).await.unwrap();
    let commit = async |write| {
        let fork = client.fork(None).await.unwrap();
        fork.write(write).await.unwrap();
        fork.commit(vec![]).await.unwrap().number
    };
    let block = commit(notes(1..50_000)).await;

    let values = Vec::from_iter((1..=2000_u64).flat_map(|n| Field::from(n).to_bytes()));
    let find = proto::Op { op: Some(RawOp::Find(proto::Find { values, ..Default::default() })) };
    let request =
        proto::ReadRequest { block: Some(block.0), ops: vec![find; 1000], ..<_>::default() };
    let channel = cluster.channel("a", forkwood_server::credentials::Access::Reader).await;
    let stub = proto::forkwood_client::ForkwoodClient::new(channel);
    let read =
        async || stub.clone().max_decoding_message_size(usize::MAX).read(request.clone()).await;
    let reading = async {
        // Some read is running when the block goes, since the next one starts before it ends.
        let lane = async || loop {
            let answers = match read().await {
                Ok(response) => response.into_inner().answers,
                Err(status) => break forkwood_client::wire::from_status(&status).unwrap().code,
            };
            assert!(!answers.iter().any(|it| matches!(it.answer, Some(Raw::Error(_)))));
        };
        tokio::join!(lane(), lane())
    };
    let pruning = async {
        until(async || counter(&client, 1, "reads").await > 0).await;
        commit(notes(1..2)).await;
        commit(notes(1..2)).await;
    };
    assert_eq!(tokio::join!(reading, pruning).0, (Code::BlockPruned, Code::BlockPruned));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rewind_or_finalization_does_not_get_the_success_of_another_with_its_id() {
    use forkwood_client::proto::{FinalizeRequest, forkwood_client::ForkwoodClient};
    let cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    let mut commits = Vec::new();
    for _ in 1..=5 {
        let fork = client.fork(None).await.unwrap();
        commits.push(fork.attempt());
        fork.commit(vec![]).await.unwrap();
    }
    let rewind = async |attempt, from, to| {
        let tip = client.rewind_as(attempt, BlockNumber(from), BlockNumber(to)).await;
        tip.map(|tip| tip.number.0).map_err(|error| error.code)
    };
    let used = AttemptId(u128::MAX / 7);
    assert_eq!(rewind(used, 5, 4).await, Ok(4));
    assert_eq!(rewind(used, 5, 4).await, Ok(4));
    assert_eq!(rewind(used, 4, 3).await, Err(Code::InvalidArgument));
    assert_eq!(rewind(commits[2], 4, 3).await, Err(Code::InvalidArgument));

    let mut stub = ForkwoodClient::new(cluster.channel("admin", Access::Admin).await);
    let attempt = used.0.to_be_bytes().to_vec();
    for number in [1, 1, 2] {
        stub.finalize(FinalizeRequest { number, attempt: attempt.clone() }).await.unwrap();
    }
    assert_eq!(rewind(AttemptId(used.0 + 1), 4, 1).await, Err(Code::Finalized));

    let fork = client.fork(None).await.unwrap();
    let id = fork.attempt().0.to_be_bytes().to_vec();
    stub.raise_version(forkwood_client::proto::Attempt { id }).await.unwrap();
    assert_eq!(fork.commit(vec![]).await.unwrap().parent, BlockNumber(4));
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_does_an_empty_proposal() {
    let cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    let fork = client.fork(None).await.unwrap();
    let (used, parent) = (fork.attempt(), fork.commit(vec![]).await.unwrap());
    let empty = client.fork(None).await.unwrap().seal().await.unwrap();
    let verdict = client.commit_proposal_as(used, empty.id, vec![]).await;
    assert_eq!(verdict.unwrap_err().code, Code::InvalidArgument);
    assert_eq!(client.commit_proposal(empty.id, vec![]).await.unwrap().parent, parent.number);
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_does_an_operators_command() {
    use forkwood_client::proto::{AdminRequest, admin_request, forkwood_client::ForkwoodClient};
    let cluster = Cluster::of(1).await;
    let fork = cluster.admin().await.fork(None).await.unwrap();
    let attempt = fork.attempt().0.to_be_bytes().to_vec();
    fork.commit(vec![]).await.unwrap();
    let mut stub = ForkwoodClient::new(cluster.channel("admin", Access::Admin).await);
    let command = Some(admin_request::Command::RemoveServer(9));
    let answer = stub.administer(AdminRequest { command, attempt, accepted_losses: None }).await;
    assert!(answer.unwrap_err().message().contains("not a member"));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_address_without_a_port_is_refused_before_it_is_needed() {
    let cluster = Cluster::of(1).await;
    let mut config = cluster.client_config("a", Access::Committer);
    config.via.insert("elsewhere:1".into(), "127.0.0.1".into());
    assert_eq!(Client::connect(&config).await.err().unwrap().code, Code::InvalidArgument);
}
