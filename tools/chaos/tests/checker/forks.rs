//! What a fork answers, and what its commit holds.

use crate::story::{Story, one_note, refused};
use forkwood_chaos::{
    check::Promise,
    history::{Call, steps_digest},
};
use forkwood_trees::{Answer, BlockNumber, Code, Item, Op, Read, TreeId, Write};

#[test]
fn a_write_that_applied_twice_is_caught() {
    for (notes, broken) in [(1, vec![]), (2, vec![Promise::ForkOrder])] {
        let mut story = Story::new();
        let fork = story.fork(0);
        story.op(fork, 1, one_note(), Ok(Answer::Written));
        story.op(fork, 2, Read::Sizes, Ok(Answer::Sizes(vec![notes, 128, 128, 0, 1])));
        assert_eq!(story.broken(), broken);
    }
}

#[test]
fn work_behind_a_shed_write_is_caught() {
    let mut story = Story::new();
    let fork = story.fork(0);
    story.op(fork, 1, one_note(), refused(Code::Overloaded));
    assert_eq!(story.op(fork, 2, one_note(), Ok(Answer::Written)).broken(), [Promise::ForkOrder]);
}

#[test]
fn a_fork_that_is_lost_without_saying_so_and_why_is_caught() {
    for (got, broken) in [
        (refused(Code::ForkNotFound), vec![]),
        (Err(Code::ForkNotFound.because("")), vec![Promise::ForkIsolation]),
        (refused(Code::BlockPruned), vec![Promise::ForkIsolation]),
    ] {
        let mut story = Story::new();
        let fork = story.fork(0);
        assert_eq!(story.op(fork, 1, Read::Sizes, got).broken(), broken);
    }
}

#[test]
fn a_block_that_lacks_a_write_is_caught() {
    let mut story = Story::new();
    let fork = story.fork(0);
    story.op(fork, 1, one_note(), Ok(Answer::Written));
    let got = Ok(story.next_block(0, fork));
    story.then(Call::Commit { fork, turn: 2, attempt: fork, got });
    assert_eq!(story.broken(), [Promise::TrueBlocks]);
}

#[test]
fn a_rebuilt_fork_has_its_acknowledged_writes_and_no_others() {
    for (notes, broken) in
        [(1, vec![]), (0, vec![Promise::ForkOrder]), (2, vec![Promise::ForkOrder])]
    {
        let mut story = Story::new();
        let fork = story.fork(0);
        story.op(fork, 1, one_note(), Ok(Answer::Written));
        story.op(fork, 2, one_note(), refused(Code::ForkNotFound));
        story.then(Call::Rebuild { fork, turn: 3, got: Ok(()) });
        story.op(fork, 4, Read::Sizes, Ok(Answer::Sizes(vec![notes, 128, 128, 0, 1])));
        assert_eq!(story.broken(), broken);
    }
}

#[test]
fn a_commit_that_wins_ahead_of_a_refusal_is_caught() {
    for (ran_ahead, broken) in [(false, vec![]), (true, vec![Promise::ForkOrder])] {
        let mut story = Story::new();
        let fork = story.fork(0);
        story.op(fork, 1, Op::Revert, refused(Code::NoCheckpoint));
        if ran_ahead {
            story.then(Call::CommitRanAhead { fork, turn: 1 });
        }
        let got = Ok(story.next_block(0, fork));
        assert_eq!(story.then(Call::Commit { fork, turn: 2, attempt: fork, got }).broken(), broken);
    }
}

#[test]
fn a_witness_with_other_writes_is_caught_though_its_roots_are_right() {
    // Each list leaves a slot of the genesis as it was.
    let by_way_of = |value: u64| [value, 0].map(|it| Item { key: 5.into(), value: it.into() });
    for (witnessed, broken) in [
        (&by_way_of(7)[..], vec![]),
        (&by_way_of(8)[..], vec![Promise::Witnesses]),
        (&[], vec![Promise::Witnesses]),
    ] {
        let mut story = Story::new();
        let fork = story.fork(0);
        let write = Write::default().with(TreeId::PUBLIC_DATA, by_way_of(7));
        story.op(fork, 1, write, Ok(Answer::Written));
        let got = Ok(story.next_block(0, fork));
        story.then(Call::Commit { fork, turn: 2, attempt: fork, got });
        let digest = steps_digest(&[vec![], vec![], witnessed.to_vec(), vec![], vec![]]);
        story.then(Call::WitnessedSteps { of: BlockNumber(1).into(), digest });
        assert_eq!(story.broken(), broken);
    }
}
