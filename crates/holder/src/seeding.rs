//! Making a holder's directory: empty, or with extents of block 0.

use crate::Holder;
use crate::files::{Crowns, Files, Identity, Place, Saved};
use forkwood_disk::LOST_AND_FOUND;
use forkwood_state::base::ages::Salt;
use forkwood_state::base::layout::Layout;
use forkwood_state::base::manifest::{Manifest, StateDigest};
use forkwood_state::base::{Cut, PartId};
use forkwood_state::load::{ExtentRoots, LeafSource, StripeRoots, Summit, TreeLoader};
use forkwood_state::options::Options;
use forkwood_transfer::copy::PartCopy;
use forkwood_transfer::slice::Crown;
use forkwood_trees::{BlockNumber, Code, ExtentId, ExtentLevel, Genesis, Result};
use forkwood_trees::{TreeHasher, TreeState};
use std::collections::BTreeSet;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The file of the holder's identity until its creation is finished. It shows that all else in the
/// directory is from that creation.
const UNFINISHED: &str = "being-created";

impl Holder {
    /// Makes a holder without extents in `dir`, which must be missing or empty.
    pub fn create(
        dir: &Path,
        genesis: &Genesis,
        level: ExtentLevel,
        options: &Options,
    ) -> Result<()> {
        make(dir, genesis, level, options, |_, _| Ok(()))
    }

    /// [`Holder::create`], unless `dir` is that of a holder whose own file is missing or damaged.
    /// That one keeps its extents, which are compared with the chain as after any start.
    pub fn renew(
        dir: &Path,
        genesis: &Genesis,
        level: ExtentLevel,
        options: &Options,
    ) -> Result<()> {
        options.disk.create_dir(dir)?;
        let lock = options.lock(dir)?;
        let files = Files::new(&lock.anchored(&options.disk), dir);
        let has = |name| dir.join(name).try_exists();
        let was_a_holder =
            has(Identity::NAME)? || has(Crowns::NAME)? || !files.extents()?.is_empty();
        match files.load::<Identity>() {
            Ok(Some(_)) => Ok(()),
            Err(error) if error.code != Code::Corrupt => Err(error),
            _ if was_a_holder && !has(UNFINISHED)? => {
                files.save(&Identity::new(Salt::random(), level, genesis))
            }
            _ => {
                drop((files, lock));
                Self::create(dir, genesis, level, options)
            }
        }
    }

    /// [`Holder::create`] with these `extents` of block 0, whose trees it returns. It hashes the
    /// other stripes too, unless `source` knows their roots. `progress` is told the number of
    /// leaves so far.
    pub fn seed(
        dir: &Path,
        genesis: &Genesis,
        (level, extents): (ExtentLevel, &BTreeSet<ExtentId>),
        source: &dyn LeafSource,
        options: &Options,
        progress: &(dyn Fn(u64) + Sync),
    ) -> Result<Vec<TreeState>> {
        let loaded = AtomicU64::new(0);
        let advance = |leaves| progress(loaded.fetch_add(leaves, Relaxed) + leaves);
        let sizes = Vec::from_iter(genesis.iter().map(|(tree, _)| source.size(tree)));
        Self::seed_among_others(dir, genesis, (level, extents), source, options, &advance, |own| {
            Ok(StripeRoots::beside((level, own), genesis, source, &advance)?.summits(&sizes, level))
        })
    }

    /// [`Holder::seed`] that hashes only its own stripes. `exchange` takes their roots, and gives
    /// what is above them. `advance` is told the leaves of each stripe.
    pub fn seed_among_others(
        dir: &Path,
        genesis: &Genesis,
        (level, extents): (ExtentLevel, &BTreeSet<ExtentId>),
        source: &dyn LeafSource,
        options: &Options,
        advance: &(dyn Fn(u64) + Sync),
        exchange: impl FnOnce(&ExtentRoots) -> Result<Vec<Summit>>,
    ) -> Result<Vec<TreeState>> {
        extents.iter().try_for_each(|extent| genesis.tree(extent.tree).map(drop))?;
        let (cut, block) = (Cut::Extents(level), BlockNumber(0));
        make(dir, genesis, level, options, |files, salt| {
            let (disk, home) = (&files.disk, |extent| files.path(extent, Place::Home));
            extents.iter().try_for_each(|&extent| disk.create_dir(&home(extent)))?;
            let mut hashed = ExtentRoots::new();
            for (tree, spec) in genesis.iter() {
                let layout = Layout { tree, kind: spec.kind, cut };
                let own = extents.iter().copied().filter(|extent| extent.tree == tree);
                let parts = Vec::from_iter(own.clone().map(PartId::from));
                let stripes = |&part: &PartId| layout.stripes_in(part, source.size(tree));
                let loader = TreeLoader::new(disk, dir, spec, layout, salt, &parts, source)?;
                let roots = loader.run_on(parts.iter().flat_map(stripes).collect(), advance)?;
                let mut roots = roots.into_iter();
                for (extent, part) in own.zip(&parts) {
                    hashed.insert(extent, roots.by_ref().take(stripes(part).count()).collect());
                }
            }
            let summits = exchange(&hashed)?;
            let crowned = |(extent, roots): (ExtentId, _)| {
                let hasher = TreeHasher::new(genesis.tree(extent.tree)?);
                let crown = summits.get(extent.tree.at()).and_then(|Summit { state, nodes }| {
                    let node =
                        |at| nodes.get(&at).copied().unwrap_or_else(|| hasher.zero(at.level));
                    let path = Crown::siblings(extent, level, state.size).map(node).collect();
                    Crown::proved((extent, level), (block, *state), roots, path, &hasher)
                });
                let why =
                    || format!("this server has hashed {extent} to another root than the others");
                Ok((salt, crown.ok_or_else(|| Code::Corrupt.because(why()))?))
            };
            let crowns = Crowns(hashed.into_iter().map(crowned).collect::<Result<_>>()?);
            let states = Vec::from_iter(summits.iter().map(|it| it.state));
            let state = Some(StateDigest::of(states.iter().copied()));
            for &extent in extents {
                let sizes = states.iter().map(|state| state.size).collect();
                let manifest =
                    Manifest { salt, state, ..Manifest::new(extent.into(), cut, block, sizes) };
                PartCopy::finish(disk, &home(extent), &manifest)?;
            }
            files.save(&crowns).map(|()| states)
        })
    }
}

/// The directory is a holder's only once `fill` has made all that it writes durable.
fn make<T>(
    dir: &Path,
    genesis: &Genesis,
    level: ExtentLevel,
    options: &Options,
    fill: impl FnOnce(&Files, Salt) -> Result<T>,
) -> Result<T> {
    genesis.validate()?;
    options.disk.create_dir(dir)?;
    let lock = options.lock(dir)?;
    let (disk, marker) = (&lock.anchored(&options.disk), dir.join(UNFINISHED));
    let mut names = disk.list(dir)?;
    names.retain(|name| ![LOST_AND_FOUND, UNFINISHED].contains(&&**name));
    let is_begun = marker.try_exists()?;
    if let Some(name) = names.first().filter(|_| !is_begun) {
        let why = format!("a holder needs an empty directory, but {} has {name}", dir.display());
        return Err(Code::InvalidArgument.because(why));
    }
    names.iter().try_for_each(|name| disk.remove_all(&dir.join(name)))?;
    let (files, salt) = (Files::new(disk, dir), Salt::random());
    let identity = Identity::new(salt, level, genesis);
    let draft = if is_begun { disk.open(&marker)? } else { disk.create(&marker)? };
    draft.set_len(0)?;
    draft.write_at(&identity.sealed(), 0)?;
    draft.sync()?;
    disk.sync_dir(dir)?;
    let filled = fill(&files, salt)?;
    disk.rename(&marker, &dir.join(Identity::NAME))?;
    disk.sync_dir(dir)?;
    Ok(filled)
}
