//! Charging proposals to the clients whose leases keep them alive.

use super::{Account, Admission, FORK_BYTES, ledger::ClientId};
use forkwood_store::{AdmitCopy, CopyClaim, CopyRoom, Owner, ProposalLease, Store};
use forkwood_trees::Code;
use futures::FutureExt;
use std::{
    cmp::Reverse,
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Duration,
};
use tokio::time::timeout;

const COPY_MEMORY_TIMEOUT: Duration = Duration::from_secs(10);

impl Admission {
    /// Charges the copy of a peer's proposal as a write of the identity that it is made for.
    pub fn admit_copy(self: Arc<Self>) -> AdmitCopy {
        Arc::new(move |CopyClaim { identity, builds, growth_bytes, scratch_bytes }| {
            let holder = self.account_named(&identity, !builds).trusted_holder();
            let admit = async move {
                let work = holder.reserve_work(growth_bytes + scratch_bytes, growth_bytes);
                let full = |_| Code::Overloaded.because("other work fills the server's memory");
                let work = timeout(COPY_MEMORY_TIMEOUT, work).await.map_err(full)??;
                Ok(Box::new(move |all_bytes| {
                    holder.ledger().lock().note_growth(holder.account.id, growth_bytes, all_bytes);
                    drop(work);
                }) as CopyRoom)
            };
            admit.boxed()
        })
    }
}

/// A lease with its client's account, which stays open for as long as this is held. The client
/// need not be connected: a publisher has leases on servers that it has never called.
pub(crate) struct Charged {
    pub account: Arc<Account>,
    pub lease: ProposalLease,
}

/// The longest unused first.
pub(super) fn charged(admission: &Arc<Admission>, store: &Store) -> Vec<Charged> {
    let mut leases = store.proposal_leases();
    leases.sort_unstable_by_key(|lease| Reverse(lease.idle));
    let charge = |lease: ProposalLease| {
        let account = match &lease.owner {
            Owner::Reader(name) => admission.account_named(name, true),
            Owner::Builder(name) => admission.account_named(name, false),
            Owner::Local => return None,
        };
        Some(Charged { account, lease })
    };
    leases.into_iter().filter_map(charge).collect()
}

/// Ends leases on proposals that have lost, of each client that would otherwise be refused more
/// memory. `kept_by_forks` gives the holdings of a client's forks.
pub(super) fn release_outrun(
    store: &Store,
    leases: &[Charged],
    kept_by_forks: impl Fn(ClientId) -> HashSet<usize>,
) {
    let (outrun, live): (Vec<_>, Vec<_>) = leases.iter().partition(|it| it.lease.is_outrun);
    let accounts = HashMap::<_, _>::from_iter(outrun.iter().map(|it| (it.account.id, &it.account)));
    for (client, account) in accounts {
        let ledger = &account.admission.ledger;
        let bytes = ledger.lock().lacking_bytes(client, FORK_BYTES);
        if bytes > 0 {
            let own = live.iter().filter(|it| it.account.id == client);
            let mut kept = kept_by_forks(client);
            kept.extend(own.flat_map(|it| &it.lease.holdings).map(|holding| holding.id));
            let covered_bytes = release(store, outrun.iter().copied(), account, bytes, kept);
            ledger.lock().note_release(client, covered_bytes);
        }
    }
}

/// Ends leases of `account` until they cover `bytes`, and gives what they cover. `seen` has the
/// holdings that it keeps alive all the same.
pub(super) fn release<'a>(
    store: &Store,
    leases: impl IntoIterator<Item = &'a Charged>,
    account: &Account,
    bytes: u64,
    mut seen: HashSet<usize>,
) -> u64 {
    let mut covered_bytes = 0;
    for Charged { lease, .. } in leases.into_iter().filter(|it| it.account.id == account.id) {
        let new = lease.holdings.iter().filter(|holding| seen.insert(holding.id));
        let freed_bytes: u64 = new.map(|holding| holding.bytes).sum();
        if covered_bytes < bytes && freed_bytes > 0 {
            store.release_proposal(lease.id, &lease.owner);
            covered_bytes += freed_bytes;
        }
    }
    covered_bytes
}
