//! The old blocks and the witnesses that the sources know of, against which a copy is measured.

use crate::{left_out::WitnessesArg, recorded};
use anyhow::{Result, ensure};
use forkwood_replica::{listed_history, missing_history};
use forkwood_store::{BlockSet, Shortfall, Stock, Store};
use std::path::Path;

/// What the operator does without.
#[derive(Clone, Copy, clap::Args)]
pub struct Allowed {
    /// Succeed without the old blocks that an archive may have had, and that no source has
    #[arg(long)]
    pub allow_missing_history: bool,
    #[command(flatten)]
    witnesses: WitnessesArg,
}

pub struct Known {
    /// What a source has had, or a server's log lists for any archive.
    owed: Stock,
    /// Those blocks, and the ones that a backup was allowed to leave out.
    blocks: BlockSet,
}

impl Known {
    /// Each store is opened from its directory.
    pub async fn to(sources: &[(&Path, &Store)]) -> Result<Self> {
        let listed = listed_history(sources).await?;
        let mut owed = listed.by_servers;
        for (dir, store) in sources {
            owed = owed.with(&recorded::read(dir)?.unwrap_or_default());
            owed.blocks.extend(missing_history(dir, store).await?.ranges());
        }
        Ok(Self { blocks: owed.blocks.with(&listed.by_copies), owed })
    }

    /// What a copy of the first of the `stores` lacks if it `has` these blocks. It fails unless the
    /// operator does without that, or did so when a source was made.
    pub async fn blocks_left_out(
        &self,
        stores: &[Store],
        has: BlockSet,
        allowed: Allowed,
    ) -> Result<BlockSet> {
        let lacking = async |known: BlockSet| {
            let stock = Stock { blocks: known.without(&has), ..Stock::default() };
            stores[0].canonical_among(stock).await.map(|it| it.blocks)
        };
        let owed = lacking(self.owed.blocks.clone()).await?;
        ensure!(
            owed.is_empty() || allowed.allow_missing_history,
            "--from lacks {owed}, which an archive or a backup may have had; add one that has them, \
             put back the volume or the span that has them, or go on without them with \
             --allow-missing-history"
        );
        Ok(lacking(self.blocks.with(&archived_in(stores))).await?)
    }

    /// The same for a copy that has fallen this short of its witnesses.
    pub fn witnesses_left_out(&self, mut left: Shortfall, allowed: Allowed) -> Result<BlockSet> {
        left.known.extend(self.owed.orders.ranges());
        if !left.silent.is_empty() {
            left.known = left.lacking.clone();
        }
        allowed.witnesses.check(&left).map(|()| left.lacking)
    }
}

/// The blocks of all their histories.
pub fn archived_in(stores: &[Store]) -> BlockSet {
    stores.iter().filter_map(Store::archive).flat_map(|history| history.blocks).collect()
}
