//! A proposer builds in secret and publishes, and only a committer makes that a block.

use crate::support::*;
use forkwood_client::ExecutorView;
use forkwood_server::credentials::Access;
use forkwood_trees::*;

fn code<T>(result: Result<T>) -> Option<Code> {
    result.err().map(|error| error.code)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_committer_on_another_server_commits_what_a_proposer_has_published() {
    let cluster = Cluster::of(3).await;
    let proposer = cluster.client("builder", Access::Proposer).await.on(1);
    let rival = cluster.client("rival", Access::Proposer).await.on(1);
    let committer = cluster.client("consensus", Access::Committer).await;

    let view = ExecutorView::open(&proposer, None).await.unwrap();
    view.put(TreeId::PUBLIC_DATA, 1000.into(), 7.into()).unwrap();
    assert_eq!(code(view.commit(vec![]).await), Some(Code::PermissionDenied));
    let Proposal { id, trees, .. } = view.seal().await.unwrap();
    assert_eq!(code(rival.fork_proposal(id).await), Some(Code::ForkNotFound));
    assert_eq!(code(rival.publish_proposal(id).await), Some(Code::ForkNotFound));
    assert_eq!(code(committer.on(1).commit_proposal(id, vec![]).await), Some(Code::ForkNotFound));

    proposer.publish_proposal(id).await.unwrap();
    for builder in [&proposer, &rival] {
        assert_eq!(code(builder.commit_proposal(id, vec![]).await), Some(Code::PermissionDenied));
        let child = builder.fork_proposal(id).await.unwrap();
        assert_eq!(code(child.commit(vec![]).await), Some(Code::PermissionDenied));
    }
    assert_eq!(committer.tip().await.unwrap().number, BlockNumber(0));

    let (committer, agreed) = (committer.on(2), ExpectedRoots::of(&trees));
    let block = committer.commit_proposal_expecting(id, b"votes".into(), agreed).await.unwrap();
    assert_eq!((block.number.0, block.trees, block.metadata), (1, trees, b"votes".into()));
}

#[tokio::test(flavor = "multi_thread")]
async fn nobody_else_learns_what_a_proposer_has_written() {
    let cluster = Cluster::of(1).await;
    let was_known = async |name, role| {
        let (mut fork, _) = RawFork::open(&cluster.channel(name, role).await).await;
        fork.send(1, [raw_notes(vec![1; 3200])]);
        fork.next().await.unwrap().write_was_known
    };
    assert!(!was_known("builder", Access::Proposer).await);
    assert!(was_known("builder", Access::Proposer).await);
    assert!(!was_known("rival", Access::Proposer).await);
    assert!(!was_known("reader", Access::Reader).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_proposer_cannot_take_up_a_fork_that_its_name_opened_as_a_committer() {
    let cluster = Cluster::of(1).await;
    let (_fork, id) = RawFork::open(&cluster.channel("builder", Access::Committer).await).await;
    let demoted = cluster.channel("builder", Access::Proposer).await;
    let refusal = RawFork::resume(&demoted, &id, 0).await.next().await;
    assert_eq!(code(refusal), Some(Code::PermissionDenied));
}

#[tokio::test(flavor = "multi_thread")]
async fn no_write_of_a_proposer_is_committed_unless_all_roots_and_sizes_are_named() {
    let cluster = Cluster::configured(1, 1, |_| {}).await;
    let proposer = cluster.client("builder", Access::Proposer).await.on(1);
    let committer = cluster.client("consensus", Access::Committer).await;
    let fork = proposer.fork(None).await.unwrap();
    fork.write(notes(1..4)).await.unwrap();
    let Proposal { id, trees, .. } = fork.seal().await.unwrap();
    proposer.publish_proposal(id).await.unwrap();
    let child = committer.fork_proposal(id).await.unwrap().seal().await.unwrap().id;
    committer.publish_proposal(child).await.unwrap();

    let all = ExpectedRoots::of(&trees);
    let (mut one_unsized, mut one_twice) = (all.clone(), all.clone());
    (one_unsized.0[0].size, one_twice.0[0]) = (None, all.0[1]);
    for roots in [ExpectedRoots::default(), one_unsized, one_twice] {
        for committer in [committer.on(1), committer.on(2)] {
            let alone = committer.commit_proposal_expecting(id, vec![], roots.clone()).await;
            let absorbed = committer.commit_squashed_expecting(child, vec![], roots.clone()).await;
            assert_eq!([alone, absorbed].map(code), [Some(Code::InvalidArgument); 2]);
        }
    }
    committer.commit_proposal_expecting(id, vec![], all).await.unwrap();
    assert_eq!(committer.commit_proposal(child, vec![]).await.unwrap().height, Height(2));
}
