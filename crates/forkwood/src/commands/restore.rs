//! `forkwood restore`.

use crate::stopped::{check_has_history, upgraded};
use crate::{output, progress};
use anyhow::{Context, Result, anyhow, bail, ensure};
use forkwood_disk::Disk;
use forkwood_replica::{Renumbered, Survivors};
use forkwood_server::ServerConfig;
use forkwood_store::{ChainSummary, Claim, Options, Store, Work, restore_state};
use forkwood_trees::Code;
use std::path::{Path, PathBuf};
use std::sync::Arc;

#[derive(clap::Args)]
pub struct Args {
    /// What `forkwood backup` wrote, or the `data_dir` of each stopped server that has survived its
    /// cluster. Give the same ones on every host
    #[arg(long, value_name = "DIR", required = true, num_args = 1..)]
    from: Vec<PathBuf>,
    /// The `data_dir` of a server that is yet to be founded, or a new backup. It gets all there is
    #[arg(long, value_name = "DIR", required_unless_present = "config")]
    data: Option<PathBuf>,
    /// The config of a server that is yet to be founded. A holder gets only its share
    #[arg(long, value_name = "SERVER.TOML", conflicts_with = "data")]
    config: Option<PathBuf>,
}

/// A backup or a stopped server's data, which no server can start on while this lives.
struct Source {
    dir: PathBuf,
    reading: Options,
    _claim: Arc<Claim>,
}

impl Source {
    fn claim(dir: &Path) -> Result<Self> {
        let mut reading = Options { disk: Disk::read_only(), ..Options::default() };
        let checked = reading.claim(dir).and_then(|claim| {
            let found = claim.inspect()?;
            found.check_has_store().and(found.check_keeps_history()).map(|()| claim)
        });
        let _claim = checked.with_context(|| {
            format!("{} holds no complete backup, and no stopped server's data", dir.display())
        })?;
        Ok(Self { dir: dir.into(), reading, _claim })
    }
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
        let sources = self.from.iter().map(|dir| Source::claim(dir)).collect::<Result<Vec<_>>>()?;
        let absolute = |dir: &PathBuf| Ok(dir.canonicalize()?.display().to_string());
        let from = self.from.iter().map(absolute).collect::<Result<Vec<_>>>()?.join(", ");
        let name = data.display();

        let existed = data.try_exists()?;
        let claim = options.claim(&data)?;
        if !claim.resume(Work::Restore, &from)? {
            claim.inspect()?.check_is_empty()?;
            claim.begin(Work::Restore, &from)?;
        }
        // Another backup may have taken the path since a restore from it was cut short.
        claim.clear()?;
        let restored = restore(&sources, (&data, &claim), options.clone()).await;
        if restored.is_err() {
            claim.clear()?;
        }
        claim.finish()?;
        if restored.is_err() && !existed {
            options.disk.remove_all(&data)?;
        }
        let (chain, renumbered) =
            restored.with_context(|| format!("cannot restore {from} to {name}"))?;
        let tip = chain.tip.number;
        output::line(format_args!("Restored up to block {tip} in {name}, and verified."))?;
        tell_doubts(&chain, renumbered)
    }
}

fn tell_doubts(chain: &ChainSummary, renumbered: Option<Renumbered>) -> Result<()> {
    let leap = renumbered.map_or(0, |renumbered| renumbered.leap);
    let next = chain.next_number.0 - leap;
    if let Some(first) = renumbered.map(|it| it.first.0).filter(|first| *first < next) {
        let last = next - 1;
        output::line(format_args!(
            "Blocks {first} to {last} were only in a log, and may or may not have been \
             acknowledged. They are kept as blocks {} to {}, since the old cluster may give their \
             numbers to others.",
            first + leap,
            last + leap
        ))?;
    }
    output::line(format_args!(
        "Blocks from {next} on may be missing, and so may any rewind, finalization or revocation \
         that the old cluster acknowledged after this data was written."
    ))
}

async fn restore(
    sources: &[Source],
    (data, claim): (&Path, &Claim),
    options: Options,
) -> Result<(ChainSummary, Option<Renumbered>)> {
    let scratch = claim.scratch()?;
    let (mut stores, mut stamps) = (Vec::new(), Vec::new());
    for (at, Source { dir, reading, .. }) in sources.iter().enumerate() {
        let readable = upgraded(dir, &scratch.path().join(format!("upgraded-{at}")))?;
        let store = Store::open_as_donor(&readable, reading.clone())
            .with_context(|| format!("cannot open {}", dir.display()))?;
        stamps.push((dir.as_path(), store.stamp()));
        stores.push(store);
    }
    let survivors = Survivors::read(&stamps)?;
    stores.swap(0, survivors.furthest);

    if options.spread.is_some() && survivors.has_blocks_to_apply() {
        let dir = scratch.path().join("whole");
        copy(stores, &dir, &Options::default()).await?;
        let whole = Store::open(&dir, Options::default())?;
        let renumbered = survivors.apply_to(&whole).await?;
        return Ok((copy(vec![whole], data, &options).await?, renumbered));
    }
    let chain = copy(stores, data, &options).await?;
    if !survivors.has_entries_to_apply() {
        return Ok((chain, None));
    }
    // A history that was copied goes on, and none is begun.
    let store = Store::open(data, Options { archive: false, ..options })?;
    let renumbered = survivors.apply_to(&store).await?;
    Ok((store.chain(), renumbered))
}

/// Copies the state of the first store, with the parts and the history that any of them has.
async fn copy(stores: Vec<Store>, data: &Path, options: &Options) -> Result<ChainSummary> {
    let histories = stores.iter().filter(|_| options.archive).filter_map(Store::archive);
    let history = histories.max_by_key(|history| history.disk_bytes);
    if let Some(damage) = history.as_ref().and_then(|history| history.damage.clone()) {
        bail!("its history is damaged: {damage}");
    }
    ensure!(
        history.as_ref().is_none_or(|history| history.reaches_state),
        "its history ends before its state begins; only a server that is no archive can take it"
    );
    let stats = stores[0].stats();
    let (held, parts) = options.spread.as_ref().map_or((1, 1), |it| (it.holds.len(), it.parts));
    let bytes = history.as_ref().map_or(0, |history| history.disk_bytes)
        + stats.layer_bytes
        + stats.base_bytes * held as u64 / u64::from(parts);
    let bar = progress::bytes("Restoring", bytes);
    let restored = restore_state(data, options, stores, move |bytes| bar.inc(bytes)).await;
    let restored = restored.map_err(|error| match error.code {
        Code::Unavailable => {
            anyhow!("{error}; --from needs a holder of each part, or a whole base")
        }
        _ => error.into(),
    })?;
    if let Some(history) = history {
        check_has_history(Store::open(data, options.clone())?, &history.blocks)?;
    }
    Ok(restored)
}
