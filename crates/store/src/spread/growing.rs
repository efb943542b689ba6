//! How a whole base becomes a spread one, while the cluster serves.
//!
//! New holders join first, and fetch their parts from the whole bases. Once they hold every part,
//! each older server restarts with spread settings, keeps its top and layers, and drops the rest.

use super::{Remote, Report, Spread};
use crate::base::index::KEYS;
use crate::base::manifest::{self, Manifest};
use crate::base::{Base, PartId};
use crate::copy::with_link;
use crate::peers::{Link, Peers, Request};
use crate::store::{BASE, lock_store};
use crate::{Options, Store};
use forkwood_trees::{BlockNumber, Code, Result, ServerId};
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// For the holders to fold as far as this store has.
const HOLDERS_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// A peer that is silent for this long is left out of one count.
const REPLY_TIMEOUT: Duration = Duration::from_millis(500);

impl Store {
    /// Whether the base in `dir` is whole, and the settings ask for [`Store::give_up_whole_base`].
    pub fn is_to_be_spread(dir: &Path, options: &Options) -> bool {
        options.spread.as_ref().is_some_and(|spread| spread.from_whole_base)
            && top_manifest(dir, options).is_ok_and(|top| top.parts == 1)
    }

    /// Makes the stopped store in `dir` one of a spread base that has no part yet. It fails, and
    /// changes nothing, unless a majority of the copies of every part is on `peers` and up to date.
    pub async fn give_up_whole_base(
        dir: &Path,
        options: &Options,
        me: ServerId,
        peers: Arc<dyn Peers>,
    ) -> Result<()> {
        let (dir, options) = (dir.to_owned(), options.clone());
        with_link(peers, move |link| {
            let (_lock, disk, base) = (lock_store(&dir)?, &options.disk, dir.join(BASE));
            let whole = || Code::InvalidArgument.because("the settings do not spread the base");
            let spread = options.spread.as_ref().ok_or_else(whole)?;
            let top = top_manifest(&dir, &options)?;
            wait_for_holders(
                link,
                spread,
                Report::of_no_holder(me, top.folding.started),
                top.folding.folded,
            )?;

            disk.remove_all(&base.join(KEYS))?;
            disk.sync_dir(&base)?;
            // The top's files are the same however the rest is cut.
            let top = Manifest { parts: spread.parts, ..top };
            disk.write_atomic(&top_manifest_path(&dir), &top.encode())?;
            disk.remove_all(&base.join(PartId(1).to_string()))?;
            tracing::info!(
                "the holders have every part, so this server has given up its whole base"
            );
            Ok(())
        })
        .await
    }

    /// The parts that a server which began beside whole bases cannot read yet from any holder.
    pub fn awaited_parts(&self) -> Vec<u16> {
        let base = &self.inner.storage.base;
        let remote = self.inner.remote.as_ref().filter(|remote| remote.spread.from_whole_base);
        remote.map_or(Vec::new(), |remote| remote.parts_without_a_holder(base))
    }
}

impl Remote {
    fn parts_without_a_holder(&self, base: &Base) -> Vec<u16> {
        let own = self.own_report(base);
        let is_served = |part| {
            let others = self.reports_of(part);
            others.iter().chain([&own]).any(|report| report.serves(part, base.folded()))
        };
        (1..=self.spread.parts).filter(|&part| !is_served(PartId(part))).collect()
    }
}

fn wait_for_holders(link: &Link, spread: &Spread, own: Report, folded: BlockNumber) -> Result<()> {
    let give_up_at = Instant::now() + HOLDERS_TIMEOUT;
    loop {
        let ask = |peer| {
            let reply = link.ask::<Report>(peer, &Request::Report(own.clone()));
            async { tokio::time::timeout(REPLY_TIMEOUT, reply).await.ok()?.ok() }
        };
        let replies = futures::future::join_all(link.peers.ids().into_iter().map(ask));
        let reports = link.wait(async { Ok(replies.await) })?;
        let is_safe = |&part: &PartId| {
            let holders = reports.iter().flatten().filter(|report| report.serves(part, folded));
            let copies: BTreeSet<u16> = holders.map(|report| report.copy).collect();
            2 * copies.len() > spread.copies.into()
        };
        let Some(part) = (1..=spread.parts).map(PartId).find(|part| !is_safe(part)) else {
            return Ok(());
        };
        if Instant::now() > give_up_at {
            return Err(Code::Unavailable.because(format!(
                "this server keeps its whole base, since no majority of the copies has {part} yet; \
                 start it without [spread] until they have"
            )));
        }
        std::thread::sleep(RETRY_PAUSE);
    }
}

fn top_manifest_path(dir: &Path) -> PathBuf {
    dir.join(BASE).join(PartId::TOP.to_string()).join(manifest::FILE_NAME)
}

fn top_manifest(dir: &Path, options: &Options) -> Result<Manifest> {
    Manifest::decode(&options.disk.read(&top_manifest_path(dir))?, PartId::TOP)
}
