//! `forkwood restore`.

mod donors;
mod known;
mod report;
mod source;
mod target;

use crate::{recorded, unfinished::warn_unless_tidied};
use anyhow::{Context, Result, bail, ensure};
use donors::Donors;
use forkwood_replica::KeptExtents;
use forkwood_store::{
    Claim, Contents, EXTENTS, Holder, Options, Stock, Store, Work, raise_version,
};
use forkwood_trees::BlockNumber;
use known::Allowed;
use report::{End, Extents, Report};
use source::Source;
use std::path::PathBuf;
use target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// What `forkwood backup` wrote, or the `data_dir` of each stopped server that has survived its
    /// cluster. Give the same ones on every host
    #[arg(long, value_name = "DIR", required = true, num_args = 1..)]
    from: Vec<PathBuf>,
    /// The `data_dir` of a server that is yet to be founded, or a new backup. It gets all there is
    #[arg(long, value_name = "DIR", required_unless_present = "config")]
    data: Option<PathBuf>,
    /// The config of a server that is yet to be founded. It gets only its share, and keeps any
    /// extents of the lost cluster that are in its `data_dir`
    #[arg(long, value_name = "SERVER.TOML", conflicts_with = "data")]
    config: Option<PathBuf>,
    /// The chain ends as it was when this block was committed, which a followed backup must cover.
    /// Later revocations are kept [default: all there is]
    #[arg(long, value_name = "N")]
    block: Option<u64>,
    #[command(flatten)]
    allowed: Allowed,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let mut target = match (&self.config, self.data) {
            (Some(config), _) => Target::of_config(config)?,
            (None, data) => Target::whole(data.context("one of the options is required")?),
        };
        // A holder that is kept may be among them, and lends its extents anyway.
        let own = target
            .dir
            .canonicalize()
            .ok()
            .filter(|dir| Holder::exists(&dir.join(EXTENTS)) && !Store::exists(dir));
        let others = self.from.iter().filter(|dir| own.is_none() || dir.canonicalize().ok() != own);
        let sources = Source::claim_all(others)?;
        let absolute = |dir: &PathBuf| Ok(dir.canonicalize()?.display().to_string());
        let from = self.from.iter().map(absolute).collect::<Result<Vec<_>>>()?.join(", ");
        let (data, name) = (target.dir.clone(), target.dir.display().to_string());

        let existed = data.try_exists()?;
        let claim = target.options.claim(&data)?;
        let is_resumed = claim.resume(Work::Restore, &from)?;
        let has_only_extents = claim.inspect()?.contents == Contents::Remains(vec![EXTENTS]);
        let kept = if is_resumed || has_only_extents { target.old_holder()? } else { None };
        if !is_resumed {
            if kept.is_none() {
                claim.inspect()?.check_is_empty()?;
            }
            claim.begin(Work::Restore, &from)?;
        }
        let clear = if kept.is_some() { Claim::clear_around_extents } else { Claim::clear };
        // Another backup may have taken the path since a restore from it was cut short.
        clear(&claim)?;
        claim.disk.remove_all(&data.join(recorded::FILE))?;
        let block = self.block.map(BlockNumber);
        let is_a_source =
            own.is_some() && self.from.iter().any(|dir| dir.canonicalize().ok() == own);
        let kept = (kept, is_a_source);
        let restored = restore(&sources, block, &target, &claim, kept, self.allowed).await;
        let tidy = || {
            clear(&claim).and_then(|()| claim.finish())?;
            if existed { Ok(()) } else { Ok(target.options.disk.remove_all(&data)?) }
        };
        let report = (restored.inspect_err(|_| warn_unless_tidied(&data, tidy())))
            .with_context(|| format!("cannot restore {from} to {name}"))?;
        claim.finish()?;
        target.history_place()?.iter().try_for_each(|place| place.take_over(&claim.disk))?;
        report.tell(&name)
    }
}

async fn restore(
    sources: &[Source],
    block: Option<BlockNumber>,
    target: &Target,
    claim: &Claim,
    (kept, is_a_source): (Option<Holder>, bool),
    allowed: Allowed,
) -> Result<Report> {
    target.history_place()?.iter().try_for_each(|place| place.check_may_take_over())?;
    let versions = sources.iter().map(Source::version).collect::<Result<Vec<_>>>()?;
    let (version, own) = (versions.into_iter().max(), claim.inspect()?.superblock.version);
    // Its server would tell the new cluster of a raise that no log has.
    ensure!(
        version.is_none_or(|version| own <= version),
        "it is at version {own}, and --from is from before that was raised; move it aside"
    );
    let scratch = claim.scratch()?;
    // Every founder must get the same, so a kept holder counts only if all hosts read it.
    let named = kept.as_ref().filter(|_| is_a_source);
    let mut donors = Donors::open(sources, block, named, scratch.path()).await?;
    donors.default_to(target.first.settings);
    named.into_iter().try_for_each(|it| donors.add_revocations_of(it))?;
    for source in sources {
        source.holder()?.iter().try_for_each(|it| donors.add_revocations_of(it))?;
    }
    let keeps_holders = donors.is_on_holders && target.has_holders();
    let passing = match (&kept, target.holder()) {
        (None, _) => None,
        (Some(kept), Some(new)) if keeps_holders => {
            Some(KeptExtents::new(kept, &donors.cluster, new)?)
        }
        (Some(_), Some(_)) => bail!(
            "it has extents, which can be kept only if the furthest of --from is a fork server \
             without leaves of its own. Name only such servers, or move {EXTENTS}/ aside"
        ),
        (Some(_), None) => bail!("it has extents, and is not to be a holder"),
    };
    // Nothing takes this back beside kept extents, so it waits until they are known to be the sources'.
    raise_version(&claim.disk, &target.dir, version.unwrap_or_default())?;

    let has_share = target.holder().is_some() && kept.is_none() && donors.may_have_leaves();
    let mut left_out = Stock::default();
    if target.has_chain() {
        if target.options.archive {
            donors.add_logged_histories().await?;
            donors.check_have_history(allowed).await?;
        }
        donors.copy_to(&target.dir, &target.options, keeps_holders).await?;
        left_out = donors.left_out(&target.options, allowed).await?;
        if target.options.archive {
            donors.record(&target.dir, &target.options).await?;
        }
    } else if has_share && donors.is_behind() {
        let top = Options { top_only: true, ..Options::default() };
        donors.copy_to(&scratch.path().join("chain"), &top, keeps_holders).await?;
    } else if kept.is_none() {
        donors.check_has_leaves().context(
            "it has no extents to keep. A holder that is to begin with none needs no restore and \
             no founding: only start it",
        )?;
    }
    let extents = match kept.zip(passing) {
        Some((kept, passing)) => {
            let fits = kept.fits(donors.furthest())?;
            passing.pass_on().await?;
            Extents::Kept(fits)
        }
        None if has_share => Extents::Restored(target.restore_share(&donors).await?),
        None if target.holder().is_some() => Extents::Lacking,
        None => Extents::None,
    };
    let chain = target.has_chain().then(|| donors.chain.clone());
    Ok(Report {
        chain,
        doubts: donors.doubts,
        end: match block {
            None => End::OfAll,
            Some(_) if donors.ends_at_a_commit => End::AtACommit,
            Some(_) => End::OfAState,
        },
        keeps_holders,
        extents,
        left_out,
    })
}
