//! Sub-blocks become one block on every server, and stay so under a new leader and after restarts.

use crate::support::*;
use forkwood_client::{Client, ClientConfig};
use forkwood_server::{Limits, credentials::Access};
use forkwood_trees::*;
use forkwood_witness::Replay;

fn sub_block(nth: u64) -> Write {
    let keys = (100 * nth..100 * nth + 100).map(Field::from_noise);
    let hot = (1..20).map(|key| Item { key: Field::from_noise(key), value: (1 + nth).into() });
    notes(1 + 3 * nth..4 + 3 * nth).with(TreeId::NULLIFIERS, keys).with(TreeId::PUBLIC_DATA, hot)
}

/// The roots to which the proposal's witness leads from `before`.
async fn witnessed(client: &Client, id: ProposalId, before: &[TreeState]) -> Vec<TreeState> {
    let request = WitnessRequest { of: WitnessOf::Proposal(id), reads: vec![], with_writes: true };
    let witness = client.witness(&request).await.unwrap();
    Replay::start(&witness, client.genesis(), before).unwrap().finish().unwrap()
}

/// Asks again while the cluster is between leaders.
async fn verdict(client: &Client, proposal: &Proposal, squash: bool) -> Result<Header, Code> {
    let mut verdict = Err(Code::Unavailable);
    until(async || {
        let (id, roots) = (proposal.id, ExpectedRoots::of(&proposal.trees));
        verdict = match squash {
            true => client.commit_squashed_expecting(id, vec![], roots).await,
            false => client.commit_proposal_expecting(id, vec![], roots).await,
        }
        .map_err(|error| error.code);
        !matches!(verdict, Err(Code::Unavailable | Code::OutcomeUnknown))
    })
    .await;
    verdict
}

async fn sub_blocks_add_up(mut cluster: Cluster) {
    let builder = cluster.client("builder", Access::Proposer).await;
    let (wallet, admin) = (cluster.client("wallet", Access::Reader).await, cluster.admin().await);
    let (fork, mut chain) = (builder.on(1).fork(None).await.unwrap(), Vec::new());
    let base = fork.base().clone();
    for nth in 0..4 {
        fork.write(sub_block(nth)).await.unwrap();
        chain.push(fork.seal().await.unwrap());
        builder.publish_proposal(chain[nth as usize].id).await.unwrap();
    }
    let sibling = builder.fork_proposal(chain[1].id).await.unwrap().seal().await.unwrap();
    builder.publish_proposal(sibling.id).await.unwrap();
    let last = chain.pop().unwrap();
    assert_eq!(witnessed(&wallet.on(2), last.id, &chain[2].trees).await, last.trees);

    let denied = builder.commit_squashed(last.id, vec![]).await.unwrap_err();
    let wrong = ExpectedRoots::of(&chain[2].trees);
    let refused = admin.commit_squashed_expecting(last.id, vec![], wrong).await.unwrap_err();
    assert_eq!((denied.code, refused.code), (Code::PermissionDenied, Code::InvalidArgument));
    let attempt = AttemptId(rand::random());
    let roots = ExpectedRoots::of(&last.trees);
    let block =
        admin.on(2).commit_expecting_as(attempt, last.id, vec![7], roots, true).await.unwrap();
    assert_eq!((block.parent, block.height, &block.trees), (base.number, Height(1), &last.trees));

    for server in 1..=3 {
        let wallet = wallet.on(server);
        assert_eq!(note_count(&wallet.fork(None).await.unwrap()).await, base.trees[0].size + 12);
        assert_eq!(counter(&admin, server, "blocks_rehashed").await, 0);
        assert_eq!(witnessed(&wallet, last.id, &base.trees).await, last.trees);
        for lost in chain.iter().chain([&sibling]) {
            let roots = wallet.read_proposal(lost.id, vec![Read::Roots]).await;
            assert_eq!(roots, [Ok(Answer::Roots(lost.trees.clone()))]);
            assert_eq!(verdict(&admin.on(server), lost, true).await, Err(Code::StaleBase));
        }
    }

    let verdicts_stand = async |client: Client| {
        for squash in [false, true] {
            assert_eq!(verdict(&client, &last, squash).await, Ok(block.clone()));
            assert_eq!(verdict(&client, &chain[0], squash).await, Err(Code::StaleBase));
        }
        assert_eq!(client.outcome(attempt).await, Ok(block.clone()));
    };
    let mut next = last.clone();
    for nth in 4..6 {
        fork.write(sub_block(nth)).await.unwrap();
        next = fork.seal().await.unwrap();
    }
    builder.publish_proposal(next.id).await.unwrap();
    let leader = admin.status_of(1).await.unwrap().leader.unwrap();
    cluster.stop(leader).await;
    assert_eq!(verdict(&admin, &next, true).await.unwrap().parent, block.number);
    verdicts_stand(admin.clone()).await;

    for server in (1..=3).filter(|server| *server != leader) {
        cluster.stop(server).await;
    }
    (1..=3).for_each(|server| cluster.start(server));
    for server in 1..=3 {
        verdicts_stand(admin.on(server)).await;
        assert_eq!(admin.on(server).tip().await.unwrap().trees, next.trees);
        assert_eq!(witnessed(&admin.on(server), next.id, &block.trees).await, next.trees);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn sub_blocks_add_up_on_a_whole_base() {
    sub_blocks_add_up(Cluster::of(3).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn sub_blocks_add_up_on_a_spread_base() {
    let genesis = Genesis { seed: Some(Seed { seed: 1, leaves: 30_000 }), ..Genesis::default() };
    let cluster = Cluster::founded_on(&genesis, 3, 0, |it| it.holder = holder_in(it.id.0)).await;
    sub_blocks_add_up(cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_sum_of_the_sub_blocks_must_fit_the_budget_for_a_commit() {
    let limits = Limits { commit_budget_bytes: Some(1 << 20), ..Limits::default() };
    let cluster = Cluster::with_limits(1, limits).await;
    let client = cluster.admin().await;
    let (fork, mut ids) = (client.fork(None).await.unwrap(), Vec::new());
    for _ in 0..3 {
        fork.write(notes(1..900)).await.unwrap();
        ids.push(fork.seal().await.unwrap().id);
    }
    let refusal = client.commit_squashed(ids[2], vec![]).await.unwrap_err();
    assert!(refusal.code == Code::InvalidArgument && refusal.message.contains("commit_budget"));
    for (id, height) in [(ids[1], 1), (ids[2], 2)] {
        assert_eq!(client.commit_squashed(id, vec![]).await.unwrap().height, Height(height));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_may_have_missed_a_squash_gives_no_answer_that_one_would_change() {
    let mut cluster = Cluster::configured(1, 1, |_| ()).await;
    let builder = cluster.client("builder", Access::Proposer).await;
    let fork = builder.on(1).fork(None).await.unwrap();
    fork.write(sub_block(0)).await.unwrap();
    let proposal = fork.seal().await.unwrap();
    builder.publish_proposal(proposal.id).await.unwrap();
    let config = ClientConfig { retry_ms: 1000, ..cluster.client_config("prover", Access::Reader) };
    let (patient, id) = (cluster.client("wallet", Access::Reader).await.on(2), proposal.id);
    assert_eq!(witnessed(&patient, id, &fork.base().trees).await, proposal.trees);
    let prover = Client::connect(&config).await.unwrap().on(2);

    cluster.stop(1).await;
    let request = WitnessOf::Proposal(id).into();
    let (witness, described) = tokio::join!(prover.witness(&request), prover.proposal(id));
    let codes = [witness.err(), described.err()].map(|error| error.map(|it| it.code));
    assert_eq!(codes, [Some(Code::Unavailable); 2]);
}
