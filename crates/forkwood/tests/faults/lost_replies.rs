//! What is sent again after a lost reply applies once.

use crate::rig::{Rig, three_voters};
use anyhow::Result;
use forkwood_chaos::{
    nemesis::Fault,
    network::Party,
    probe::{RETRY_PAUSE, eventually},
};
use forkwood_trees::{Field, Read, TreeId, Write};

fn from_clients(caller: Party, _: Party) -> bool {
    caller == Party::Clients
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_whose_reply_is_lost_applies_once_and_the_fork_goes_on() -> Result<()> {
    let rig = Rig::new(three_voters()).await?;
    let mut fork = rig.probe.fork(None).await?;
    for note in 1..=5 {
        rig.network.stall_replies(from_clients);
        let write = Write::default().with(TreeId::NOTES, [Field::from(note)]);
        let written = fork.submit(vec![write.into(), Read::Roots.into()]);
        tokio::time::sleep(RETRY_PAUSE).await;
        rig.network.cut(from_clients);
        assert!(written.await);
    }
    assert_eq!(fork.commit().await?.trees[TreeId::NOTES.at()].size, 5);
    rig.finish(None).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_commit_that_won_is_reported_although_its_reply_and_its_server_are_lost() -> Result<()> {
    let rig = Rig::new(three_voters()).await?;
    let [_, doomed, witness] = rig.voters_by_rank().await?[..] else {
        unreachable!("there are three")
    };
    let mut fork = rig.probe.on(doomed).fork(None).await?;
    rig.network.stall_replies(|from, to| (from, to) == (Party::Clients, Party::Server(doomed)));
    let crash = async {
        let witness = rig.probe.on(witness);
        let block = eventually(|| witness.header(forkwood_trees::BlockNumber(1))).await?;
        rig.cluster.kill(doomed).await.map(|()| block)
    };
    let (verdict, block) = tokio::join!(fork.commit(), crash);
    assert_eq!(verdict?, block?);
    rig.finish(None).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_that_a_block_holds_is_never_reported_as_failed() -> Result<()> {
    let rig = Rig::new(three_voters()).await?;
    let mut fork = rig.probe.fork(None).await?;
    rig.network.stall_replies(from_clients);
    let written = fork.submit(vec![Write::default().with(TreeId::NOTES, [Field::from(1)]).into()]);
    let cut = async {
        tokio::time::sleep(3 * RETRY_PAUSE).await;
        rig.network.cut(from_clients);
    };
    let (written, verdict, ()) = tokio::join!(written, fork.commit(), cut);
    assert!(written || verdict.is_err());
    rig.finish(None).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn replies_are_lost_under_load() -> Result<()> {
    let rig = Rig::new(three_voters()).await?;
    let load = rig.usual_load();
    rig.inflict(&[Fault::DropReplies, Fault::BreakConnections], 6).await?;
    rig.finish(load).await.map(drop)
}
