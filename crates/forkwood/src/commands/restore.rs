//! `forkwood restore`.

use crate::stopped::{check_has_history, open_unchanged};
use crate::{output, progress};
use anyhow::{Context, Result, bail, ensure};
use forkwood_disk::Disk;
use forkwood_server::ServerConfig;
use forkwood_store::{ChainSummary, Claim, Inspected, Options, Store, Work, restore_state};
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct Args {
    /// What `forkwood backup` wrote
    #[arg(long, value_name = "DIR")]
    from: PathBuf,
    /// The `data_dir` of a server that is yet to be founded. It gets all that the backup has
    #[arg(long, value_name = "DIR", required_unless_present = "config")]
    data: Option<PathBuf>,
    /// The config of a server that is yet to be founded. A holder gets only its share
    #[arg(long, value_name = "SERVER.TOML", conflicts_with = "data")]
    config: Option<PathBuf>,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let (data, mut options) = match (&self.config, self.data) {
            (Some(config), _) => {
                let config = ServerConfig::load(config)?;
                (config.data_dir.clone(), config.store_options())
            }
            (None, data) => {
                let options = Options { archive: true, ..Options::default() };
                (data.context("one of the options is required")?, options)
            }
        };
        let (from, name) = (self.from.display(), data.display());
        let is_a_voters = Inspected::of(&self.from)?.is_a_voters();
        ensure!(!is_a_voters, "{from} is a server's own data, and not a backup");
        let mut reading = Options { disk: Disk::read_only(), ..Options::default() };
        let checked = reading.claim(&self.from).and_then(|backup| {
            let found = backup.inspect()?;
            found.check_has_store().and(found.check_keeps_history()).map(|()| backup)
        });
        let _backup = checked.with_context(|| format!("{from} holds no complete backup"))?;

        let existed = data.try_exists()?;
        let claim = options.claim(&data)?;
        let source = self.from.canonicalize()?.display().to_string();
        if !claim.resume(Work::Restore, &source)? {
            claim.inspect()?.check_is_empty()?;
            claim.begin(Work::Restore, &source)?;
        }
        // Another backup may have taken the path since a restore from it was cut short.
        claim.clear()?;
        let restored = restore(&self.from, reading, (&data, &claim), options).await;
        if restored.is_err() {
            claim.clear()?;
        }
        claim.finish()?;
        if restored.is_err() && !existed {
            Disk::default().remove_all(&data)?;
        }
        let tip = restored.with_context(|| format!("cannot restore {from} to {name}"))?.tip.number;
        output::line(format_args!("Restored up to block {tip} in {name}, and verified."))
    }
}

async fn restore(
    from: &Path,
    reading: Options,
    (data, claim): (&Path, &Claim),
    options: Options,
) -> Result<ChainSummary> {
    let scratch = claim.scratch()?;
    let backup = open_unchanged(from, reading, scratch.path())?;
    let history = backup.archive().filter(|_| options.archive);
    if let Some(damage) = history.as_ref().and_then(|history| history.damage.clone()) {
        bail!("its history is damaged: {damage}");
    }
    ensure!(
        history.as_ref().is_none_or(|history| history.reaches_state),
        "its history ends before its state begins; only a server that is no archive can take it"
    );
    let stats = backup.stats();
    let (held, parts) = options.spread.as_ref().map_or((1, 1), |it| (it.holds.len(), it.parts));
    let bytes = history.as_ref().map_or(0, |history| history.disk_bytes)
        + stats.layer_bytes
        + stats.base_bytes * held as u64 / u64::from(parts);
    let bar = progress::bytes("Restoring", bytes);
    let restored = restore_state(data, &options, backup, move |bytes| bar.inc(bytes)).await?;
    if let Some(history) = history {
        check_has_history(Store::open(data, options)?, &history.blocks)?;
    }
    Ok(restored)
}
