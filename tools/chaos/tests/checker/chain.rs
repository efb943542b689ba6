//! Commits, rewinds, tips and pruning.

use crate::story::{Story, one_note, refused};
use forkwood_chaos::{check::Promise, history::Call};
use forkwood_trees::{Answer, BlockNumber, Code, HeaderKey, Read, TreeId};

#[test]
fn a_tip_may_come_back_by_a_rewind() {
    let mut story = Story::new();
    story.commit(0).commit(1).tip(2).rewind(2, 1).tip(1).commit(1).tip(3);
    assert_eq!(story.broken(), []);
    assert_eq!((story.report(0).blocks, story.report(0).rewinds), (3, 1));
}

#[test]
fn a_commit_on_an_old_or_dropped_tip_is_caught() {
    assert_eq!(Story::new().commit(0).commit(0).broken(), [Promise::BaseIsTip]);
    assert!(!Story::new().commit(0).rewind(1, 0).commit(1).report(0).passed());
}

#[test]
fn a_stale_tip_and_a_denied_block_are_caught() {
    assert_eq!(Story::new().commit(0).tip(0).broken(), [Promise::NoStaleAnswers]);
    let denied = Story::new().commit(0).read_fails(1, Code::BlockNotFound).broken();
    assert_eq!(denied, [Promise::NoStaleAnswers]);
}

#[test]
fn a_header_that_is_not_the_newest_canonical_one_with_its_key_is_caught() {
    let is_caught = |key_of: usize, by_root: bool, answer: Option<usize>| {
        let mut story = Story::new();
        story.commit(0).commit(1).rewind(2, 1);
        let key = match &story.headers[key_of] {
            header if by_root => HeaderKey::Root(TreeId(0), header.trees[0].root),
            header => HeaderKey::Metadata(header.metadata.clone()),
        };
        let got = Ok(answer.map(|block| story.headers[block].clone()));
        story.then(Call::FindHeader { key, got }).report(0).breaks(Promise::NoStaleAnswers)
    };
    assert!(!is_caught(1, false, Some(1)) && !is_caught(2, false, None));
    assert!(is_caught(1, false, None) && is_caught(2, false, Some(2)));
    assert!(!is_caught(0, true, Some(1)) && is_caught(0, true, Some(0)));
}

#[test]
fn a_tip_from_before_its_rewind_was_sent_is_caught() {
    assert!(Story::new().commit(0).tip(0).rewind(1, 0).report(0).breaks(Promise::NoStaleAnswers));
}

#[test]
fn another_hosts_clock_gets_the_benefit_of_the_doubt_and_no_more() {
    let mut story = Story::new();
    story.commit(0).host = 1;
    story.tip(0);
    assert!(story.report(2).passed());
    assert!(story.tip(0).tip(0).report(2).breaks(Promise::NoStaleAnswers));
}

#[test]
fn a_lost_block_is_caught_when_its_number_is_reused() {
    let mut story = Story::new();
    story.commit(0).headers.pop();
    assert!(story.commit(0).report(0).breaks(Promise::Saved));
}

#[test]
fn a_block_whose_commit_was_denied_is_caught() {
    for (code, broken) in
        [(Code::OutcomeUnknown, vec![]), (Code::NotCommitted, vec![Promise::OneVerdict])]
    {
        let mut story = Story::new();
        let fork = story.fork(0);
        story.next_block(0, fork);
        story.then(Call::Commit { fork, turn: 1, attempt: fork, got: refused(code) });
        assert_eq!(story.tip(1).broken(), broken);
    }
}

#[test]
fn pruning_inside_the_window_is_caught() {
    let mut story = Story::new();
    story.commit(0).commit(1).commit(2).read_fails(0, Code::BlockPruned);
    assert_eq!(story.broken(), []);
    assert_eq!(story.read_fails(1, Code::BlockPruned).broken(), [Promise::Window]);
}

#[test]
fn a_rewind_below_a_final_block_is_caught() {
    let mut story = Story::new();
    story.commit(0).then(Call::Finalize { block: BlockNumber(1), got: Ok(()) }).rewind(1, 0);
    assert_eq!(story.broken(), [Promise::Finality]);
}

#[test]
fn a_branch_has_what_its_parent_wrote_before_it_and_nothing_later() {
    for (notes, broken) in [(0, 1), (1, 0), (2, 1)] {
        let mut story = Story::new();
        let (of, branch) = (story.fork(0), 99);
        story.op(of, 1, one_note(), Ok(Answer::Written));
        story.then(Call::Branch { fork: branch, of, turn: 1 });
        story.op(of, 2, one_note(), Ok(Answer::Written));
        let mut sizes = Vec::from_iter(story.headers[0].trees.iter().map(|tree| tree.size));
        sizes[TreeId::NOTES.at()] += notes;
        story.op(branch, 2, Read::Sizes, Ok(Answer::Sizes(sizes)));
        assert_eq!(story.broken(), vec![Promise::ForkOrder; broken]);
    }
}

#[test]
fn a_leap_needs_its_command_and_hides_no_lost_block() {
    for (commands, serial, holds) in [(1, 2, true), (0, 2, false), (1, 1, false), (1, 3, false)] {
        let mut story = Story::new();
        story.commit(0);
        (0..commands).for_each(|_| _ = story.then(Call::DeclaredLost {}));
        let base = u64::from(serial > 1);
        let fork = story.fork(base);
        let mut header = story.next_block(base, fork);
        header.number.0 = (7 << 32) + serial;
        story.then(Call::Commit { fork, turn: 9, attempt: fork, got: Ok(header) });
        assert_eq!(story.broken(), Vec::from_iter((!holds).then_some(Promise::Saved)));
    }
}
