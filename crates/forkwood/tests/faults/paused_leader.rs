//! A leader that has been replaced without knowing it serves nothing stale.

use crate::rig::{Rig, commit, small_block, three_voters};
use anyhow::Result;
use forkwood_chaos::probe::RETRY_PAUSE;
use forkwood_trees::Code;

#[tokio::test(flavor = "multi_thread")]
async fn a_resumed_leader_gives_no_old_tip_and_commits_nothing_on_it() -> Result<()> {
    let rig = Rig::new(three_voters()).await?;
    for (round, hears_peers) in (0..).zip([true, false]) {
        let voters = rig.voters_by_rank().await?;
        let old = rig.probe.on(voters[0]);
        let mut stale = old.fork(None).await?;
        rig.cluster.pause(voters[0])?;
        if !hears_peers {
            rig.network.partition(&voters[..1]);
        }
        let newer = commit(&rig.probe.on(voters[1]), small_block(round)).await?;

        // The questions are waiting when it wakes.
        let wake = async {
            tokio::time::sleep(RETRY_PAUSE).await;
            rig.cluster.resume(voters[0])?;
            tokio::time::sleep(10 * RETRY_PAUSE).await;
            rig.heal()
        };
        let (tip, fork, header, verdict, woken) =
            tokio::join!(old.tip(), old.fork(None), old.header(newer.number), stale.commit(), wake);
        woken?;
        let mut answers = [tip, fork.map(|fork| fork.base().clone()), header].into_iter();
        assert!(
            answers.all(|got| got.map_or_else(|e| e.code == Code::Unavailable, |h| h == newer))
        );
        assert!(verdict.is_err());
        rig.settle().await?;
    }
    rig.finish(None).await.map(drop)
}
