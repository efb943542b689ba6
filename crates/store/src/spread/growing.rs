//! How a whole base becomes a spread one, while the cluster serves.
//!
//! New holders join first, and fetch their parts from the whole bases. Once they hold every part,
//! each older server restarts with spread settings, keeps its top and layers, and drops the rest.

use super::{Remote, Spread};
use crate::Options;
use crate::base::index::KEYS;
use crate::base::manifest::{self, Manifest};
use crate::base::{Base, PartId};
use crate::directory::{BASE, lock_store};
use crate::peers::{Link, Report, Request};
use forkwood_trees::{BlockNumber, Code, Result, ServerId};
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// How long to wait for the holders to fold as far as this store has.
const HOLDERS_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// A peer that is silent for this long is left out of one count.
const REPLY_TIMEOUT: Duration = Duration::from_millis(500);

/// Whether the base in `dir` is whole, and the settings ask for [`give_up_whole_base`].
pub(crate) fn is_to_be_spread(dir: &Path, options: &Options) -> bool {
    options.spread.as_ref().is_some_and(|spread| spread.from_whole_base)
        && top_manifest(dir, options).is_ok_and(|top| top.parts == 1)
}

/// Keeps only the top of the stopped store's base, once the holders have the rest. It blocks.
pub(crate) fn give_up_whole_base(
    dir: &Path,
    options: &Options,
    me: ServerId,
    link: &Link,
) -> Result<()> {
    let _lock = lock_store(dir)?;
    let whole = || Code::InvalidArgument.because("the settings do not spread the base");
    let spread = options.spread.as_ref().ok_or_else(whole)?;
    let top = top_manifest(dir, options)?;
    let own = Report::of_no_holder(me, top.folding.started);
    wait_for_holders(link, spread, own, top.folding.folded)?;

    let (disk, base) = (&options.disk, dir.join(BASE));
    disk.remove_all(&base.join(KEYS))?;
    disk.sync_dir(&base)?;
    // The top's files are the same however the rest is cut.
    let top = Manifest { parts: spread.parts, ..top };
    disk.write_atomic(&top_manifest_path(dir), &top.encode())?;
    disk.remove_all(&base.join(PartId(1).to_string()))?;
    tracing::info!("the holders have every part, so this server has given up its whole base");
    Ok(())
}

impl Remote {
    pub fn parts_without_a_holder(&self, base: &Base) -> Vec<u16> {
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
