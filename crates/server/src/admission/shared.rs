//! Memory that several clients keep alive. Each answers for all of it, and a level counts it once.

use super::{Class, Holder, Level, Permit, Use, out_of_memory};
use forkwood_trees::Result;
use parking_lot::Mutex;
use std::{
    collections::HashMap,
    sync::{Arc, atomic::Ordering::Relaxed},
};

/// One holder's part in a message that is sent to many.
pub(crate) struct SharedPermit {
    holder: Arc<Holder>,
    bytes: u64,
    /// How many parts each level has. It is locked only under the ledger's lock.
    parts: Arc<Mutex<HashMap<Level, usize>>>,
}

impl Permit {
    /// Keeps or finds `bytes` at once, for a message that others may [join](SharedPermit::join).
    pub fn into_shared(mut self, bytes: u64) -> Result<SharedPermit> {
        self.keep_message(bytes)?;
        let parts = Mutex::new(self.holder.account.id.levels().map(|level| (level, 1)).collect());
        let bytes = std::mem::take(&mut self.bytes);
        Ok(SharedPermit { holder: self.holder.clone(), bytes, parts: parts.into() })
    }
}

impl SharedPermit {
    /// Charges `holder` too. It would keep the message alive while it waited, so without room it is
    /// `overloaded` at once.
    pub fn join(&self, holder: &Arc<Holder>) -> Result<Self> {
        let (mut ledger, mut parts) = (holder.ledger().lock(), self.parts.lock());
        let is_small = self.bytes <= ledger.sizes.small_claim_bytes();
        let class = if is_small { Class::Small } else { Class::Large };
        let new = || holder.account.id.levels().filter(|level| !parts.contains_key(level));
        if let Some(full) = new().find(|&level| !ledger.has_room(level, class, self.bytes)) {
            return Err(out_of_memory(full));
        }
        new().for_each(|level| *ledger.bytes_at(level, Use::Message) += self.bytes);
        holder.account.id.levels().for_each(|level| *parts.entry(level).or_default() += 1);
        holder.message_bytes.fetch_add(self.bytes, Relaxed);
        Ok(Self { holder: holder.clone(), bytes: self.bytes, parts: self.parts.clone() })
    }
}

impl Drop for SharedPermit {
    fn drop(&mut self) {
        let (mut ledger, mut parts) = (self.holder.ledger().lock(), self.parts.lock());
        for level in self.holder.account.id.levels() {
            match parts.remove(&level).expect("it has joined its levels") {
                1 => *ledger.bytes_at(level, Use::Message) -= self.bytes,
                count => drop(parts.insert(level, count - 1)),
            }
        }
        self.holder.message_bytes.fetch_sub(self.bytes, Relaxed);
        ledger.grant();
    }
}

#[test]
fn a_message_counts_for_those_who_keep_it_and_once_for_all() {
    use crate::{Limits, settings::config::Sizes};
    const BYTES: u64 = 100 << 20;
    let admission = super::Admission::new(Sizes::new(&Limits::default(), 8 << 30, u64::MAX));
    let [maker, reader] = [false, true].map(|it| admission.account_named("", it).trusted_holder());
    let [of_maker, of_reader] = [&maker, &reader].map(|it| Level::Client(it.account.id));
    let levels = [of_maker, of_reader, Level::Readers, Level::Everyone];
    let messages = || levels.map(|level| admission.usage(level).0.total_bytes() / BYTES);
    let make = || maker.for_messages().into_shared(BYTES).unwrap();

    let made = make();
    let parts = [(); 2].map(|()| made.join(&reader).unwrap());
    assert_eq!(messages(), [1; 4]);
    drop(made);
    assert_eq!(messages(), [0, 1, 1, 1]);
    let all_that_fit = Vec::from_iter((0..100).map_while(|_| make().join(&reader).ok()));
    assert_eq!(messages(), [0, 27, 27, 27]);
    drop((parts, all_that_fit));
    assert_eq!(messages(), [0; 4]);
}
