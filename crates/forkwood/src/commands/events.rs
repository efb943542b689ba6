//! `forkwood events` and `forkwood changes`.

use crate::{arguments::ClusterArg, output, script::reply::Changes};
use anyhow::Result;
use forkwood_trees::{BlockNumber, EventCursor, EventKind, EventsFrom};
use serde::Serialize;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    /// Resume after the event with this cursor [default: from now on]
    #[arg(long, value_name = "N")]
    cursor: Option<u64>,
    /// Begin right after this block's commit; 0 for the whole chain
    #[arg(long, value_name = "BLOCK", conflicts_with = "cursor")]
    after_block: Option<u64>,
    /// With each commit, list the leaves that it added or altered
    #[arg(long)]
    changes: bool,
    /// End after this many events
    #[arg(long, value_name = "N")]
    count: Option<u64>,
}

#[derive(clap::Args)]
pub struct ChangesArgs {
    #[command(flatten)]
    cluster: ClusterArg,
    /// The block's number
    block: u64,
}

#[derive(Serialize)]
struct EventJson {
    cursor: EventCursor,
    event: EventKind,
    block: BlockNumber,
    parent: BlockNumber,
    height: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    trees: Option<Changes>,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let client = self.cluster.connect().await?;
        let from = match (self.cursor, self.after_block) {
            (Some(cursor), _) => EventsFrom::Cursor(EventCursor(cursor)),
            (None, Some(block)) => EventsFrom::AfterBlock(BlockNumber(block)),
            (None, None) => EventsFrom::Now,
        };
        let mut events = client.events(from).await?;
        for _ in 0..self.count.unwrap_or(u64::MAX) {
            let (event, changes) = match self.changes {
                true => events.next_with_changes().await?,
                false => (events.next().await?, None),
            };
            let trees = changes.map(|changes| Changes::new(changes, client.genesis()));
            output::json(&EventJson {
                cursor: event.cursor,
                event: event.kind,
                block: event.block.number,
                parent: event.block.parent,
                height: event.block.height.0,
                trees,
            })?;
        }
        Ok(())
    }
}

impl ChangesArgs {
    pub async fn run(self) -> Result<()> {
        let client = self.cluster.connect().await?;
        let changes = client.changes(BlockNumber(self.block)).await?;
        let trees = Changes::new(changes, client.genesis());
        output::json(&crate::script::reply::Reply::Changes { trees })
    }
}
