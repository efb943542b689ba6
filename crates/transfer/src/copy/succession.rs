//! Showing that a copy's chain goes on from the old store's, for a server that trusts no donor.

use forkwood_state::chain::Chain;
use forkwood_trees::{BlockNumber, Code, Genesis, Header, Result};
use std::iter::successors;
use std::sync::Arc;

/// So many are proved at once, since the prover may be far away.
const BLOCKS_AT_ONCE: usize = 8;

/// Fails unless each pair's second block has writes that lead to it from the first.
pub(super) type Prove<'a> = &'a dyn Fn(&Genesis, Vec<[Arc<Header>; 2]>) -> Result<()>;

/// `stale_base` unless `new` has all of `old`'s blocks, and its finalized ones are canonical there.
pub(super) fn check(old: &Chain, new: &Chain, prove: Prove) -> Result<()> {
    let differs = |block| Code::StaleBase.because(format!("the copy contradicts block {block}"));
    let (genesis, known) = (old.genesis()?, old.summary());
    for number in numbers_of(old) {
        new.check_exists(number).map_err(|_| differs(number))?;
        if new.header(number).read()? != old.header(number).read()? {
            return Err(differs(number));
        }
    }
    let in_its_place = new.canonical_at(known.finalized.height).read()?;
    if new.genesis()? != genesis || in_its_place.as_ref() != Some(&known.finalized) {
        return Err(differs(known.finalized.number));
    }
    let with_parent = |number| {
        let block = new.header(number).read()?;
        let parent = new.header(block.parent).read()?;
        (parent.number < number).then_some([parent, block]).ok_or_else(|| differs(number))
    };
    let mut unproved = numbers_of(new).filter(|it| old.check_exists(*it).is_err());
    loop {
        let blocks = unproved.by_ref().take(BLOCKS_AT_ONCE).map(with_parent);
        match blocks.collect::<Result<Vec<_>>>()? {
            blocks if blocks.is_empty() => return Ok(()),
            blocks => prove(genesis, blocks)?,
        }
    }
}

fn numbers_of(chain: &Chain) -> impl Iterator<Item = BlockNumber> {
    successors(Some(BlockNumber(0)), |last| chain.number_from(BlockNumber(last.0 + 1)))
}
