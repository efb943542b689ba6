//! `forkwood rewind` and `forkwood finalize`: an operator's changes to the chain.

use super::block::is_canonical;
use crate::arguments::{ClusterArg, Confirmation};
use crate::output;
use anyhow::{Result, ensure};
use forkwood_trees::{BlockNumber, Code};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    /// The new tip: an ancestor of the tip that is not below the finalized block
    #[arg(long, value_name = "BLOCK")]
    to: u64,
    /// Refuse unless this block is the tip [default: the tip that is shown before asking]
    #[arg(long, value_name = "BLOCK")]
    from: Option<u64>,
    #[command(flatten)]
    confirmation: Confirmation,
}

#[derive(clap::Args)]
pub struct FinalizeArgs {
    #[command(flatten)]
    cluster: ClusterArg,
    /// The tip or one of its ancestors
    block: u64,
    #[command(flatten)]
    confirmation: Confirmation,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let client = self.cluster.connect().await?;
        let tip = client.tip().await?;
        let target = client.header(BlockNumber(self.to)).await?;
        let (from, to) = (tip.number, target.number);
        ensure!(self.from.is_none_or(|asked| asked == from.0), "the tip is now block {from}");
        ensure!(is_canonical(&client, &target).await?, "block {to} is not an ancestor of the tip");
        let dropped = tip.height.0.saturating_sub(target.height.0);
        let consequence = format!(
            "This moves the tip from block {from} back to block {to}, and drops {dropped} block(s) \
             from the chain for good."
        );
        self.confirmation.ask(&consequence, "rewind")?;
        // Only this client knows the attempt's id, so it has to be the one that asks again.
        let tip = loop {
            match client.rewind(from, to).await {
                Err(error) if error.code == Code::OutcomeUnknown => eprintln!("{error}; retrying"),
                verdict => break verdict?,
            }
            tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        };
        output::line(format_args!("The tip is block {}, at height {}.", tip.number, tip.height))
    }
}

impl FinalizeArgs {
    pub async fn run(self) -> Result<()> {
        let client = self.cluster.connect().await?;
        let block = BlockNumber(self.block);
        let consequence = format!("No rewind will ever be able to go below block {block}.");
        self.confirmation.ask(&consequence, "finalize")?;
        client.finalize(block).await?;
        output::line(format_args!("Block {block} is final."))
    }
}
