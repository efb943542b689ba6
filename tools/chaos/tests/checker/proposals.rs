//! Who has a proposal, who may see it, and what it becomes.

use crate::story::{Story, refused};
use forkwood_chaos::{check::Promise, history::Call};
use forkwood_trees::{Code, Header, Height, Proposal, ProposalId, Result};

#[test]
fn only_a_named_server_may_fail_to_copy_a_proposal_and_only_on_a_pruned_base() {
    for (blocks, server, is_sound) in [(4, Some(2), true), (4, None, false), (0, Some(2), false)] {
        let mut story = Story::new();
        let fork = story.calm().wait(5).fork(0);
        let proposal = story.seal(fork, 1, 1).id;
        (0..blocks).for_each(|base| _ = story.commit(base));
        let got = refused(Code::Unavailable);
        story.then(Call::ForkProposal { fork: 99, proposal, by_stranger: false, got });
        server.into_iter().for_each(|server| _ = story.on(server));
        let broken = if is_sound { vec![] } else { vec![Promise::NoNeedlessErrors] };
        assert_eq!(story.broken(), broken);
    }
}

#[test]
fn the_server_that_sealed_a_proposal_has_it_until_its_lease_or_pin_ends() {
    // Server 2 has the short pins.
    for (home, asked, wait, is_sound) in
        [(1, 1, 0, false), (1, 2, 0, true), (1, 1, 20, true), (2, 2, 0, true)]
    {
        let mut story = Story::new();
        let fork = story.calm().wait(5).fork(0);
        let proposal = story.seal(fork, 1, 1).id;
        story.on(home).commit(0).commit(1).commit(2).commit(3).wait(wait);
        let got = refused(Code::Unavailable);
        story.then(Call::ForkProposal { fork: 99, proposal, by_stranger: false, got }).on(asked);
        let broken = if is_sound { vec![] } else { vec![Promise::NoNeedlessErrors] };
        assert_eq!(story.broken(), broken, "sealed on {home}, asked {asked} after {wait} s");
    }
}

#[test]
fn a_pruned_block_under_a_committed_proposal_excuses_no_missing_copy() {
    let fork_fails = |proposal| {
        let got = refused(Code::Unavailable);
        Call::ForkProposal { fork: 99, proposal, by_stranger: false, got }
    };
    let publish_hangs = |proposal| Call::Publish { proposal, got: refused(Code::OutcomeUnknown) };
    let publish_fails = |proposal| Call::Publish { proposal, got: refused(Code::BlockPruned) };
    for call in [fork_fails, publish_hangs, publish_fails] {
        // The parent becomes block 1, which leaves the window with block 4.
        for (tip, names_child, is_sound) in [(3, true, false), (4, true, true), (4, false, false)] {
            let mut story = Story::new();
            let fork = story.calm().wait(5).fork(0);
            let (parent, child) = (story.seal(fork, 1, 1), story.seal(fork, 2, 2));
            story.commit_proposal(&parent, 0);
            (1..tip).for_each(|base| _ = story.commit(base));
            story.then(call(if names_child { child.id } else { parent.id })).on(2);
            let broken = if is_sound { vec![] } else { vec![Promise::NoNeedlessErrors] };
            assert_eq!(story.broken(), broken, "at block {tip}, of the child: {names_child}");
        }
    }
}

#[test]
fn a_publish_lacks_its_copies_only_under_a_fault() {
    for (is_disturbed, broken) in [(false, vec![Promise::NoNeedlessErrors]), (true, vec![])] {
        let mut story = Story::new();
        let fork = story.calm().wait(5).fork(0);
        let proposal = story.seal(fork, 1, 1).id;
        if is_disturbed {
            story.then(Call::Disturbed { disk: None });
        }
        story.then(Call::Publish { proposal, got: refused(Code::OutcomeUnknown) });
        assert_eq!(story.broken(), broken);
    }
}

impl Story {
    /// Seals an unwritten fork, whose proposal is to have `height`.
    fn seal(&mut self, fork: u64, turn: u32, height: u64) -> Proposal {
        let id = ProposalId(self.events.len() as u128);
        let header = Header { height: Height(height), ..self.headers[0].clone() };
        let proposal = Proposal { block: None, ..Proposal::committed(id, &header) };
        self.then(Call::Seal { fork, turn, got: Ok(proposal.clone()) });
        proposal
    }

    fn commit_proposal(&mut self, proposal: &Proposal, base: u64) -> &mut Self {
        let attempt = self.events.len() as u64;
        let got = Ok(self.next_block(base, attempt));
        self.then(Call::CommitProposal { attempt, proposal: proposal.id, squash: false, got })
    }

    /// Makes the last call, a proposal's commit, a squash.
    fn squashed(&mut self) -> &mut Self {
        if let Some(Call::CommitProposal { squash, .. }) =
            self.events.last_mut().map(|it| &mut it.call)
        {
            *squash = true;
        }
        self
    }

    fn commit_again(&mut self, proposal: &Proposal, got: Result<usize>) -> &mut Self {
        let (attempt, got) = (self.events.len() as u64, got.map(|at| self.headers[at].clone()));
        self.then(Call::CommitProposal { attempt, proposal: proposal.id, squash: false, got })
    }
}

#[test]
fn a_child_that_commits_on_its_parent_s_twin_is_caught() {
    for (is_twin_first, broken) in [(false, vec![]), (true, vec![Promise::BaseIsTip])] {
        let mut story = Story::new();
        let (fork, other) = (story.fork(0), story.fork(0));
        let [parent, child, twin] =
            [(fork, 1), (fork, 2), (other, 1)].map(|(fork, at)| story.seal(fork, at, at.into()));
        story.commit_proposal(if is_twin_first { &twin } else { &parent }, 0);
        assert_eq!(story.commit_proposal(&child, 1).broken(), broken);
    }
}

#[test]
fn a_proposal_becomes_one_block_which_later_committers_are_told() {
    let broken = |then: &dyn Fn(&mut Story, &Proposal)| {
        let mut story = Story::new();
        let fork = story.fork(0);
        let proposal = story.seal(fork, 1, 1);
        then(story.commit_proposal(&proposal, 0), &proposal);
        story.broken()
    };
    let stale = || refused(Code::StaleBase);
    assert_eq!(broken(&|story, it| _ = story.commit_again(it, Ok(1))), []);
    assert_eq!(broken(&|story, it| _ = story.rewind(1, 0).commit_again(it, stale())), []);
    assert_eq!(broken(&|story, it| _ = story.commit_again(it, stale())), [Promise::NoStaleAnswers]);
    let dropped = broken(&|story, it| _ = story.rewind(1, 0).commit_again(it, Ok(1)));
    assert_eq!(dropped, [Promise::NoStaleAnswers]);
    let twice = broken(&|story, it| _ = story.rewind(1, 0).commit_proposal(it, 0));
    assert!(twice.contains(&Promise::OneVerdict));
}

#[test]
fn a_squash_needs_its_base_as_the_tip_and_ends_what_it_absorbs() {
    let broken = |then: &dyn Fn(&mut Story, &[Proposal; 3])| {
        let mut story = Story::new();
        let fork = story.fork(0);
        let chain = [1, 2, 3].map(|at| story.seal(fork, at, at.into()));
        then(&mut story, &chain);
        story.broken()
    };
    let stale = || refused(Code::StaleBase);
    assert_eq!(broken(&|story, it| _ = story.commit_proposal(&it[2], 0).squashed()), []);
    assert_eq!(broken(&|story, it| _ = story.commit_proposal(&it[2], 0)), [Promise::BaseIsTip]);
    let needless = broken(&|story, it| _ = story.commit_again(&it[2], stale()).squashed());
    assert_eq!(needless, [Promise::NoStaleAnswers]);
    let on_a_rival = broken(&|story, it| _ = story.commit(0).commit_proposal(&it[2], 1).squashed());
    assert_eq!(on_a_rival, [Promise::BaseIsTip]);

    let once_dropped = |then: &dyn Fn(&mut Story, &[Proposal; 3])| {
        broken(&|story, it| then(story.commit_proposal(&it[2], 0).squashed().rewind(1, 0), it))
    };
    assert_eq!(once_dropped(&|story, it| _ = story.commit_again(&it[0], stale())), []);
    assert_eq!(once_dropped(&|story, it| _ = story.commit_again(&it[1], stale()).squashed()), []);
    for at in 0..2 {
        let twice = once_dropped(&|story, it| _ = story.commit_proposal(&it[at], 0).squashed());
        assert!(twice.contains(&Promise::OneVerdict));
    }
}

#[test]
fn a_proposers_commit_must_be_refused_for_its_role() {
    let mut story = Story::new();
    let tip = story.commit(0).headers[1].clone();
    assert_eq!(story.then(Call::Overstep { got: Ok(tip) }).broken(), [Promise::Roles]);
    for (code, broken) in
        [(Code::PermissionDenied, vec![]), (Code::StaleBase, vec![Promise::NoNeedlessErrors])]
    {
        let mut story = Story::new();
        story.calm().wait(5).then(Call::Overstep { got: refused(code) });
        assert_eq!(story.broken(), broken);
    }
}

#[test]
fn a_stranger_gets_a_proposal_only_and_always_once_it_is_published() {
    for (is_published, is_forked, broken) in [
        (false, false, vec![]),
        (false, true, vec![Promise::Secrecy]),
        (true, false, vec![Promise::NoNeedlessErrors]),
        (true, true, vec![]),
    ] {
        let mut story = Story::new();
        let fork = story.calm().wait(5).fork(0);
        let (parent, child) = (story.seal(fork, 1, 1), story.seal(fork, 2, 2));
        if is_published {
            story.then(Call::Publish { proposal: child.id, got: Ok(()) });
        }
        let opened = ("id".into(), story.headers[0].clone(), parent.clone());
        let got = if is_forked { Ok(opened) } else { refused(Code::ForkNotFound) };
        story.then(Call::ForkProposal { fork: 99, proposal: parent.id, by_stranger: true, got });
        assert_eq!(story.broken(), broken);
    }
}

#[test]
fn a_proposal_that_was_called_lost_is_neither_served_nor_committed_later() {
    for (steps, is_broken) in [
        ("publish lost fork", true),
        ("publish lost commit", true),
        ("refused commit", true),
        ("commit refused", true),
        ("lost publish fork commit", false),
        ("publish fork lost refused", false),
        ("publish commit lost", false),
        ("publish lost fault fork", false),
        ("publish lost fault commit", true),
    ] {
        let mut story = Story::new();
        let fork = story.calm().wait(5).fork(0);
        let sealed = story.seal(fork, 1, 1);
        let (proposal, base) = (sealed.id, story.headers[0].clone());
        let fork = |fork, got| Call::ForkProposal { fork, proposal, by_stranger: true, got };
        for step in steps.split(' ') {
            match step {
                "publish" => story.then(Call::Publish { proposal, got: Ok(()) }),
                "lost" => story.then(fork(98, refused(Code::ForkNotFound))),
                "fork" => story.then(fork(99, Ok(("id".into(), base.clone(), sealed.clone())))),
                "commit" => story.commit_proposal(&sealed, 0),
                "refused" => story.commit_again(&sealed, refused(Code::ForkNotFound)),
                _ => story.then(Call::Disturbed { disk: None }),
            };
        }
        assert_eq!(story.broken().contains(&Promise::LostForGood), is_broken, "{steps}");
    }
}

#[test]
fn a_publish_that_was_refused_for_its_pruned_base_excuses_no_stranger() {
    let mut story = Story::new();
    let fork = story.fork(0);
    let sealed = story.seal(fork, 1, 1);
    story.then(Call::Publish { proposal: sealed.id, got: refused(Code::BlockPruned) });
    let got = Ok(("id".into(), story.headers[0].clone(), sealed.clone()));
    story.then(Call::ForkProposal { fork: 99, proposal: sealed.id, by_stranger: true, got });
    assert!(story.broken().contains(&Promise::Secrecy));
}
