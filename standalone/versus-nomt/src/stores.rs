//! The two stores behind one interface.

use crate::work::Keys;
use anyhow::{Result, bail};
use forkwood_store::{Options, Store, load::load};
use forkwood_trees::{Answer, Field, Item, Read, TreeId, Write};
use nomt::{KeyReadWrite, Nomt, SessionParams, hasher::Blake3Hasher};
use rayon::prelude::*;
use std::path::Path;
use tokio::runtime::Runtime;

const MAP: TreeId = TreeId(0);
const KEYS_PER_LOAD: u64 = 2 << 20;

pub trait Subject {
    /// Returns when the block has its root and is durable.
    fn commit(&self, items: Vec<Item>) -> Result<()>;
    /// Does all that commits have left for later.
    fn settle(&self) -> Result<()>;
    fn values(&self, keys: Vec<Field>) -> Result<Vec<Option<Field>>>;
}

pub struct Forkwood(Store, Runtime);

impl Forkwood {
    pub fn open(dir: &Path, keys: &Keys, history_blocks: u64) -> Result<Self> {
        let (runtime, options, genesis) = (Runtime::new()?, Options::default(), Keys::genesis());
        let _entered = runtime.enter();
        if !Store::exists(dir) {
            let fill = |base: &Path| load(&options.disk, base, &genesis, keys, &|_| ());
            Store::create_with(dir, &genesis, history_blocks, &options, fill)?;
        }
        Ok(Self(Store::open(dir, options)?, runtime))
    }
}

impl Subject for Forkwood {
    fn commit(&self, items: Vec<Item>) -> Result<()> {
        self.1.block_on(async {
            let mut fork = self.0.fork(None)?;
            fork.run_one(Write { trees: vec![(MAP, items)] }).await?;
            Ok(self.0.commit(&mut fork, Vec::new()).await.map(drop)?)
        })
    }

    fn settle(&self) -> Result<()> {
        Ok(self.1.block_on(self.0.prune())?)
    }

    fn values(&self, keys: Vec<Field>) -> Result<Vec<Option<Field>>> {
        let read = async { self.0.fork(None)?.run_one(Read::Values { tree: MAP, keys }).await };
        match self.1.block_on(read)? {
            Answer::Values(values) => Ok(values.to_vec()),
            other => bail!("values were answered by {other:?}"),
        }
    }
}

#[derive(clap::Args)]
pub struct NomtOptions {
    /// NOMT's `commit_concurrency` [default: the cores]
    #[arg(long)]
    workers: Option<usize>,
    /// NOMT's `io_workers`
    #[arg(long, default_value_t = 8)]
    io_workers: usize,
    /// Tell NOMT of each key before the block is finished
    #[arg(long)]
    warm_up: bool,
}

pub struct Peer(Nomt<Blake3Hasher>, bool);

impl Peer {
    /// It reads past the page cache, so it gets caches of its own that hold everything, and they are
    /// filled. It keeps no log for rolling back.
    pub fn open(dir: &Path, keys: &Keys, given: &NomtOptions) -> Result<Self> {
        let (mut options, places) = (nomt::Options::new(), keys.places());
        options.path(dir);
        options.commit_concurrency(given.workers.unwrap_or_else(rayon::current_num_threads));
        options.io_workers(given.io_workers);
        options.warm_up(given.warm_up);
        options.hashtable_buckets((places.end / 40).max(200_000).try_into()?);
        options.page_cache_size((places.end >> 13) as usize + 256);
        options.leaf_cache_size((places.end >> 12) as usize + 256);
        options.page_cache_upper_levels(3);
        options.prepopulate_page_cache(true);
        let peer = Self(Nomt::open(options)?, given.warm_up);
        if peer.0.is_empty() {
            for first in places.clone().step_by(KEYS_PER_LOAD as usize) {
                peer.commit(keys.ascending(first..first + KEYS_PER_LOAD).collect())?;
            }
        }
        // One of its leaves has some dozens of keys.
        let samples = places.step_by(16).flat_map(|place| keys.ascending(place..place + 1));
        let (samples, readers) =
            (Vec::from_iter(samples), rayon::ThreadPoolBuilder::new().num_threads(128));
        let read = |item: &Item| peer.0.read(item.key.to_bytes()).map(drop);
        readers.build()?.install(|| samples.par_iter().try_for_each(read))?;
        Ok(peer)
    }
}

impl Subject for Peer {
    fn commit(&self, mut items: Vec<Item>) -> Result<()> {
        let session = self.0.begin_session(SessionParams::default());
        items.iter().filter(|_| self.1).for_each(|item| session.warm_up(item.key.to_bytes()));
        items.sort_unstable_by_key(|item| item.key);
        let write =
            |it: &Item| (it.key.to_bytes(), KeyReadWrite::Write(Some(it.value.to_bytes().into())));
        session.finish(items.iter().map(write).collect())?.commit(&self.0)
    }

    fn settle(&self) -> Result<()> {
        Ok(())
    }

    fn values(&self, keys: Vec<Field>) -> Result<Vec<Option<Field>>> {
        let value = |key: &Field| {
            let bytes = self.0.read(key.to_bytes())?;
            Ok(bytes.map(|bytes| bytes[..].try_into().map(Field::new)).transpose()?)
        };
        keys.par_iter().map(value).collect()
    }
}
