//! The heads that clients hold, so that no guarded rewind drops them.
//!
//! A hold lasts until its client moves or releases it, or its height is final. No timer ends one,
//! since a client that is cut off looks like one that is dead.

use forkwood_trees::{BlockNumber, Code, HeadHold, Height, Result};
use serde::{Deserialize, Serialize};

/// Every entry of the log saves all holds with its stamp, so they must stay few.
const MOST_HOLDS_OF_AN_IDENTITY: usize = 256;
/// This many of an identity's holds are remembered after their end, so that a late request does not
/// revive them.
const MOST_ENDED: usize = 32;

/// A request about a hold, as the log has it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HeldHead {
    /// No other identity can move the hold.
    pub identity: String,
    /// What the client calls itself, for operators.
    pub name: String,
    pub hold: HeadHold,
    /// Of the head, or 0 without one.
    pub height: Height,
}

impl HeldHead {
    /// `None` once the hold has ended.
    pub fn head(&self, finalized: Height) -> Option<BlockNumber> {
        self.hold.head.filter(|_| self.height > finalized)
    }

    /// It keeps its `seq`, so a client that lives has its hold back at its next repeat.
    pub fn lowered_to(self, head: BlockNumber, height: Height) -> Self {
        Self { hold: HeadHold { head: Some(head), ..self.hold }, height, ..self }
    }

    fn is_same_hold(&self, other: &Self) -> bool {
        (&self.identity, self.hold.id) == (&other.identity, other.hold.id)
    }
}

/// The latest request about each hold, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HeldHeads(Vec<HeldHead>);

impl HeldHeads {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The holds that have not ended, each with its head.
    pub fn live(&self, finalized: Height) -> impl Iterator<Item = (&HeldHead, BlockNumber)> {
        self.0.iter().filter_map(move |held| Some((held, held.head(finalized)?)))
    }

    /// What the log has for the hold that `asked` is about.
    pub fn logged(&self, asked: &HeldHead) -> Option<HeadHold> {
        self.0.iter().find(|held| held.is_same_hold(asked)).map(|held| held.hold)
    }

    /// Whether `asked` would change anything. Fails if its identity has no room for it.
    pub fn is_news(&self, asked: &HeldHead, finalized: Height) -> Result<bool> {
        let is_live = asked.head(finalized).is_some();
        let is_news = match self.logged(asked) {
            Some(logged) => logged.seq <= asked.hold.seq && logged != asked.hold,
            // A release may have overtaken the request that it ends.
            None => is_live || (asked.hold.head.is_none() && asked.hold.seq > 0),
        };
        let is_sibling =
            |held: &HeldHead| held.identity == asked.identity && !held.is_same_hold(asked);
        let siblings = self.live(finalized).filter(|(held, _)| is_sibling(held));
        if is_news && is_live && siblings.count() >= MOST_HOLDS_OF_AN_IDENTITY {
            let why = format!("this identity holds {MOST_HOLDS_OF_AN_IDENTITY} heads already");
            return Err(Code::Overloaded.because(why));
        }
        Ok(is_news)
    }

    pub fn apply(&mut self, asked: &HeldHead, finalized: Height) {
        if self.is_news(asked, finalized) != Ok(true) {
            return;
        }
        self.0.retain(|held| !held.is_same_hold(asked));
        self.0.push(asked.clone());
        let has_ended =
            |held: &HeldHead| held.identity == asked.identity && held.head(finalized).is_none();
        let ended = self.0.iter().filter(|held| has_ended(held)).count();
        let oldest_first = self.0.extract_if(.., |held| has_ended(held));
        oldest_first.take(ended.saturating_sub(MOST_ENDED)).for_each(drop);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FINAL: Height = Height(2);

    fn hold(identity: &str, id: usize, seq: u64, head: Option<u64>) -> HeldHead {
        let hold = HeadHold { id: id as u128, seq, head: head.map(BlockNumber) };
        let height = Height(head.unwrap_or(0));
        HeldHead { identity: identity.into(), name: String::new(), hold, height }
    }

    fn after(requests: impl IntoIterator<Item = HeldHead>) -> HeldHeads {
        let mut heads = HeldHeads::default();
        requests.into_iter().for_each(|asked| heads.apply(&asked, FINAL));
        heads
    }

    fn live(heads: &HeldHeads) -> Vec<u64> {
        heads.live(FINAL).map(|(_, head)| head.0).collect()
    }

    #[test]
    fn neither_a_late_request_nor_another_identity_moves_a_hold() {
        let requests = [hold("a", 1, 2, Some(5)), hold("a", 1, 1, Some(4)), hold("b", 1, 3, None)];
        assert_eq!(live(&after(requests.clone())), [5]);
        let overtaken = [hold("a", 1, 4, None), hold("a", 1, 3, Some(5))];
        assert!(live(&after(overtaken.clone())).is_empty());
        assert!(live(&after(requests.into_iter().chain(overtaken))).is_empty());
    }

    #[test]
    fn an_identity_with_too_many_holds_keeps_them_and_crowds_out_no_other() {
        let most = MOST_HOLDS_OF_AN_IDENTITY;
        let heads = after((0..=most).map(|id| hold("a", id, 1, Some(5))));
        assert_eq!(live(&heads).len(), most);
        let further = hold("a", most, 1, Some(6));
        assert_eq!(heads.is_news(&further, FINAL).unwrap_err().code, Code::Overloaded);
        assert_eq!(heads.is_news(&further, Height(5)), Ok(true));
        for asked in [hold("a", 0, 2, Some(6)), hold("b", most, 1, Some(6))] {
            assert_eq!(heads.is_news(&asked, FINAL), Ok(true));
        }
    }

    #[test]
    fn ended_holds_do_not_pile_up_or_push_out_a_live_one() {
        let heads = after((0..1000).map(|id| hold("a", id, 1, (id == 0).then_some(5))));
        assert_eq!((live(&heads), heads.0.len()), (vec![5], 1 + MOST_ENDED));
    }
}
