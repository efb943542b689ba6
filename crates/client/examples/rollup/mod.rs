//! The rules of a tiny rollup, which its builder and its validators share.

#![allow(dead_code, reason = "each example uses a part of it")]

use forkwood_client::{ExecutorView, KeyList};
use forkwood_trees::{BlockNumber, Field, ProposalId, Result, TreeId, TreeState};
use serde::{Deserialize, Serialize};

const BALANCES: TreeId = TreeId::PUBLIC_DATA;
const OPENING_BALANCE: u64 = 100;

#[derive(Serialize, Deserialize)]
pub struct Transfer {
    pub nullifier: Field,
    pub from: Field,
    pub to: Field,
    pub amount: u64,
}

impl Transfer {
    pub fn new(nullifier: u64, from: u64, to: u64, amount: u64) -> Self {
        Self { nullifier: nullifier.into(), from: from.into(), to: to.into(), amount }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Proposal {
    pub id: ProposalId,
    pub base: BlockNumber,
    pub transfers: Vec<Transfer>,
    pub roots: Vec<TreeState>,
    /// Only a hint: no answer depends on it.
    pub keys: KeyList,
}

/// Plain sequential code. Gives whether the transfer took place.
pub async fn execute(view: ExecutorView, transfer: &Transfer) -> Result<bool> {
    let &Transfer { nullifier, from, to, amount } = transfer;
    if view.get(TreeId::NULLIFIERS, nullifier).await?.is_some() {
        return Ok(false);
    }
    view.insert(TreeId::NULLIFIERS, nullifier)?;
    let Some(left) = balance(&view, from).await?.checked_sub(amount) else { return Ok(false) };
    view.put(BALANCES, from, left.into())?;
    view.put(BALANCES, to, balance(&view, to).await?.saturating_add(amount).into())?;
    Ok(true)
}

async fn balance(view: &ExecutorView, account: Field) -> Result<u64> {
    Ok(view.get(BALANCES, account).await?.map_or(OPENING_BALANCE, |value| value.word(3)))
}
