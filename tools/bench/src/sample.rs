//! An answer that is kept for the audit.

use crate::{Execution, recipe::Recipe};
use forkwood_trees::{Answer, Read};
use serde::{Deserialize, Serialize};

/// An answer of the view that has the first `txs` transactions of the recipe on its base.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sample {
    pub execution: Execution,
    pub recipe: Recipe,
    pub txs: u64,
    pub read: Read,
    pub answer: Answer,
}
