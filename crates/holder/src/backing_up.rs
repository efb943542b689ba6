//! One writer's share of a backup: a holder that no cluster knows, and that stops once it is full.
//!
//! No floor waits for it. So it pins the window's oldest block on its donor, follows up to there, and
//! moves the pin on, for as long as it fetches.

use crate::{Condition, EXTENTS_AT_ONCE, Holder};
use forkwood_state::base::Floor;
use forkwood_state::options::Options;
use forkwood_transfer::peers::copy::CopyRequest;
use forkwood_transfer::peers::{Link, Peers, Request};
use forkwood_trees::{BlockNumber, Code, ExtentId, ExtentLevel, Header, Result, ServerId, TreeId};
use futures::stream::{self, TryStreamExt};
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;

/// How often the pin moves on. Each time costs a fold, and until then the donor keeps the layers.
const FOLLOW_PERIOD: Duration = Duration::from_secs(5);
/// A pass after the first takes only extents that have begun since, or whose layers were lost.
const MOST_PASSES: usize = 32;
const PASS_PAUSE: Duration = Duration::from_millis(200);

/// Which extents a writer takes.
#[derive(Clone, Copy, Debug)]
pub struct BackupShare {
    /// The size of the extents, which need not be the cluster's.
    pub level: ExtentLevel,
    /// From 1 to `shares`.
    pub share: u16,
    /// How many writers there are.
    pub shares: u16,
    /// The oldest block that the extents may be of.
    pub not_before: BlockNumber,
    /// The same for each run in one directory, so that a killed one's pins are taken over.
    pub session: u64,
}

impl BackupShare {
    /// Each tree is dealt out in turn, and starts at another share.
    pub fn extents(self, block: &Header) -> BTreeSet<ExtentId> {
        let trees = (0..).map(TreeId).zip(&block.trees);
        let all = trees.flat_map(|(tree, state)| self.level.extents(tree, state.size));
        let share_of = |it: &ExtentId| (it.number + u32::from(it.tree.0)) % u32::from(self.shares);
        all.filter(|extent| share_of(extent) + 1 == u32::from(self.share)).collect()
    }
}

struct Writer {
    holder: Holder,
    link: Link,
    donor: ServerId,
    share: BackupShare,
    /// The newest block that it has pinned.
    pinned: Mutex<Option<BlockNumber>>,
}

impl Holder {
    /// Gives the holder in `dir`, which is made if need be, its `share` of the donor's leaves, and
    /// returns the final block that they are all proved at. `peers` lists only the donor. After an
    /// error or a crash, call it again with any donor. `progress` is told how many extents are
    /// fetched, and how many there are.
    pub async fn back_up(
        dir: &Path,
        options: &Options,
        (peers, donor): (Arc<dyn Peers>, ServerId),
        share: BackupShare,
        progress: &(dyn Fn(u64, u64) + Sync),
    ) -> Result<BlockNumber> {
        let (link, options) = (Link::new(peers.clone()), options.clone());
        let options = Options { scrub_bytes_per_s: 0, ..options };
        if Self::exists(dir) && Self::open(dir, options.clone())?.level() != share.level {
            Self::discard(dir, &options)?;
        }
        if !Self::exists(dir) {
            let genesis = link.ask(donor, &Request::Copy(CopyRequest::Genesis)).await?;
            Self::create(dir, &genesis, share.level, &options)?;
        }
        let holder = Self::open(dir, options)?;
        holder.connect(peers);
        let writer = Writer { holder, link, donor, share, pinned: None.into() };
        let filled = writer.fill(progress).await;
        let Writer { holder, link, .. } = writer;
        holder.close().await;
        let block = filled?;
        // Otherwise the pins end when they have been idle.
        let done = Request::Copy(CopyRequest::Return(share.session.into()));
        let _ = link.ask::<()>(donor, &done).await;
        Ok(block)
    }

    /// Deletes a holder. A crash leaves one that lacks extents, or none.
    fn discard(dir: &Path, options: &Options) -> Result<()> {
        let gone = dir.with_extension("leaving");
        options.disk.remove_all(&gone)?;
        options.disk.rename(dir, &gone)?;
        Ok(options.disk.remove_all(&gone)?)
    }
}

impl Writer {
    async fn fill(&self, progress: &(dyn Fn(u64, u64) + Sync)) -> Result<BlockNumber> {
        for pass in 0..MOST_PASSES {
            let block = self.follow().await?;
            let mut lacking = self.share.extents(&block);
            let total = lacking.len() as u64;
            for it in self.holder.extents() {
                if (it.condition, it.block, it.damage) == (Condition::Serving, block.number, None) {
                    lacking.remove(&it.extent);
                }
            }
            if lacking.is_empty() && block.number >= self.share.not_before {
                return Ok(block.number);
            }
            tokio::time::sleep(if pass > 1 { PASS_PAUSE } else { Duration::ZERO }).await;
            let left = &watch::Sender::new(lacking.len() as u64);
            let take = |extent| async move {
                let pinned = self.pinned.lock().expect("it has followed");
                let floor = Floor { fold_to: pinned, drop_to: pinned };
                self.holder.take(extent, floor, vec![self.donor]).await?;
                left.send_modify(|left| *left -= 1);
                progress(total - *left.borrow(), total);
                Result::<()>::Ok(())
            };
            progress(total - *left.borrow(), total);
            let taking = stream::iter(lacking.into_iter().map(Ok));
            let following = async {
                let mut left = left.subscribe();
                let mut is_done = async || left.wait_for(|left| *left == 0).await.is_ok();
                while tokio::time::timeout(FOLLOW_PERIOD, is_done()).await.is_err() {
                    self.follow().await?;
                }
                Ok(())
            };
            futures::try_join!(taking.try_for_each_concurrent(EXTENTS_AT_ONCE, take), following)?;
        }
        Err(Code::Unavailable.because("the share does not catch up with the donor's window"))
    }

    /// Pins a later block, and brings the extents up to it.
    async fn follow(&self) -> Result<Header> {
        let (session, before) = (self.share.session.into(), *self.pinned.lock());
        let keep_from = before.unwrap_or_default();
        let pin = Request::Copy(CopyRequest::Pin { session, keep_from });
        let block: Header = self.link.ask(self.donor, &pin).await?;
        // It would take an extent's block for one of another chain.
        if self.holder.extents().iter().any(|it| it.block > block.number) {
            return Err(Code::Unavailable.because("the donor is behind an earlier one"));
        }
        *self.pinned.lock() = Some(block.number);
        let floor = Floor { fold_to: block.number, drop_to: before.unwrap_or(block.number) };
        self.holder.follow(floor).await.map(|()| block)
    }
}
