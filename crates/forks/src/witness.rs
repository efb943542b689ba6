//! Making a block's witness: a multiproof of its parent, for the keys that it read and wrote.
//!
//! Nothing is hashed to the root here, since whoever gets a witness does that.

use crate::block::Block;
use crate::view::{View, encode_steps};
use bytes::Bytes;
use forkwood_sched::{self as sched, Background, Share, unless_reads_hang};
use forkwood_state::record::{NodeAt, top_level};
use forkwood_trees::{Code, Field, Genesis, KeysDigest, Leaf, Result, TreeId, TreeState};
use forkwood_witness::steps::{Step, StepReader};
use forkwood_witness::{MAX_WITNESS_BYTES, TreeProof};
use futures::future::try_join_all;
use std::sync::Arc;

/// About a millisecond of reading, or one round of a spread base.
const KEYS_PER_JOB: usize = 256;
const SIBLINGS_PER_JOB: usize = 2048;
/// The memory for a key and its leaf: in their lists, and encoded.
const KEY_BYTES: u64 = 448;
/// The same for each of a leaf's siblings.
const SIBLING_BYTES: u64 = 112;

/// A block with its parent and its writes, of which a witness can be made. It pins the parent.
pub struct Transition {
    #[doc(hidden)]
    pub parent: View,
    #[doc(hidden)]
    pub after: Vec<TreeState>,
    #[doc(hidden)]
    pub writes: Writes,
    #[doc(hidden)]
    pub is_public: bool,
}

pub enum Writes {
    Encoded(Bytes),
    /// A view of the parent, at the end of the writes.
    Trails(View),
}

/// A witness that is being made, or is made. The work stops when the last clone is dropped.
#[derive(Clone)]
pub struct Making(Background<Result<Bytes>>);

impl Making {
    /// The witness. Each caller that waits lends the work its priority.
    pub async fn wait(&self) -> Result<Bytes> {
        self.0.wait().await
    }

    /// What [`Making::wait`] would give at once, if the work has ended.
    pub fn finished(&self) -> Option<Result<Bytes>> {
        self.0.finished()
    }
}

impl Transition {
    /// Whether every client may know of the block. If not, share nothing that is made of it.
    pub fn is_public(&self) -> bool {
        self.is_public
    }

    /// The public list of keys with this digest, if it has been sent here for the block's parent.
    pub async fn known_keys(&self, tree: TreeId, digest: KeysDigest) -> Option<Arc<[Field]>> {
        if self.is_public { self.parent.shared_keys(tree, digest).await } else { None }
    }

    /// Makes a list known to [`Transition::known_keys`], unless the block is a secret.
    pub fn note_keys(&self, tree: TreeId, digest: KeysDigest, keys: &Arc<[Field]>) {
        if self.is_public {
            self.parent.share_keys(tree, digest, keys);
        }
    }

    /// About the most memory that making a witness takes, with so many keys among its reads.
    pub fn work_bytes(&self, reads: usize) -> u64 {
        let (block, mut keys) = (&self.parent.block, reads as u64);
        let steps_bytes = match &self.writes {
            Writes::Encoded(steps) => {
                let _the_work_meets_any_error = visit_keys(&block.forest.genesis, steps, |_, _| {
                    keys += 1;
                });
                steps.len() as u64
            }
            Writes::Trails(view) => {
                let counts = view.change_counts();
                keys += counts.changes - counts.new_leaves;
                // The changes are copied out of their trails first.
                counts.changes * 200
            }
        };
        let size = block.header.trees.iter().map(|tree| tree.size).max().unwrap_or(0);
        let unshared = (u32::from(top_level(size)) + 2).saturating_sub(keys.max(1).ilog2());
        steps_bytes + keys * (KEY_BYTES + u64::from(unshared) * SIBLING_BYTES) + (64 << 10)
    }

    /// Starts to make the witness, as bulk work on `share`. `keep` is given the finished bytes, and
    /// is dropped if there are none, so it can hold the memory for the work.
    pub fn start(
        self,
        share: &Share,
        reads: Vec<(TreeId, Arc<[Field]>)>,
        with_writes: bool,
        keep: impl FnOnce(Vec<u8>) -> Result<Bytes> + Send + 'static,
    ) -> Making {
        let work = async move { keep(unless_reads_hang(self.make(reads, with_writes)).await??) };
        Making(Background::start(Some(share.clone()), Box::pin(work)))
    }

    async fn make(self, reads: Vec<(TreeId, Arc<[Field]>)>, with_writes: bool) -> Result<Vec<u8>> {
        let block = self.parent.block.bare.clone();
        let steps = match self.writes {
            Writes::Encoded(steps) => steps,
            Writes::Trails(view) => encode_steps(&view.block, &view.cursors, Vec::new()).await,
        };
        let items = steps.len() / 32 + reads.iter().map(|(_, keys)| keys.len()).sum::<usize>();
        let keys = sched::run_by_cost(items, {
            let (forest, steps) = (block.forest.clone(), steps.clone());
            move || keys_by_tree(&forest.genesis, &steps, &reads)
        });
        let trees = block.forest.trees().zip(keys.await?);
        let proofs = try_join_all(trees.map(|(tree, keys)| prove(&block, tree, keys))).await;
        let proofs = block.if_still_valid(proofs)?;
        let encode = move || {
            let states = [&block.header.trees[..], &self.after];
            let steps = with_writes.then_some(&steps[..]);
            forkwood_witness::encode(&block.forest.genesis, states, &proofs, steps)
        };
        let witness = sched::run_by_cost(4 * items, encode).await;
        if witness.len() > MAX_WITNESS_BYTES {
            let why = format!("the witness would be longer than {MAX_WITNESS_BYTES} bytes");
            return Err(Code::InvalidArgument.because(why));
        }
        Ok(witness)
    }
}

/// Visits the keys that `steps` write to indexed trees.
fn visit_keys(
    genesis: &Genesis,
    mut steps: &[u8],
    mut visit: impl FnMut(TreeId, Field),
) -> Result<()> {
    for (tree, spec) in genesis.iter() {
        let mut reader = StepReader::start(spec, &mut steps)?;
        while let Some(step) = reader.next(&mut steps)? {
            if let (Step::Item(item), true) = (step, spec.kind.is_indexed()) {
                visit(tree, item.key);
            }
        }
    }
    Ok(())
}

/// Each tree's keys, ascending and once each.
fn keys_by_tree(
    genesis: &Genesis,
    steps: &[u8],
    reads: &[(TreeId, Arc<[Field]>)],
) -> Result<Vec<Vec<Field>>> {
    let mut trees = vec![Vec::new(); genesis.trees.len()];
    for (tree, keys) in reads {
        genesis.tree(*tree)?.check_indexed()?;
        genesis.hash().check(keys.iter())?;
        trees[tree.at()].extend_from_slice(keys);
    }
    visit_keys(genesis, steps, |tree, key| trees[tree.at()].push(key))?;
    for keys in &mut trees {
        keys.sort_unstable();
        keys.dedup();
    }
    Ok(trees)
}

/// The low leaves of `keys`, and their siblings.
async fn prove(block: &Arc<Block>, tree: TreeId, keys: Vec<Field>) -> Result<TreeProof> {
    let look_up = |keys: &[Field]| {
        let (block, keys) = (block.clone(), keys.to_vec());
        async move { block.low_leaves(tree, &keys).await }
    };
    let lows = sched::in_parallel(keys.chunks(KEYS_PER_JOB).map(look_up).collect()).await?;
    let (height, size) = (block.hasher(tree).height(), block.size(tree));
    let (mut proof, wants) = sched::run_by_cost(4 * keys.len(), move || {
        let mut leaves: Vec<(u64, Leaf)> = lows.concat();
        leaves.sort_unstable_by_key(|(index, _)| *index);
        leaves.dedup_by_key(|(index, _)| *index);
        let (proof, mut wants) = (TreeProof { leaves, siblings: Vec::new() }, Vec::new());
        proof.wanted_siblings(height, size, |level, position| {
            wants.push(NodeAt { level, position })
        });
        (proof, Arc::new(wants))
    })
    .await;
    let read = |start: usize| {
        let (block, wants) = (block.clone(), wants.clone());
        async move {
            let wants = &wants[start..wants.len().min(start + SIBLINGS_PER_JOB)];
            block.nodes(tree, wants).await
        }
    };
    let jobs = (0..wants.len()).step_by(SIBLINGS_PER_JOB).map(read).collect();
    let siblings = sched::in_parallel(jobs).await?;
    proof.siblings = sched::run_by_cost(wants.len() / 16, move || siblings.concat()).await;
    Ok(proof)
}
