//! One of several writers of a backup.
//!
//! Each takes its extents as of whichever final block it has reached at the end. The first also
//! copies the chain, keeps every layer from before any of those blocks, and ends that copy only once
//! all shares are durable. So the layers lead every share to the one tip.

use super::board::{Board, Heard, say_is_complete};
use super::history::{self, Choice};
use super::servers::{Donors, check_version, note_version};
use crate::shares::{Manifest, Place, Written};
use crate::{left_out::tell_left_out, output, recorded, signals};
use anyhow::{Context, Result, bail};
use forkwood_access::progress;
use forkwood_client::Client;
use forkwood_replica::backup::{Notice, Stage};
use forkwood_store::peers::Peers;
use forkwood_store::{
    BackupShare, BlockSet, Claim, EXTENTS, Holder, Options, Stock, Work, back_up_chain,
    raise_version,
};
use forkwood_trees::{BlockNumber, Code, ExtentLevel, ServerId};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

/// With this many extents each, the shares differ little in size.
const EXTENTS_PER_SHARE: u64 = 8;
/// Each try goes to the next server.
const MOST_TRIES: usize = 10;
const RETRY_PAUSE: Duration = Duration::from_secs(1);
const REMINDER_PERIOD: Duration = Duration::from_secs(30);

struct Writer<'a> {
    client: &'a Client,
    choice: Choice,
    dir: PathBuf,
    options: Options,
    claim: Arc<Claim>,
    /// What the directory's marker names.
    source: String,
    /// As it was at the start.
    own: Manifest,
    board: Board,
}

/// Returns once the whole backup is complete.
pub async fn write(
    client: &Client,
    (to, name): (&Path, &str),
    place: Place,
    choice: Choice,
) -> Result<()> {
    let (Place { share, shares }, dir) = (place, place.dir_in(to));
    let cluster = client.cluster_name().await?;
    let source = format!("share {share} of {shares} of the cluster `{cluster}`");
    place.check_may_join(to)?;
    let mut options = Options::default();
    let claim = options.claim(&dir)?;
    let is_resumed = claim.resume(Work::Backup, &source)?;
    let own = match Manifest::read(&dir)?.filter(|it| (&it.cluster, it.place) == (&cluster, place))
    {
        Some(own) if is_resumed || !own.is_final => own,
        found => {
            if !is_resumed {
                if let Some(first) = found {
                    say_is_complete(client, name, &first).await;
                }
                claim.inspect()?.check_is_empty()?;
                claim.begin(Work::Backup, &source)?;
            }
            let own =
                Manifest { cluster, place, writer: rand::random(), written: None, is_final: false };
            own.save(&options.disk, &dir).map(|()| own)?
        }
    };
    let writer = Writer { client, choice, dir, options, claim, source, own, board: Board::new() };
    // Never dropped, so that no signal turns a backup that has lost its marker into a failure.
    std::mem::forget(signals::stop_request()?);
    let written = signals::until_stopped(async {
        tokio::select! {
            refused = writer.board.keep_posting(client, name, &writer.own) => refused,
            led = writer.lead(), if share == 1 => led,
            joined = writer.join(is_resumed), if share > 1 => joined,
        }
    });
    let shown = writer.dir.display();
    let (last, chain, left_out) = written.await.with_context(|| {
        format!("the backup that {shown} is part of is not complete; the same command resumes it")
    })?;
    say_is_complete(client, name, &last).await;
    output::line(format_args!(
        "{shown} holds share {share} of {shares}{chain}, verified. The backup `{name}` is complete."
    ))?;
    tell_left_out(&left_out)
}

impl Writer<'_> {
    /// Returns the manifest, what to say of the chain, and what the backup lacks.
    async fn lead(&self) -> Result<(Manifest, String, Stock)> {
        let (round, level, donor) = (rand::random(), self.level().await?, self.donor(0).await?);
        // A server that is behind will not lend its chain, which is better known before the copy.
        self.client.on(donor.1.0).tip().await?;
        let (board, own_block) = (self.board.clone(), Arc::new(OnceLock::new()));
        let (shares, written) = (self.own.place.shares, own_block.clone());
        let blocks = move |folded| {
            let begun = Stage::Begun { round, folded, level };
            board.stage.send_if_modified(|stage| std::mem::replace(stage, begun) != begun);
            blocks_of_all(&board.heard.borrow(), round, shares, *written.get()?).ok()
        };
        let extents = async {
            let mut stage = self.board.stage.subscribe();
            let begun = *stage.wait_for(|stage| *stage != Stage::Working).await?;
            let Stage::Begun { folded, .. } = begun else { unreachable!("it is set just above") };
            let block = self.take_extents(level, folded).await?;
            own_block.get_or_init(|| block);
            self.remind(|| {
                let lacking =
                    blocks_of_all(&self.board.heard.borrow(), round, shares, block).err()?;
                Some(format!("share {lacking:?} of {shares}"))
            })
            .await
        };
        let lender = donor.1;
        let chain = tokio::select! {
            chain = back_up_chain(&self.dir, &self.options, donor, blocks) => chain,
            failed = extents => return failed,
        };
        note_version(self.client, lender, &self.options, &self.dir).await?;
        let chain = chain?;
        let (archived, copy) = (history::archived(self.client).await?, (&*self.dir, &self.options));
        let left_out = Stock {
            orders: self.choice.copy_witnesses(self.client, copy, &chain, &archived).await?,
            blocks: archived.blocks.without(&BlockSet::since(chain.oldest.number)),
        };
        let (dir, disk) = (&self.dir, &self.options.disk);
        recorded::write(&recorded::open(dir, &self.options)?, dir, disk).await?;
        let last = self.save(own_block.get().map(|&block| Written { round, block }), true)?;
        self.claim.finish()?;
        Ok((last, format!(" and the chain up to block {}", chain.tip.number), left_out))
    }

    /// Writes the share for each run of the first writer, until one of those is complete.
    async fn join(&self, is_resumed: bool) -> Result<(Manifest, String, Stock)> {
        let mut heard = self.board.heard.subscribe();
        // The first writer may count on a finished share as it is.
        let mut written = self.own.written.filter(|_| !is_resumed);
        loop {
            let stage = written.map(|Written { round, block }| Stage::Written { round, block });
            self.board.stage.send_replace(stage.unwrap_or(Stage::Working));
            let own_round = written.map(|it| it.round);
            let has_news = |heard: &Heard| match heard.get(&1).map(|it| (it.note.stage, it.age)) {
                Some((Stage::Complete { round }, _)) => own_round == Some(round),
                Some((Stage::Begun { round, .. }, age)) => {
                    own_round != Some(round) && age < Notice::LIFE
                }
                _ => false,
            };
            let awaited = || Some(format!("share 1 of {}", self.own.place.shares));
            let first = tokio::select! {
                heard = heard.wait_for(has_news) => heard?[&1].note.stage,
                never = self.remind(awaited) => never,
            };
            let Stage::Begun { round, folded, level } = first else {
                return Ok((self.save(written, true)?, String::new(), Stock::default()));
            };
            self.board.stage.send_replace(Stage::Working);
            self.claim.begin(Work::Backup, &self.source)?;
            written = Some(Written { round, block: self.take_extents(level, folded).await? });
            self.save(written, false)?;
            self.claim.finish()?;
        }
    }

    fn extents(&self) -> PathBuf {
        self.dir.join(EXTENTS)
    }

    fn save(&self, written: Option<Written>, is_final: bool) -> Result<Manifest> {
        let own = Manifest { written, is_final, ..self.own.clone() };
        own.save(&self.options.disk, &self.dir).map(|()| own)
    }

    /// The largest extents that can be shared out evenly. A resumed backup keeps its own.
    async fn level(&self) -> Result<ExtentLevel> {
        if Holder::exists(&self.extents()) {
            return Ok(Holder::open(&self.extents(), self.options.clone())?.level());
        }
        let leaves: u64 = self.client.tip().await?.trees.iter().map(|tree| tree.size).sum();
        let each = leaves / EXTENTS_PER_SHARE / u64::from(self.own.place.shares);
        let level = each.clamp(ExtentLevel::MIN.leaves(), ExtentLevel::MAX.leaves()).ilog2();
        Ok(ExtentLevel::try_from(level as u8)?)
    }

    async fn take_extents(
        &self,
        level: ExtentLevel,
        not_before: BlockNumber,
    ) -> Result<BlockNumber> {
        let Manifest { place: Place { share, shares }, writer: session, .. } = self.own;
        let wanted = BackupShare { level, share, shares, not_before, session };
        let (dir, bar, mut tries) = (self.extents(), progress::of("Copying extents"), 0);
        loop {
            let taken = async {
                let donor = self.donor(tries).await?;
                let lender = donor.1;
                let block = Holder::back_up(&dir, &self.options, donor, wanted, &bar).await;
                note_version(self.client, lender, &self.options, &self.dir).await?;
                anyhow::Ok(block?)
            };
            let error = match taken.await {
                Ok(block) => return Ok(block),
                Err(error) => error,
            };
            tries += 1;
            let code = error.downcast_ref::<forkwood_trees::Error>().map(|error| error.code);
            if tries == MOST_TRIES || matches!(code, Some(Code::Storage | Code::PermissionDenied)) {
                return Err(error);
            }
            tracing::warn!("{error:#}; trying again");
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }

    /// The writers are dealt to the servers that are ready, and the leader comes last.
    async fn donor(&self, tries: usize) -> Result<(Arc<dyn Peers>, ServerId)> {
        let statuses = self.client.status().await.into_iter().flat_map(|(_, status)| status);
        let is_wanted = |id| self.choice.server.is_none_or(|wanted| wanted == id);
        let mut ready = Vec::from_iter(statuses.filter(|it| it.serves() && is_wanted(it.id)));
        if ready.iter().any(|it| it.ready) {
            ready.retain(|it| it.ready);
        }
        ready.sort_by_key(|status| (status.role == "leader", status.id));
        let turn = usize::from(self.own.place.share) - 1 + tries;
        let Some(donor) = turn.checked_rem(ready.len()).map(|at| &ready[at]) else {
            bail!("no server to copy from is ready; `forkwood status` says why");
        };
        raise_version(&self.options.disk, &self.dir, check_version(donor)?)?;
        let id = ServerId(donor.id);
        Ok((Arc::new(Donors { client: self.client.clone(), ids: vec![id] }), id))
    }

    /// Says now and then whom it waits for, since a writer that was never started looks the same.
    async fn remind<T>(&self, awaited: impl Fn() -> Option<String>) -> T {
        let _busy = progress::spinner("Waiting for the other writers");
        loop {
            tokio::time::sleep(REMINDER_PERIOD).await;
            if let Some(awaited) = awaited() {
                tracing::warn!("waiting for {awaited}, whose --to must have the same last name");
            }
        }
    }
}

/// The first and last of the blocks that the shares are of, or else those that are not written.
fn blocks_of_all(
    heard: &Heard,
    round: u64,
    shares: u16,
    own: BlockNumber,
) -> Result<RangeInclusive<BlockNumber>, Vec<u16>> {
    let (mut first, mut last, mut lacking) = (own, own, Vec::new());
    for share in 2..=shares {
        match heard.get(&share).filter(|it| it.age < Notice::LIFE).map(|it| it.note.stage) {
            Some(Stage::Written { round: its, block }) if its == round => {
                (first, last) = (first.min(block), last.max(block));
            }
            _ => lacking.push(share),
        }
    }
    if lacking.is_empty() { Ok(first..=last) } else { Err(lacking) }
}
