//! One node's own chain: its blocks, and how far it has finalized and forgotten them.
//!
//! The cluster's chain may be ahead of it or on another branch. The node's roots and archive leaves
//! come from headers, so it can start and catch up when its tip has left the window.

mod ancestry;
mod evidence;
mod hold;
mod hold_files;
mod status;
mod sync;

use super::{
    backend::{Backend, retrying},
    requests::{NEWEST, Tree, invalid},
};
use anyhow::{Context, ensure};
use evidence::Evidence;
use forkwood_access::target::Target;
use forkwood_disk::Disk;
use forkwood_trees::{BlockNumber, Code, Error, Field, Header, LeafIndex, Result, TreeState};
use hold::Hold;
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use std::{
    cmp::Ordering,
    collections::HashMap,
    path::{Path, PathBuf},
    sync::Arc,
};

const MARKS_FILE: &str = "forkwood-node.json";
const OF_ANOTHER_CHAIN: &str = "it is of another chain: delete it to sync anew";

/// A block that the node has synced.
#[derive(Clone, Copy)]
pub struct Synced {
    /// Aztec's number of it.
    pub height: u64,
    pub number: BlockNumber,
    hash: Field,
    /// In the order of Aztec's ids.
    pub trees: [TreeState; 5],
}

pub struct Chain {
    backend: Arc<Backend>,
    disk: Disk,
    marks_file: PathBuf,
    own: RwLock<Own>,
    /// `None` with an embedded store, which no other node shares.
    hold: Option<Arc<Hold>>,
    /// By the number of a block that could not be read, the copy that could.
    copies: Mutex<HashMap<BlockNumber, BlockNumber>>,
}

#[derive(Default)]
struct Own {
    /// By height.
    blocks: Vec<Synced>,
    /// The first height of each hash.
    heights: HashMap<Field, u64>,
    finalized: u64,
    oldest: u64,
    evidence: Evidence,
}

/// All that is saved. The blocks follow from the tip.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Marks {
    tip: BlockNumber,
    tip_hash: Field,
    finalized: u64,
    oldest: u64,
    /// 0.2.0 saved none.
    evidence: Option<Evidence>,
    /// Of the tip. 0.4.0 saved none.
    #[serde(default)]
    ancestors: Vec<ancestry::Run>,
}

impl Own {
    fn tip(&self) -> Synced {
        *self.blocks.last().expect("the genesis is never unwound")
    }

    fn push(&mut self, block: Synced) {
        assert_eq!(block.height, self.blocks.len() as u64);
        self.heights.entry(block.hash).or_insert(block.height);
        self.blocks.push(block);
    }

    fn truncate(&mut self, kept: u64) {
        self.blocks.truncate(kept as usize + 1);
        self.heights.retain(|_, height| *height <= kept);
        self.finalized = self.finalized.min(kept);
        self.oldest = self.oldest.min(kept.max(1));
    }

    /// `top` and its ancestors, unless the node has unwound it since.
    fn up_to(&self, top: &Synced) -> Result<&[Synced]> {
        let blocks = self.blocks.get(..=top.height as usize);
        let blocks = blocks.filter(|blocks| blocks[top.height as usize].hash == top.hash);
        blocks
            .ok_or_else(|| Code::BlockNotFound.because(format!("Block {} was unwound", top.height)))
    }
}

impl Chain {
    pub async fn open(
        backend: Arc<Backend>,
        dir: &Path,
        witness_of: Option<BlockNumber>,
    ) -> anyhow::Result<Self> {
        let (own, copies) = Default::default();
        let (disk, marks_file) = (Disk::within(dir)?, dir.join(MARKS_FILE));
        let mut chain = Self { backend, disk, marks_file, own, hold: None, copies };
        let file = chain.marks_file.display().to_string();
        chain.own = RwLock::new(chain.load().await.context(file)?);
        if let Target::Cluster(client) = &chain.backend.target {
            let head = chain.own.read().tip().number;
            chain.hold = Some(Hold::resume(client.clone(), chain.disk.clone(), dir, head).await?);
        }
        let tip = retrying(|| chain.backend.target.tip()).await?;
        let newest = chain.backend.commits(tip.number, None).await?.pop().unwrap_or(tip);
        if witness_of == Some(newest.number) || !chain.is_shared() {
            // The source gives the node's dropped blocks again, and the node then commits them.
            let base = chain.own.read().tip();
            let (kept, _) = retrying(|| chain.last_shared(&base)).await?;
            chain.own.write().truncate(kept);
        }
        if witness_of == Some(newest.number) {
            let seen_hash = chain.synced(&newest)?.hash;
            chain.own.write().evidence = Evidence::up_to(newest.number, seen_hash);
        }
        retrying(|| chain.hold_tip()).await?;
        Ok(chain)
    }

    fn is_shared(&self) -> bool {
        self.hold.is_some()
    }

    async fn settle(&self) -> Result<()> {
        let Some(hold) = &self.hold else { return Ok(()) };
        hold.settle().await
    }

    /// The node's tip moves to a new block only once this has succeeded.
    async fn hold(&self, block: &Synced) -> Result<()> {
        let Some(hold) = &self.hold else { return Ok(()) };
        hold.move_to(block.number).await
    }

    /// Lets go of the blocks that the node has unwound, or has failed to sync.
    pub async fn hold_tip(&self) -> Result<()> {
        let tip = self.own.read().tip();
        self.hold(&tip).await
    }

    pub async fn leave(&self) {
        if let Some(hold) = &self.hold {
            hold.leave().await;
        }
    }

    async fn load(&self) -> anyhow::Result<Own> {
        let mut marks: Option<Marks> = match self.disk.read(&self.marks_file) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => None,
            read => Some(serde_json::from_slice(&read?)?),
        };
        if let Some(marks) = &mut marks
            && self.backend.is_lost(marks.tip).await?
        {
            let left = self.synced(&ancestry::last_left(&marks.ancestors, &self.backend).await?)?;
            tracing::warn!(
                "a restore has lost this node's tip, so it goes on from {}",
                left.height
            );
            (marks.tip, marks.tip_hash) = (left.number, left.hash);
            marks.finalized = marks.finalized.min(left.height);
            marks.oldest = marks.oldest.min(left.height);
        }
        let tip = marks.as_ref().map_or(BlockNumber(0), |marks| marks.tip);
        ensure!(self.backend.find_header(tip).await?.is_some(), OF_ANOTHER_CHAIN);
        let genesis = self.backend.header(BlockNumber(0)).await?;
        let commits = self.backend.commits(genesis.number, Some(tip)).await?;
        let mut wanted = tip;
        let mut blocks = Vec::new();
        for header in commits.iter().rev().chain([&genesis]) {
            if header.number == wanted {
                wanted = header.parent;
                blocks.push(self.synced(header)?);
            }
        }
        let mut own = Own::default();
        blocks.into_iter().rev().for_each(|block| own.push(block));
        if let Some(Marks { tip, tip_hash, finalized, oldest, evidence, .. }) = marks {
            ensure!(own.tip().hash == tip_hash, OF_ANOTHER_CHAIN);
            (own.finalized, own.oldest) = (finalized, oldest);
            own.evidence = match evidence {
                Some(evidence) if self.is_of_this_chain(&evidence).await? => evidence,
                _ => Evidence::up_to(tip, tip_hash),
            };
        }
        Ok(own)
    }

    async fn is_of_this_chain(&self, evidence: &Evidence) -> Result<bool> {
        let commit = self.backend.find_header(evidence.seen).await?;
        Ok(commit
            .is_some_and(|it| it.height.0 == 0 || it.metadata == evidence.seen_hash.as_bytes()))
    }

    fn synced(&self, header: &Header) -> Result<Synced> {
        let hash = match header.metadata[..].try_into() {
            _ if header.height.0 == 0 => self.backend.spec(Tree::Archive).leaves[0].key,
            Ok(bytes) => Field::from_bytes(bytes)?,
            Err(_) => {
                return Err(invalid(format!("block {} is not one of Aztec's", header.number)));
            }
        };
        let trees = self.backend.states(&header.trees);
        Ok(Synced { height: header.height.0, number: header.number, hash, trees })
    }

    /// Saves a change, and only then makes it, so that a refused request has no effect. `tip` is one
    /// of the node's blocks, or the next. Changes come one at a time, from the chain's queue.
    fn change(&self, tip: Synced, edit: impl FnOnce(&mut Marks)) -> Result<()> {
        let own = self.own.read();
        let mut marks = Marks {
            tip: tip.number,
            tip_hash: tip.hash,
            finalized: own.finalized.min(tip.height),
            oldest: own.oldest.min(tip.height.max(1)),
            evidence: Some(own.evidence.clone()),
            ancestors: ancestry::runs_of(&own.blocks[1..tip.height.max(1) as usize]),
        };
        drop(own);
        edit(&mut marks);
        let json = serde_json::to_vec(&marks).expect("it has only plain fields");
        tokio::task::block_in_place(|| self.disk.write_atomic(&self.marks_file, &json))?;
        let mut own = self.own.write();
        match tip.height.cmp(&own.tip().height) {
            Ordering::Greater => own.push(tip),
            Ordering::Less => own.truncate(tip.height),
            Ordering::Equal => {}
        }
        (own.finalized, own.oldest) = (marks.finalized, marks.oldest);
        own.evidence = marks.evidence.expect("no edit takes it away");
        Ok(())
    }

    /// A [change](Self::change) that leaves the tip.
    fn mark(&self, edit: impl FnOnce(&mut Marks)) -> Result<()> {
        let tip = self.own.read().tip();
        self.change(tip, edit)
    }

    pub fn block(&self, height: u64) -> Result<Synced> {
        let own = self.own.read();
        let height = if height == NEWEST { own.tip().height } else { height };
        let block = own.blocks.get(height as usize).filter(|_| height == 0 || height >= own.oldest);
        block.copied().ok_or_else(|| {
            invalid(format!("Unable to read block {height}, failed to get block data"))
        })
    }

    /// Whether a fork of this block may live on.
    pub fn keeps(&self, block: &Synced) -> bool {
        self.block(block.height).is_ok_and(|own| own.hash == block.hash)
    }

    pub fn hash_at(&self, top: &Synced, height: u64) -> Result<Option<Field>> {
        Ok(self.own.read().up_to(top)?.get(height as usize).map(|block| block.hash))
    }

    pub fn find_hashes(
        &self,
        top: &Synced,
        hashes: &[Field],
        from: LeafIndex,
    ) -> Result<Vec<Option<LeafIndex>>> {
        let own = self.own.read();
        let blocks = own.up_to(top)?;
        let find = |hash: &Field| {
            let first = from.0.max(*own.heights.get(hash)?) as usize;
            blocks
                .get(first..)?
                .iter()
                .find(|block| block.hash == *hash)
                .map(|block| LeafIndex(block.height))
        };
        Ok(hashes.iter().map(find).collect())
    }

    pub fn blocks_that_added(
        &self,
        top: &Synced,
        tree: Tree,
        indices: &[u64],
    ) -> Result<Vec<Option<u64>>> {
        let own = self.own.read();
        let blocks = own.up_to(top)?;
        let adder = |index: &u64| {
            let height = blocks.partition_point(|block| block.trees[tree as usize].size <= *index);
            blocks.get(height).map(|block| block.height)
        };
        Ok(indices.iter().map(adder).collect())
    }

    /// Like Aztec, it goes as far as it may before it refuses. The cluster's chain stays.
    pub fn unwind(&self, to: u64) -> Result<()> {
        let own = self.own.read();
        let (tip, finalized) = (own.tip().height, own.finalized);
        if to >= tip {
            return Err(invalid(format!(
                "Unable to unwind blocks to block number {to}, current pending block {tip}"
            )));
        }
        let kept = own.blocks[to.max(finalized) as usize];
        drop(own);
        self.change(kept, |_| ())?;
        if to < finalized {
            Err(invalid(format!("Unable to unwind block: {finalized}, it is finalized")))
        } else {
            Ok(())
        }
    }

    /// If a restore has lost the node's tip, goes back to its last block that is left, and
    /// refuses. Only the source has the others, and it gives them again.
    pub async fn give_up_lost_blocks(&self) -> Result<()> {
        let tip = self.own.read().tip();
        let mut kept = tip;
        while self.backend.is_lost(kept.number).await? {
            kept = self.own.read().blocks[kept.height as usize - 1];
        }
        if kept.height == tip.height {
            return Ok(());
        }
        let seen = self.own.read().evidence.seen;
        let is_seen_lost = self.backend.is_lost(seen).await?;
        self.change(kept, |marks| {
            if is_seen_lost {
                marks.evidence = Some(Evidence::up_to(kept.number, kept.hash));
            }
        })?;
        Err(invalid(format!(
            "A restore has lost block {}, so this node goes on from block {}",
            tip.height, kept.height
        )))
    }

    pub async fn finalize(&self, height: u64) -> Result<()> {
        if height == 0 || height > self.own.read().tip().height {
            return Err(invalid(format!("Unable to finalize block {height}")));
        }
        if height <= self.own.read().finalized {
            return Ok(());
        }
        let block = self.block(height)?;
        let finalize = || async {
            match self.shared_twin_of(&block).await? {
                Some(twin) => self.backend.target.finalize(twin).await,
                None => Err(invalid(format!(
                    "Unable to finalize block {height}: the cluster has dropped it"
                ))),
            }
        };
        match retrying(finalize).await {
            // It is left to a node that has the role.
            Err(error) if error.code != Code::PermissionDenied => Err(error),
            _ => self.mark(|marks| marks.finalized = block.height),
        }
    }

    /// Like Aztec, it goes as far as it may before it refuses. The cluster prunes by its window.
    pub fn remove_history(&self, to: u64) -> Result<()> {
        let Own { oldest, finalized, .. } = *self.own.read();
        if to <= oldest {
            return Err(invalid(format!(
                "Unable to remove historical blocks to block number {to}, blocks not found. Current oldest block: {oldest}"
            )));
        }
        self.mark(|marks| marks.oldest = to.min(finalized.max(oldest)))?;
        if to > finalized {
            Err(invalid(format!("Unable to remove historical block: {to}, it is not finalized")))
        } else {
            Ok(())
        }
    }

    /// Makes a call at one of the node's blocks, and repeats it while it fails in a way that may
    /// pass. The cluster may have dropped the block and committed it again, unseen by the node, and
    /// then keeps the newer copy for longer. An archive may have the older, and be down.
    pub async fn at_copy_of<T, F: Future<Output = Result<T>>>(
        &self,
        block: &Synced,
        call: impl Fn(BlockNumber) -> F,
    ) -> Result<T> {
        retrying(|| async {
            let copy = self.copies.lock().get(&block.number).copied().unwrap_or(block.number);
            match call(copy).await {
                Err(error @ Error { code: Code::BlockPruned | Code::Unavailable, .. }) => {
                    let twin = self.shared_twin_of(block).await?;
                    let twin = twin.filter(|twin| *twin != copy).ok_or(error)?;
                    self.copies.lock().insert(block.number, twin);
                    call(twin).await
                }
                result => result,
            }
        })
        .await
    }

    /// The height of the last block up to the node's `top` that is of the cluster's chain, and its
    /// number there.
    async fn last_shared(&self, top: &Synced) -> Result<(u64, BlockNumber)> {
        let mut block = *top;
        loop {
            if let Some(twin) = self.shared_twin_of(&block).await? {
                return Ok((block.height, twin));
            }
            // No chain lacks the genesis, so this block has a parent.
            block = self.own.read().blocks[block.height as usize - 1];
        }
    }

    /// The cluster's canonical block with the same content. The archive's root covers all
    /// ancestors.
    async fn shared_twin_of(&self, block: &Synced) -> Result<Option<BlockNumber>> {
        let shared = self.backend.canonical_at(block.height).await?;
        Ok(shared.filter(|it| self.backend.states(&it.trees) == block.trees).map(|it| it.number))
    }
}
