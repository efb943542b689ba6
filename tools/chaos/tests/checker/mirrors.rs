//! What a mirror may take on trust, and when it may give up.

use crate::story::Story;
use forkwood_chaos::{check::Promise, history::Call};
use forkwood_trees::ServerId;

fn ready(pid: u32, copied_bytes: u64) -> Call {
    Call::MirrorReady { pid, pulled: 0, copied_bytes }
}

fn after_first_copy() -> Story {
    let mut story = Story::new();
    story.then(ready(1, 500)).on(9).calm();
    story
}

#[test]
fn a_mirror_copies_again_only_into_an_empty_directory() {
    for (pid, bytes, is_legal) in [(1, 500, true), (2, 0, true), (1, 900, false), (2, 500, false)] {
        let broken = after_first_copy().then(ready(pid, bytes)).on(9).broken();
        assert_eq!(broken, Vec::from_iter((!is_legal).then_some(Promise::Mirror)));
    }
    for (emptied, broken) in [(9, vec![]), (1, vec![Promise::Mirror])] {
        let mut story = after_first_copy();
        story.then(Call::Emptied {}).on(emptied).then(ready(2, 500)).on(9);
        assert_eq!(story.broken(), broken);
    }
}

#[test]
fn a_mirror_pulls_no_hashes() {
    let pulled = Call::MirrorReady { pid: 1, pulled: 1, copied_bytes: 500 };
    assert_eq!(after_first_copy().then(pulled).on(9).broken(), [Promise::Mirror]);
}

#[test]
fn a_mirror_gives_up_only_behind_the_log_or_with_a_damaged_disk() {
    let gave_up = |is_behind| Call::MirrorGaveUp { is_behind, why: String::new() };
    assert_eq!(after_first_copy().then(gave_up(true)).on(9).broken(), []);
    assert_eq!(after_first_copy().then(gave_up(false)).on(9).broken(), [Promise::Mirror]);
    let damage = Call::Disturbed { disk: Some(ServerId(9)) };
    assert_eq!(after_first_copy().then(damage).then(gave_up(false)).on(9).broken(), []);
}
