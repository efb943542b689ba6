//! How a whole base becomes a spread one, while the cluster serves.
//!
//! New holders join first, and fetch their parts from the whole bases. Once they hold every part,
//! each older server restarts with spread settings, keeps its top and layers, and drops the rest.

use super::laggards::{FullDisk, patience};
use super::peer_table::late_after;
use super::{Remote, Spread};
use crate::Options;
use crate::archive::Archive;
use crate::base::index::KEYS;
use crate::base::manifest::{self, Manifest};
use crate::base::{Base, PartId};
use crate::directory::BASE;
use crate::peers::{Cut, Link, Report, Request};
use forkwood_trees::{BlockNumber, Code, Result, ServerId};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// How long to wait for the holders to fold as far as this store has.
const HOLDERS_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// A peer that is silent for this long is left out of one count.
const REPLY_TIMEOUT: Duration = Duration::from_millis(500);

/// Whether the base in `dir` is whole, and the settings ask for [`give_up_whole_base`].
pub(crate) fn is_to_be_spread(dir: &Path, options: &Options) -> bool {
    // One that was restored from a spread base keeps that one's cut.
    let is_whole =
        |parts: u16| parts == 1 || (1..=parts).all(|id| part_dir(dir, id.into()).exists());
    options.spread.as_ref().filter(|spread| spread.from_whole_base).is_some_and(|spread| {
        top_manifest(dir, options)
            .is_ok_and(|top| top.cut.parts() != spread.parts && is_whole(top.cut.parts()))
    })
}

/// Keeps only the top of the stopped store's base, once the holders have the rest. It blocks.
pub(crate) fn give_up_whole_base(
    dir: &Path,
    options: &Options,
    me: ServerId,
    link: &Link,
) -> Result<()> {
    let _lock = options.lock_store(dir)?;
    let whole = || Code::InvalidArgument.because("the settings do not spread the base");
    let spread = options.spread.as_ref().ok_or_else(whole)?;
    if options.archive || Archive::exists(dir) {
        let why = "an archive needs a whole base, so start this server without [spread]";
        return Err(Code::InvalidArgument.because(why));
    }
    let top = top_manifest(dir, options)?;
    let own = Report::of_no_holder(me, Some(top.folding.started));
    wait_for_holders(link, spread, own, top.folding.folded)?;

    let (disk, base) = (&options.disk, dir.join(BASE));
    disk.remove_all(&base.join(KEYS))?;
    disk.sync_dir(&base)?;
    // The top's files are the same however the rest is cut.
    let former_parts = top.cut.parts();
    let top = Manifest { cut: crate::base::Cut::dealt(spread.parts), ..top };
    disk.write_atomic(&top_manifest_path(dir), &top.encode())?;
    (1..=former_parts).try_for_each(|id| disk.remove_all(&part_dir(dir, id.into())))?;
    tracing::info!("the holders have every part, so this server has given up its whole base");
    Ok(())
}

impl Remote {
    pub fn parts_without_a_holder(&self, base: &Base) -> Vec<u16> {
        let own = self.own_report(base);
        let is_served = |part| {
            let others = self.reports_of(part);
            others.iter().chain([&own]).any(|report| report.serves(part, base.folding()))
        };
        (1..=self.spread.parts).filter(|&part| !is_served(part.into())).collect()
    }
}

/// What a server with a whole base has heard from the holders that may take over from it.
pub(crate) struct Successors {
    listening_since: Instant,
    heard: Mutex<BTreeMap<ServerId, (Instant, Report)>>,
    /// The block at which they stand behind this server's window, and since when.
    stuck_at: Mutex<Option<(BlockNumber, Instant)>>,
    trailing: Mutex<BTreeMap<ServerId, Trailing>>,
    pub full_disk: FullDisk,
}

/// A holder that is behind this server's window while they still lack some part.
struct Trailing {
    permits: BlockNumber,
    /// Where the window began at `since`. Once it gets there, it starts with a clean record.
    to_reach: BlockNumber,
    since: Instant,
    is_passed_over: bool,
}

impl Default for Successors {
    fn default() -> Self {
        Self {
            listening_since: Instant::now(),
            heard: Mutex::default(),
            stuck_at: Mutex::default(),
            trailing: Mutex::default(),
            full_disk: FullDisk::default(),
        }
    }
}

impl Successors {
    pub fn hear(&self, report: Report) {
        self.heard.lock().insert(report.server, (Instant::now(), report));
    }

    /// What this server, whose window starts at `oldest`, tells them. The asker fills in the id.
    pub fn own_report(&self, oldest: BlockNumber, options: &Options) -> Report {
        let permit = self.full_disk.reported(oldest, patience(options));
        Report { window_start: Some(oldest), ..Report::of_no_holder(ServerId(0), permit) }
    }

    /// How far this server, whose window starts at `oldest`, may fold and still be replaced. They
    /// are passed over once they have stood still for longer than any pin lasts.
    pub fn limit(&self, oldest: BlockNumber, options: &Options) -> Option<BlockNumber> {
        let folded = self.folded(options);
        let behind_at = folded.filter(|&folded| folded < oldest);
        let mut stuck_at = self.stuck_at.lock();
        stuck_at.take_if(|(block, _)| Some(*block) != behind_at);
        if folded.is_none() {
            return self.permitted(oldest, options);
        }
        self.trailing.lock().clear();
        let (block, since) = *stuck_at.get_or_insert((behind_at?, Instant::now()));
        (since.elapsed() < options.pin_deadline + options.lease).then_some(block)
    }

    /// Until they hold every part, they can get a block only as a layer from a whole base, which so
    /// folds no further than each permits. One that trails for longer than a pin lasts has no say.
    fn permitted(&self, oldest: BlockNumber, options: &Options) -> Option<BlockNumber> {
        let mark = |report: Report| Some((report.server, report.low_water_mark?));
        let marks = BTreeMap::from_iter(self.recent(options).into_iter().filter_map(mark));
        let mut trailing = self.trailing.lock();
        trailing.retain(|server, it| marks.get(server).is_some_and(|&mark| mark < it.to_reach));
        for (server, permits) in marks.into_iter().filter(|&(_, mark)| mark < oldest) {
            let since = Instant::now();
            let new = Trailing { permits, to_reach: oldest, since, is_passed_over: false };
            let it = trailing.entry(server).or_insert(new);
            it.permits = permits;
            it.is_passed_over |= it.since.elapsed() > options.pin_deadline + options.lease;
        }
        trailing.values().filter(|it| !it.is_passed_over).map(|it| it.permits).min()
    }

    /// Takes its say from each of those holders after whose permit `too_much` is kept.
    pub fn pass_over(&self, too_much: impl Fn(BlockNumber) -> bool) {
        for (server, it) in self.trailing.lock().iter_mut().filter(|(_, it)| !it.is_passed_over) {
            if too_much(it.permits) {
                tracing::warn!(%server, "a new holder is too far behind to keep layers for");
                it.is_passed_over = true;
            }
        }
    }

    /// The reports of the holders that are not silent.
    fn recent(&self, options: &Options) -> Vec<Report> {
        let heard = self.heard.lock();
        let silence = (options.lease / 2).max(2 * late_after(heard.len()));
        let recent = heard.values().filter(|(at, _)| at.elapsed() < silence);
        recent.map(|(_, it)| it).filter(|it| it.is_of_a_holder()).cloned().collect()
    }

    /// Whether they may still need layers that a base which has `started` these folds has let go.
    /// A server folds as it starts, before they have had time to speak.
    pub fn may_trail(&self, started: BlockNumber, options: &Options) -> bool {
        let is_early = self.listening_since.elapsed() < late_after(self.heard.lock().len());
        let unheard = is_early.then_some(BlockNumber(0));
        self.folded(options).or(unheard).is_some_and(|folded| folded < started)
    }

    /// The newest block that they can take over at. `None` while they lack some part, or are silent.
    pub fn folded(&self, options: &Options) -> Option<BlockNumber> {
        let reports = self.recent(options);
        let reports = Vec::from_iter(&reports);
        let of_cut = |cut: Cut| {
            let folds = (1..=cut.parts).map(|id| served_by_majority(cut, id.into(), &reports));
            folds.min().flatten()
        };
        BTreeSet::from_iter(reports.iter().map(|it| it.cut)).into_iter().filter_map(of_cut).max()
    }
}

/// The newest fold of `part` that a majority of the copies serves.
fn served_by_majority(cut: Cut, part: PartId, reports: &[&Report]) -> Option<BlockNumber> {
    let of_cut = reports.iter().filter(|report| report.cut == cut);
    cut.reached_by_majority(of_cut.filter_map(|it| Some((it.copy, it.served(part)?.folded))))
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
        let reports = Vec::from_iter(reports.iter().flatten());
        let is_safe =
            |&part: &PartId| served_by_majority(spread.cut(), part, &reports) >= Some(folded);
        let Some(part) = spread.part_ids().find(|part| !is_safe(part)) else {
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

fn part_dir(dir: &Path, id: PartId) -> PathBuf {
    dir.join(BASE).join(id.to_string())
}

fn top_manifest_path(dir: &Path) -> PathBuf {
    part_dir(dir, PartId::TOP).join(manifest::FILE_NAME)
}

fn top_manifest(dir: &Path, options: &Options) -> Result<Manifest> {
    Manifest::decode(&options.disk.read(&top_manifest_path(dir))?, PartId::TOP)
}
