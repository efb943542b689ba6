//! A block of the peak load, for the examples that measure.

use forkwood_store::Store;
use forkwood_trees::seed::SeededTree;
use forkwood_trees::{Field, Item, LeafIndex, Op, Result, TreeId, Write};

const TXS: u64 = 8000;

/// Half of its public writes are to the seeded `slots`.
pub async fn commit_block(store: &Store, slots: &SeededTree) -> Result<()> {
    let new = |count| (0..count).map(|_| Item::from(Field::from_noise(rand::random())));
    let old = (0..TXS / 2).map(|_| slots.key(LeafIndex(rand::random_range(0..slots.size()))));
    let public = new(TXS / 2).map(|item| item.key).chain(old);
    let public = public.map(|key| Item { key, value: Field::from_noise(rand::random()) });
    let trees = vec![
        (TreeId::NOTES, new(2 * TXS).collect()),
        (TreeId::NULLIFIERS, new(2 * TXS).collect()),
        (TreeId::PUBLIC_DATA, public.collect()),
    ];
    let mut fork = store.fork(None)?;
    fork.run_one(Op::Write(Write { trees }.into())).await?;
    store.commit(&mut fork, Vec::new()).await?;
    Ok(())
}
