//! Large appends do not set off elections.

use crate::rig::{Rig, commit, three_voters};
use anyhow::Result;
use forkwood_chaos::network::Party;
use forkwood_trees::{Field, TreeId, Write};

/// Each block takes several election timeouts to cross the link.
const NOTES_A_BLOCK: u64 = 200_000;
const LINK_BYTES_PER_S: u64 = 2 << 20;

#[tokio::test(flavor = "multi_thread")]
async fn the_leader_stays_while_large_blocks_cross_a_slow_link() -> Result<()> {
    let rig = Rig::new(three_voters()).await?;
    let leader = rig.voters_by_rank().await?[0];
    let term = rig.status_when(leader, |_| true).await?.term;
    rig.network.throttle(|from, _| from != Party::Clients, LINK_BYTES_PER_S);
    for block in 0..2 {
        let notes = (0..NOTES_A_BLOCK).map(|at| Field::from_noise(block << 32 | at));
        let write = Write::default().with(TreeId::NOTES, notes);
        commit(&rig.probe.on(leader), vec![write.into()]).await?;
    }
    for id in rig.members().voters {
        let status = rig.status_when(id, |status| status.tip == 2).await?;
        assert_eq!((status.leader, status.term), (Some(leader), term));
    }
    rig.finish(None).await.map(drop)
}
