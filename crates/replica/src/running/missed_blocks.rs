//! A mirror proves the blocks that no log has any more, by their witnesses from an archive.

use crate::{
    peer::Lane,
    roles::mirror,
    state::node::{Node, blocking},
    upkeep::{learning::learn_members, relay},
};
use forkwood_proto::proto::WitnessRequest;
use forkwood_trees::{BlockNumber, Code, Genesis, Header, Result, ServerId};
use forkwood_witness::{MAX_MEMORY_BYTES, Replay, longest_within};
use futures::future::try_join_all;
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

/// Longer than a server gives the call.
const WITNESS_TIMEOUT: Duration = Duration::from_secs(70);
const RETRY_PAUSE: Duration = Duration::from_secs(1);

pub fn archives(node: &Node) -> BTreeSet<ServerId> {
    node.roster.archives(&node.applier.position(), &node.config)
}

/// Each block comes after its parent. It is `stale_base` once every archive has failed to prove one,
/// and waits for any that is only out of reach.
pub async fn prove(
    node: Arc<Node>,
    genesis: Arc<Genesis>,
    blocks: Vec<[Arc<Header>; 2]>,
) -> Result<()> {
    try_join_all(blocks.iter().map(|pair| prove_one(&node, &genesis, pair))).await.map(drop)
}

async fn prove_one(node: &Node, genesis: &Arc<Genesis>, pair: &[Arc<Header>; 2]) -> Result<()> {
    let (number, mut why) = (pair[1].number, "there is none".to_owned());
    node.progress.lock().copying = Some(format!("it is proving block {number} of its copy"));
    loop {
        let mut may_pass = false;
        for archive in archives(node) {
            let silent = |_| Code::Unavailable.because("it is silent");
            let witness = timeout(WITNESS_TIMEOUT, fetch(node, archive, number)).await;
            let error = match witness.map_err(silent).flatten() {
                Ok(witness) => {
                    let (genesis, pair) = (genesis.clone(), pair.clone());
                    let Err(error) = blocking(move || replay(&witness, &genesis, &pair)).await?
                    else {
                        return Ok(());
                    };
                    error
                }
                Err(error) => {
                    may_pass |= !matches!(error.code, Code::BlockPruned | Code::InvalidArgument);
                    error
                }
            };
            why = format!("server {archive}: {}", error.message);
        }
        if !may_pass {
            return Err(
                Code::StaleBase.because(format!("no archive proves block {number} ({why})"))
            );
        }
        node.progress.lock().copying =
            Some(format!("it waits for an archive to prove block {number} ({why})"));
        sleep(RETRY_PAUSE).await;
        learn_members(node, relay::upstream(node)).await;
    }
}

async fn fetch(node: &Node, archive: ServerId, block: BlockNumber) -> Result<Vec<u8>> {
    let request = WitnessRequest { block: Some(block.0), ..Default::default() };
    let (mut client, request) = mirror::call_as_reader(node, archive, Lane::Copies, request)?;
    let mut pieces = client.get_witness(request).await.map_err(mirror::error_in)?.into_inner();
    let mut witness = Vec::new();
    while let Some(piece) = pieces.message().await.map_err(mirror::error_in)? {
        witness.extend(piece.bytes);
        if witness.len() > longest_within(MAX_MEMORY_BYTES) {
            return Err(Code::InvalidArgument.because("its witness is too long"));
        }
    }
    Ok(witness)
}

fn replay(witness: &[u8], genesis: &Genesis, [parent, block]: &[Arc<Header>; 2]) -> Result<()> {
    let trees = Replay::start(witness, genesis, &parent.trees)?.finish()?;
    let other_roots = || Code::Corrupt.because("the block's writes do not give its roots");
    (trees == block.trees).then_some(()).ok_or_else(other_roots)
}
