//! What readers get of earlier blocks: events, changes, witnesses and archives.

use crate::story::Story;
use forkwood_chaos::{check::Promise, history::Call};
use forkwood_trees::{BlockNumber, Code, EventCursor, EventKind, Field, LeafIndex};

#[test]
fn a_stream_of_events_that_skips_a_rewind_is_caught() {
    use EventKind::{Committed, Rewound};
    let broken = |told: &[(EventKind, usize)]| {
        let mut story = Story::new();
        story.commit(0).commit(1).rewind(2, 1).commit(1);
        for (cursor, &(kind, block)) in (0..).map(EventCursor).zip(told) {
            let got = Ok((cursor, kind, story.headers[block].clone()));
            story.then(Call::ChainEvent { after: None, got });
        }
        story.broken()
    };
    assert_eq!(broken(&[(Committed, 2), (Rewound, 1), (Committed, 3)]), []);
    assert_eq!(broken(&[(Committed, 2), (Committed, 3)]), [Promise::Events]);
    assert_eq!(broken(&[(Committed, 2), (Rewound, 0)]), [Promise::Events]);
}

#[test]
fn changes_that_a_block_did_not_make_are_caught() {
    let note = (LeafIndex(0), forkwood_trees::Item::from(Field::from(7)).into());
    for (notes, broken) in [(vec![], vec![]), (vec![note], vec![Promise::Events])] {
        let got = Ok(vec![notes, vec![], vec![], vec![], vec![]]);
        let changes = Call::Changes { block: BlockNumber(1), got };
        assert_eq!(Story::new().commit(0).then(changes).broken(), broken);
    }
}

#[test]
fn a_witness_that_is_unsound_or_has_other_roots_is_found() {
    let trees = Story::new().headers[0].trees.clone();
    let (other, unsound) = (vec![<_>::default(); 5], Code::Corrupt.because("it does not hash"));
    for (shown, broken) in [
        (Ok([trees.clone(), trees.clone()]), vec![]),
        (Ok([trees.clone(), other.clone()]), vec![Promise::Witnesses]),
        (Ok([other, trees]), vec![Promise::Witnesses]),
        (Err(unsound), vec![Promise::Witnesses]),
    ] {
        let witness = Call::Witness { block: BlockNumber(1), got: Ok(shown) };
        assert_eq!(Story::new().commit(0).then(witness).broken(), broken);
    }
}

#[test]
fn an_archive_keeps_its_blocks_unless_it_loses_its_disk() {
    let claim = |ranges: &[[u64; 2]]| {
        let range = |&[first, last]: &[u64; 2]| BlockNumber(first)..=BlockNumber(last);
        Call::Archived { blocks: ranges.iter().map(range).collect() }
    };
    let story = || {
        let mut story = Story::new();
        for base in 0..8 {
            story.commit(base);
        }
        story.calm().then(claim(&[[1, 2]])).on(2);
        story
    };
    let pruned = Code::BlockPruned;
    assert_eq!(story().read_fails(0, pruned).on(2).read_fails(1, pruned).on(1).broken(), []);
    assert_eq!(story().read_fails(1, pruned).on(2).broken(), [Promise::Archive]);
    assert_eq!(story().read_fails(1, pruned).broken(), [Promise::Archive]);
    assert_eq!(story().then(claim(&[[2, 3]])).on(2).broken(), [Promise::Archive]);
    assert_eq!(story().then(claim(&[[1, 2], [4, 5]])).on(2).broken(), [Promise::Archive]);
    assert_eq!(story().then(claim(&[[1, 1]])).on(2).broken(), [Promise::Archive]);
    assert_eq!(story().then(claim(&[[0, 3]])).on(2).broken(), []);
    assert_eq!(story().then(Call::Emptied {}).on(2).read_fails(1, pruned).on(2).broken(), []);
}
