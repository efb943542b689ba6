//! Charging publications and left-over layers to the committers that they are kept for.
//!
//! They only save time. So they are the first that an identity loses, and never the reason that it
//! is refused or loses a fork.

use super::{Admission, Level};
use forkwood_store::Store;
use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

/// Drops what the identities have no room for. `seen` has the holdings that each level is charged
/// for already. Tells whether the whole account was full, whose count is then too high to judge any
/// claim by.
pub(super) fn trim(
    admission: &Arc<Admission>,
    store: &Store,
    mut seen: HashSet<(Level, usize)>,
) -> bool {
    let (mut kept, mut kept_bytes) = (Vec::new(), HashMap::new());
    for work in store.kept_work() {
        let account = admission.account_named(&work.committer, false);
        let level = Level::Client(account.id);
        let new = work.holdings.iter().filter(|holding| seen.insert((level, holding.id)));
        let bytes: u64 = new.map(|holding| holding.bytes).sum();
        *kept_bytes.entry(account.id).or_default() += bytes;
        kept.push((account, work, bytes));
    }
    let mut was_full = false;
    for &client in kept_bytes.keys() {
        let (past_share, past_all) = admission.ledger.lock().excess_with(client, &kept_bytes);
        let mut left_bytes = past_share.max(past_all);
        for (_, work, bytes) in kept.iter().filter(|(account, ..)| account.id == client) {
            if left_bytes > 0 && *bytes > 0 {
                store.drop_kept(work);
                left_bytes = left_bytes.saturating_sub(*bytes);
                was_full |= past_all > 0;
            }
        }
    }
    was_full
}
