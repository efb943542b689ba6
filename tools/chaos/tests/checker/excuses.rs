//! Which errors a fault explains, and for how long.

use crate::story::{Story, refused};
use forkwood_chaos::{check::Promise, history::Call};
use forkwood_trees::{Code, Read, ServerId};

#[test]
fn unavailable_needs_a_fault_that_has_not_long_ended() {
    let fault = Call::Disturbed { disk: None };
    let broken = |story: &mut Story| story.read_fails(0, Code::Unavailable).broken();
    assert_eq!(broken(&mut Story::new()), [], "the faults of this history are not known");
    assert_eq!(broken(Story::new().calm().wait(5)), [Promise::NoNeedlessErrors]);
    assert_eq!(broken(Story::new().calm().then(fault.clone()).wait(5)), []);
    assert_eq!(broken(Story::new().calm().wait(5).then(fault.clone()).calm()), []);
    assert_eq!(broken(Story::new().calm().then(fault).calm().wait(5)), [Promise::NoNeedlessErrors]);
}

#[test]
fn corrupt_needs_harm_to_that_servers_own_disk() {
    let needless = vec![Promise::NoNeedlessErrors];
    for (disk, broken) in [(Some(1), vec![]), (Some(2), needless.clone()), (None, needless)] {
        let mut story = Story::new();
        story.calm().wait(5).then(Call::Disturbed { disk: disk.map(ServerId) });
        assert_eq!(story.read_fails(0, Code::Corrupt).on(1).broken(), broken);
    }
}

#[test]
fn a_full_disk_excuses_storage_while_it_lasts_and_never_corrupt() {
    let broken = |fault, code, is_over| {
        let mut story = Story::new();
        story.calm().wait(5).then(fault).on(1);
        if is_over {
            story.calm().wait(5);
        }
        !story.read_fails(0, code).on(1).broken().is_empty()
    };
    assert!(!broken(Call::DiskFull {}, Code::Storage, false));
    assert!(broken(Call::DiskFull {}, Code::Storage, true));
    assert!(broken(Call::DiskFull {}, Code::Corrupt, false));
    assert!(broken(Call::Disturbed { disk: None }, Code::Storage, false));
}

#[test]
fn a_fork_is_lost_only_to_a_fault_or_its_lease() {
    let broken = |meanwhile: &dyn Fn(&mut Story) -> &mut Story| {
        let mut story = Story::new();
        let fork = story.calm().wait(5).fork(0);
        meanwhile(&mut story).op(fork, 1, Read::Sizes, refused(Code::ForkNotFound)).broken()
    };
    assert_eq!(broken(&|story| story.wait(10)), [Promise::NoNeedlessErrors]);
    assert_eq!(broken(&|story| story.wait(20)), []);
    assert_eq!(broken(&|story| story.then(Call::Disturbed { disk: None }).calm().wait(10)), []);
}

#[test]
fn a_pin_ends_by_the_deadline_of_its_own_server() {
    for (server, broken) in [(1, vec![Promise::NoNeedlessErrors]), (2, vec![])] {
        let mut story = Story::new();
        let fork = story.calm().wait(5).fork(0);
        story.commit(0).commit(1).commit(2).commit(3);
        story.op(fork, 1, Read::Sizes, refused(Code::ForkNotFound)).on(server);
        assert_eq!(story.broken(), broken);
    }
}

#[test]
fn no_fault_explains_a_code_that_the_call_cannot_give() {
    let mut story = Story::new();
    let fork = story.fork(0);
    story.then(Call::Commit { fork, turn: 1, attempt: fork, got: refused(Code::DuplicateKey) });
    assert_eq!(story.broken(), [Promise::NoNeedlessErrors]);
    let no_such_server = Call::Tip { got: refused(Code::InvalidArgument) };
    assert_eq!(Story::new().then(no_such_server).broken(), [Promise::NoNeedlessErrors]);
}
