//! The checker passes legal histories, and names the promise that each illegal one breaks.

use forkwood_chaos::{
    check::{Promise, Report, check},
    history::{Call, Caller, Calm, Ending, Event, Got, Recorder, metadata_of},
    model::View,
};
use forkwood_trees::{
    Answer, BlockNumber, Code, EventCursor, EventKind, Field, Genesis, Header, HeaderKey, Height,
    LeafIndex, Op, Proposal, ProposalId, Read, Result, ServerId, TreeId, Write,
};
use std::time::Duration;

/// A history of empty blocks, whose calls follow one another a second apart.
struct Story {
    events: Vec<Event>,
    headers: Vec<Header>,
    host: u32,
}

impl Story {
    fn new() -> Self {
        let genesis = Genesis::default();
        let leaves: Vec<_> = genesis.trees.iter().map(|tree| tree.prefilled_leaves()).collect();
        let trees = View::new(&genesis, &leaves).roots();
        let (number, parent, height, metadata) = Default::default();
        let header = Header { number, parent, height, trees, metadata };
        let mut story = Self { events: Vec::new(), headers: vec![header.clone()], host: 0 };
        story.then(Call::Start { genesis, history_blocks: 3, header, leaves: Some(leaves) });
        story
    }

    fn then(&mut self, call: Call) -> &mut Self {
        let sent_us = self.events.len() as u64 * 1_000_000;
        self.events.push(Event {
            host: self.host,
            sent_us,
            got_us: sent_us + 9,
            server: None,
            abandoned: false,
            call,
        });
        self
    }

    fn fork(&mut self, base: u64) -> u64 {
        let (fork, header) = (self.events.len() as u64, self.headers[base as usize].clone());
        self.then(Call::Fork {
            fork,
            block: Some(header.number),
            got: Ok((fork.to_string(), header)),
        });
        fork
    }

    fn next_block(&mut self, base: u64, attempt: u64) -> Header {
        let parent = self.headers[base as usize].clone();
        let (number, height) =
            (BlockNumber(self.headers.len() as u64), Height(parent.height.0 + 1));
        let metadata = metadata_of(attempt);
        self.headers.push(Header { number, parent: parent.number, height, metadata, ..parent });
        self.headers[number.0 as usize].clone()
    }

    fn commit(&mut self, base: u64) -> &mut Self {
        let fork = self.fork(base);
        let got = Ok(self.next_block(base, fork));
        self.then(Call::Commit { fork, turn: 9, attempt: fork, got })
    }

    fn rewind(&mut self, from: u64, to: u64) -> &mut Self {
        let (attempt, got) = (self.events.len() as u64, Ok(self.headers[to as usize].clone()));
        self.then(Call::Rewind { attempt, from: BlockNumber(from), to: BlockNumber(to), got })
    }

    fn tip(&mut self, block: usize) -> &mut Self {
        self.then(Call::Tip { got: Ok(self.headers[block].clone()) })
    }

    fn read_fails(&mut self, block: u64, code: Code) -> &mut Self {
        let (block, reads) = (BlockNumber(block), vec![Read::Sizes]);
        self.then(Call::Read { block, reads, got: vec![refused(code)] })
    }

    fn op(&mut self, fork: u64, turn: u32, op: impl Into<Op>, got: Result<Answer>) -> &mut Self {
        self.then(Call::Ops { fork, turn, ops: vec![op.into()], got: vec![got.map(Got::from)] })
    }

    fn calm(&mut self) -> &mut Self {
        self.then(Call::Calm(Calm {
            servers: vec![ServerId(1), ServerId(2)],
            lease_ms: 20_000,
            pin_ms: 60_000,
            other_pins_ms: vec![(ServerId(2), 5_000)],
            spread: false,
        }))
    }

    fn wait(&mut self, seconds: usize) -> &mut Self {
        for _ in 0..seconds {
            self.then(Call::Fault { kind: "none".into(), detail: String::new() });
        }
        self
    }

    /// Names the server of the last call.
    fn on(&mut self, server: u64) -> &mut Self {
        self.events.last_mut().expect("a story has a start").server = Some(ServerId(server));
        self
    }

    fn report(&self, clock_error_s: u64) -> Report {
        check(&self.events, Duration::from_secs(clock_error_s)).expect("a story has a start")
    }

    fn broken(&self) -> Vec<Promise> {
        let promises = self.report(0).violations.into_iter().map(|violation| violation.promise);
        // Many stories are about one fork, and commit nothing.
        promises.filter(|&promise| promise != Promise::Coverage).collect()
    }
}

fn refused<T>(code: Code) -> Result<T> {
    Err(code.because("so the story goes"))
}

fn one_note() -> Write {
    Write::default().with(TreeId::NOTES, [Field::from(7)])
}

#[test]
fn the_model_has_the_genesis_roots_of_aztec() {
    let roots = &Story::new().headers[0].trees;
    let nullifiers = "0x0c499b373a1f0fe1b510a63563546d2d39e206895056a5af0143c5f30d639073";
    let public_data = "0x23c08a6b1297210c5e24c76b9a936250a1ce2721576c26ea797c7ec35f9e46a9";
    assert_eq!([roots[1].root.to_string(), roots[2].root.to_string()], [nullifiers, public_data]);
}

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
fn a_history_in_which_nothing_happened_fails() {
    assert!(Story::new().report(0).breaks(Promise::Coverage));
    assert!(Story::new().commit(0).report(0).passed());
}

#[test]
fn a_required_counter_that_stayed_at_zero_fails_the_run() {
    for (repairs, passes) in [(0, false), (1, true)] {
        let counters = [("repairs".to_string(), repairs)].into();
        let reached = Call::Reached { counters, required: vec!["repairs".into()] };
        assert_eq!(Story::new().commit(0).then(reached).report(0).passed(), passes);
    }
}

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

#[test]
fn no_fault_explains_a_code_that_the_call_cannot_give() {
    let mut story = Story::new();
    let fork = story.fork(0);
    story.then(Call::Commit { fork, turn: 1, attempt: fork, got: refused(Code::DuplicateKey) });
    assert_eq!(story.broken(), [Promise::NoNeedlessErrors]);
    let no_such_server = Call::Tip { got: refused(Code::InvalidArgument) };
    assert_eq!(Story::new().then(no_such_server).broken(), [Promise::NoNeedlessErrors]);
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

#[tokio::test]
async fn every_call_ends_as_answered_refused_or_abandoned() -> anyhow::Result<()> {
    let caller = Caller { recorder: Recorder::in_memory(0)?.into(), server: None };
    let describe = |got: Result<()>| Call::Finalize { block: BlockNumber(0), got };
    caller.track(async { Ok(()) }, describe).await?;
    caller.track(async { refused(Code::Storage) }, describe).await.unwrap_err();
    let never = caller.track(std::future::pending(), describe);
    tokio::time::timeout(Duration::from_millis(1), never).await.unwrap_err();

    let lines = String::from_utf8(caller.recorder.take())?;
    let events = lines.lines().map(serde_json::from_str::<Event>).collect::<Result<Vec<_>, _>>()?;
    let endings: Vec<_> = events.iter().filter_map(Event::ending).collect();
    assert_eq!(endings, [Ending::Answered, Ending::Refused(Code::Storage), Ending::Abandoned]);
    Ok(())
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
