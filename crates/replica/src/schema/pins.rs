//! The members whose certificates may name no cluster, because they had them before release 0.6.0.
//!
//! The first leader after the upgrade lists the members, and each is pinned to the key that its
//! address shows. No server is ever added to that list, and a new cluster's is empty.

use crate::schema::credential::Credential;
use forkwood_trees::ServerId;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// A member's pin only ever moves down this list.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Pin {
    /// No leader has reached it since the upgrade. This is the name that it had.
    Awaited(String),
    /// As [`Credential::key`].
    Key(String),
    /// Its certificate named the cluster, or it has been removed.
    Closed,
}

impl Pin {
    pub fn of(shown: Credential) -> Self {
        if shown.is_nameless() { Self::Key(shown.key) } else { Self::Closed }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pins(pub BTreeMap<ServerId, Pin>);

impl Pins {
    pub fn has_key(&self, key: &str) -> bool {
        self.0.values().any(|pin| matches!(pin, Pin::Key(pinned) if pinned == key))
    }

    pub fn awaited(&self) -> impl Iterator<Item = (ServerId, &str)> {
        self.0.iter().filter_map(|(id, pin)| match pin {
            Pin::Awaited(name) => Some((*id, name.as_str())),
            _ => None,
        })
    }

    /// Takes what a leader has seen. Two may each have logged a list, and the first one counts.
    pub fn settle(&mut self, seen: &Self) {
        for (id, pin) in &mut self.0 {
            if let (Pin::Awaited(_), Some(seen)) = (&*pin, seen.0.get(id)) {
                *pin = seen.clone();
            }
        }
    }

    pub fn close(&mut self, id: ServerId) {
        self.0.entry(id).and_modify(|pin| *pin = Pin::Closed);
    }

    /// Takes in the list as of another point in the log, and says whether it was a later one.
    pub fn merge(&mut self, other: &Self) -> bool {
        let is_later = |(id, pin): &(&ServerId, &Pin)| self.0.get(id) < Some(pin);
        let later = other.0.iter().filter(is_later).map(|(id, pin)| (*id, pin.clone()));
        let later = Vec::from_iter(later);
        let is_news = !later.is_empty();
        self.0.extend(later);
        is_news
    }
}

/// The names of authorities, which only release 0.5.0 logged. They keep a certificate that it
/// refused from being pinned.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OldAuthorities {
    pub trusted: BTreeSet<String>,
    /// Those above the nameless certificates of its fork servers.
    pub of_servers: BTreeSet<String>,
}

impl OldAuthorities {
    /// Says whether any of `more` was new.
    pub fn add(&mut self, more: &Self) -> bool {
        let is_news =
            !more.trusted.is_subset(&self.trusted) || !more.of_servers.is_subset(&self.of_servers);
        if is_news {
            self.trusted.extend(more.trusted.clone());
            self.of_servers.extend(more.of_servers.clone());
        }
        is_news
    }
}

#[test]
fn neither_a_second_list_nor_an_older_one_reopens_a_pin() {
    let list = |pins: &[Pin]| Pins((1..).map(ServerId).zip(pins.iter().cloned()).collect());
    let key = |it: &str| Pin::Key(it.into());
    let first = list(&[key("a"), Pin::Awaited("node-2".into())]);
    let mut pins = first.clone();
    pins.settle(&list(&[key("x"), key("b"), key("c")]));
    assert_eq!(pins, list(&[key("a"), key("b")]));
    pins.close(ServerId(1));
    assert!(!pins.merge(&first) && !pins.has_key("a"));
    let mut behind = first;
    assert!(behind.merge(&pins) && behind == pins);
}
