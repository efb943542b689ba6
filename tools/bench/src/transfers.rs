//! Transactions whose writes depend on what they read, and the plain code that executes them.

use crate::recipe::{Origin, Recipe};
use crate::rng::SeededRng;
use forkwood_trees::seed::mix;
use forkwood_trees::{Field, LeafIndex, Result, TreeId};
use std::sync::Arc;

const DOUBLE_SPEND_SHARE: f64 = 0.02;
const NEW_RECIPIENT_SHARE: f64 = 0.2;

/// What an executor needs of its state: a client's view, or the audit's plain maps.
pub trait State {
    fn get(
        &mut self,
        tree: TreeId,
        key: Field,
    ) -> impl Future<Output = Result<Option<Field>>> + Send;
    fn put(&mut self, tree: TreeId, key: Field, value: Field) -> Result<()>;
    fn insert(&mut self, tree: TreeId, key: Field) -> Result<()>;
    fn append(&mut self, tree: TreeId, leaf: Field) -> Result<()>;
    fn checkpoint(&mut self) -> Result<()>;
    fn revert(&mut self) -> Result<()>;
    fn keep(&mut self) -> Result<()>;
}

/// All that a builder knows of a transaction before it reads the state.
pub struct Transfer {
    nullifiers: [Field; 2],
    sender: Field,
    /// Stands for the amount and the rest of the call.
    input: u64,
}

/// One block's transactions, and the rules by which they run.
pub struct Block {
    pub transfers: Vec<Transfer>,
    origin: Arc<Origin>,
    recipe: Recipe,
    revert_share: f64,
}

impl Block {
    pub fn new(origin: Arc<Origin>, recipe: Recipe, revert_share: f64) -> Self {
        let recipe = Recipe { per_tx: [2.0, 2.0, 1.0], ..recipe };
        let mut block = Self { transfers: Vec::new(), origin, recipe, revert_share };
        block.transfers = (0..recipe.txs).map(|tx| block.transfer(tx)).collect();
        block
    }

    /// Executes every transaction in order, and then adds the messages and the archive's leaf.
    pub async fn execute(&self, state: &mut impl State) -> Result<()> {
        for transfer in &self.transfers {
            self.execute_one(state, transfer).await?;
        }
        self.close(state)
    }

    /// What follows the last transaction.
    pub fn close(&self, state: &mut impl State) -> Result<()> {
        let closing = Recipe { txs: 0, ..self.recipe }.write(&self.origin, 0..1);
        for (tree, items) in closing.trees {
            items.into_iter().try_for_each(|item| state.append(tree, item.key))?;
        }
        Ok(())
    }

    pub async fn execute_one(&self, state: &mut impl State, transfer: &Transfer) -> Result<()> {
        let [first, second] = transfer.nullifiers;
        let first_is_spent = state.get(TreeId::NULLIFIERS, first).await?.is_some();
        let second_is_spent = state.get(TreeId::NULLIFIERS, second).await?.is_some();
        if first_is_spent || second_is_spent {
            return Ok(());
        }
        let Some(sent) = state.get(TreeId::PUBLIC_DATA, transfer.sender).await? else {
            return Ok(());
        };
        let mut from_sender = SeededRng::new(mix(digest(sent), transfer.input));
        let recipient = match from_sender.chance(NEW_RECIPIENT_SHARE) {
            true => Field::from_noise(from_sender.word()),
            false => self.existing_slot(&mut from_sender),
        };
        let received = state.get(TreeId::PUBLIC_DATA, recipient).await?.unwrap_or_default();
        let mut from_both = SeededRng::new(mix(digest(received), from_sender.word()));

        state.insert(TreeId::NULLIFIERS, first)?;
        state.insert(TreeId::NULLIFIERS, second)?;
        state.checkpoint()?;
        state.append(TreeId::NOTES, Field::from_noise(from_both.word()))?;
        state.append(TreeId::NOTES, Field::from_noise(from_both.word()))?;
        state.put(TreeId::PUBLIC_DATA, transfer.sender, Field::from_noise(from_sender.word()))?;
        state.put(TreeId::PUBLIC_DATA, recipient, Field::from_noise(from_both.word()))?;
        // As when a balance is too low, the sender's value decides.
        if from_sender.chance(self.revert_share) { state.revert() } else { state.keep() }
    }

    fn transfer(&self, tx: u64) -> Transfer {
        let mut rng = SeededRng::new(self.recipe.id_of(|from| tx >= from)).numbered(tx);
        let nullifier = |nth| self.recipe.new_key(TreeId::NULLIFIERS, nth);
        let second = if !rng.chance(DOUBLE_SPEND_SHARE) {
            nullifier(2 * tx + 1)
        } else if tx > 0 && rng.chance(0.5) {
            nullifier(2 * rng.below(tx))
        } else {
            let spent = self.origin.seeded(TreeId::NULLIFIERS);
            spent.key(LeafIndex(rng.below(spent.size())))
        };
        let nullifiers = [nullifier(2 * tx), second];
        let sender = self.existing_slot(&mut rng);
        Transfer { nullifiers, sender, input: rng.word() }
    }

    fn existing_slot(&self, rng: &mut SeededRng) -> Field {
        let slots = self.origin.seeded(TreeId::PUBLIC_DATA);
        slots.key(LeafIndex(rng.skewed(slots.size(), self.recipe.key_skew)))
    }
}

/// Depends on every bit of the value, so that any wrong answer changes the block's roots.
fn digest(value: Field) -> u64 {
    (0..4).fold(0, |digest, word| mix(digest, value.word(word)))
}
