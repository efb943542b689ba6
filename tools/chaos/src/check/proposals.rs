//! Every proposal that was sealed: its parent, who may see it, and the one block that it became.

use super::{
    Promise, Violation,
    attempts::Attempts,
    blocks::Blocks,
    forks::{ForkHistory, Forks},
};
use crate::history::{Call, Event, attempt_of};
use forkwood_trees::{BlockNumber, Code, Parent, Proposal, ProposalId};
use std::collections::{HashMap, HashSet};

pub struct Sealed<'a> {
    pub seal: &'a Event,
    /// As the seal gave it.
    pub proposal: &'a Proposal,
    pub parent: Parent,
    /// The opening of the fork that it was sealed on.
    opened: &'a Event,
    pub block: Option<BlockNumber>,
    /// The block into which it was squashed with a descendant.
    pub absorbed_by: Option<BlockNumber>,
    /// The calls that publish it or one of its descendants.
    publishes: Vec<&'a Event>,
    /// The calls that were told of its block by committing it.
    commits: Vec<&'a Event>,
    /// When its maker first ended a lease on it.
    released_us: Option<u64>,
}

pub struct Proposals<'a>(HashMap<ProposalId, Sealed<'a>>);

impl<'a> Proposals<'a> {
    pub fn gather(
        events: &'a [Event],
        forks: &Forks<'a>,
        blocks: &Blocks,
        attempts: &Attempts,
        start: BlockNumber,
        violations: &mut Vec<Violation>,
    ) -> Self {
        let mut proposals = Self(HashMap::new());
        for fork in forks.values() {
            proposals.add_seals_of(fork, violations);
        }
        for event in events {
            // A publish that fails in any other way may have opened the proposal.
            if let Call::Publish { proposal, ref got } = event.call
                && !got.as_ref().is_err_and(|error| error.code == Code::BlockPruned)
            {
                for id in
                    Vec::from_iter(proposals.lineage(proposal.into()).map(|it| it.proposal.id))
                {
                    proposals.0.entry(id).and_modify(|sealed| sealed.publishes.push(event));
                }
            }
            if let Call::Releasing { proposal } = event.call
                && let Some(sealed) = proposals.0.get_mut(&proposal)
            {
                sealed.released_us.get_or_insert(event.sent_us);
            }
            if let Call::CommitProposal { proposal, got: Ok(_), .. } = event.call {
                proposals.0.entry(proposal).and_modify(|sealed| sealed.commits.push(event));
            }
        }
        // An earlier run's blocks bear the same labels as this one's.
        for (header, seen) in blocks.after(start) {
            let sent = attempt_of(header).and_then(|label| Some(&attempts.get(&label)?.sent.call));
            let Some(&Call::CommitProposal { proposal, squash, .. }) = sent else { continue };
            if squash && let Some((id, first)) = proposals.absorb_ancestors(proposal, header.number)
            {
                let what = format!("{id} was squashed into both {first} and {}", header.number);
                violations.push(Promise::OneVerdict.broken(seen, what));
            }
            if let Some(sealed) = proposals.0.get_mut(&proposal)
                && let Some(first) = sealed.block.replace(header.number).or(sealed.absorbed_by)
            {
                let what = format!("{proposal} became both block {first} and {}", header.number);
                violations.push(Promise::OneVerdict.broken(seen, what));
            }
        }
        proposals
    }

    /// Call it for the blocks in order. Gives an ancestor that an earlier block had absorbed.
    fn absorb_ancestors(
        &mut self,
        id: ProposalId,
        block: BlockNumber,
    ) -> Option<(ProposalId, BlockNumber)> {
        let ancestors = self.lineage(id.into()).skip(1).take_while(|it| it.block.is_none());
        Vec::from_iter(ancestors.map(|it| it.proposal.id))
            .into_iter()
            .find_map(|id| Some((id, self.0.get_mut(&id)?.absorbed_by.replace(block)?)))
    }

    /// The tip on which a commit of the proposal could win while `newest` was the newest block.
    pub fn tip_needed(
        &self,
        id: ProposalId,
        squash: bool,
        newest: BlockNumber,
    ) -> Option<BlockNumber> {
        let by_then = |block: Option<BlockNumber>| block.filter(|block| *block <= newest);
        let parts = self.lineage(id.into()).take(if squash { usize::MAX } else { 1 });
        let mut free = parts.take_while(|it| by_then(it.absorbed_by).is_none());
        free.find_map(|it| by_then(self.block_of(it.parent)))
    }

    fn add_seals_of(&mut self, fork: &ForkHistory<'a>, violations: &mut Vec<Violation>) {
        for &(turn, seal) in &fork.calls {
            let Call::Seal { got: Ok(proposal), .. } = &seal.call else { continue };
            let (parent, opened) = (fork.parent_at(turn), fork.opened);
            let (block, absorbed_by, publishes, commits, released_us) = Default::default();
            let sealed = Sealed {
                seal,
                proposal,
                parent,
                opened,
                block,
                absorbed_by,
                publishes,
                commits,
                released_us,
            };
            if self.0.insert(proposal.id, sealed).is_some() {
                let what = format!("proposal id {} was given out twice", proposal.id);
                violations.push(Promise::ForkIsolation.broken(seal, what));
            }
        }
    }

    pub fn get(&self, id: ProposalId) -> Option<&Sealed<'a>> {
        self.0.get(&id)
    }

    /// The block that `parent` is, or ever became.
    pub fn block_of(&self, parent: Parent) -> Option<BlockNumber> {
        match parent {
            Parent::Block(block) => Some(block),
            Parent::Proposal(id) => self.get(id)?.block,
        }
    }

    /// The proposals among `parent` and its ancestors, newest first.
    pub fn lineage(&self, parent: Parent) -> impl Iterator<Item = &Sealed<'a>> {
        let sealed = |parent| if let Parent::Proposal(id) = parent { self.get(id) } else { None };
        std::iter::successors(sealed(parent), move |child| sealed(child.parent)).take(self.0.len())
    }

    /// The blocks that can have been the newest committed one under a proposal during `event`.
    /// There is none if the proposal itself was known to be committed.
    pub fn bases_during(&self, id: ProposalId, event: &Event) -> Vec<BlockNumber> {
        let pending = self.lineage(id.into()).take_while(|it| !it.was_committed_before(event));
        pending.filter_map(|it| self.block_of(it.parent)).collect()
    }

    /// The opening of the first fork whose writes `parent` holds, if it is a proposal.
    pub fn begun(&self, parent: Parent) -> Option<&'a Event> {
        self.lineage(parent).last().map(|first| first.opened)
    }

    /// Holds what was said of each proposal against its seal, its publishing and its block.
    pub fn check(
        &self,
        events: &[Event],
        blocks: &Blocks,
        attempts: &Attempts,
        clock_error_us: u64,
        violations: &mut Vec<Violation>,
    ) {
        for sealed in self.0.values() {
            let Some(header) = sealed.block.and_then(|block| blocks.header(block)) else {
                continue;
            };
            let (id, block) = (sealed.proposal.id, header.number);
            let ancestors = || self.lineage(sealed.parent);
            let absorbed = Vec::from_iter(ancestors().filter(|it| it.absorbed_by == Some(block)));
            let parent = absorbed.last().unwrap_or(&sealed).parent;
            // Its seal counted a height for each ancestor that had yet to be absorbed.
            let most_absorbed = ancestors().filter(|it| it.absorbed_by.is_some()).count();
            let [least, most] =
                [absorbed.len(), most_absorbed].map(|it| header.height.0 + it as u64);
            if self.block_of(parent) != Some(header.parent) {
                let what = format!("a child of {parent} became {block}, on {}", header.parent);
                violations.push(Promise::BaseIsTip.broken(sealed.seal, what));
            } else if header.trees != sealed.proposal.trees
                || !(least..=most).contains(&sealed.proposal.height.0)
            {
                let what = format!("block {block} is not what was sealed as {id}");
                violations.push(Promise::TrueBlocks.broken(sealed.seal, what));
            }
        }
        for attempt in attempts.values() {
            if let Call::CommitProposal { proposal, .. } = attempt.sent.call
                && let Some((event, Ok(header))) = attempt.verdict
                && self.block_of(proposal.into()) != Some(header.number)
            {
                let what =
                    format!("proposal {proposal} was given another's block {}", header.number);
                violations.push(Promise::OneVerdict.broken(event, what));
            }
        }
        for event in events {
            let Call::ForkProposal { proposal, by_stranger, got: Ok((_, _, told)), .. } =
                &event.call
            else {
                continue;
            };
            let Some(sealed) = self.get(*proposal) else { continue };
            let is_sealed = (told.id, &told.trees) == (*proposal, &sealed.proposal.trees);
            if !is_sealed || told.block.is_some_and(|block| sealed.block != Some(block)) {
                let what =
                    format!("{proposal} was sealed as {:?}, and is {told:?}", sealed.proposal);
                violations.push(Promise::ForkIsolation.broken(event, what));
            }
            let came_before = |publish: &&Event| publish.sent_us <= event.got_us + clock_error_us;
            if *by_stranger && told.block.is_none() && !sealed.publishes.iter().any(came_before) {
                let what = format!("another identity forked {proposal} before it was published");
                violations.push(Promise::Secrecy.broken(event, what));
            }
        }
    }

    /// How many blocks have absorbed proposals.
    pub fn squashed_blocks(&self) -> u64 {
        HashSet::<_>::from_iter(self.0.values().filter_map(|it| it.absorbed_by)).len() as u64
    }

    /// How many were sealed, and how many became blocks on a parent that was a proposal.
    pub fn counts(&self) -> (u64, u64) {
        let is_child =
            |it: &&Sealed| it.block.is_some() && matches!(it.parent, Parent::Proposal(_));
        (self.0.len() as u64, self.0.values().filter(is_child).count() as u64)
    }
}

impl Sealed<'_> {
    /// Whether a publish of it had been acknowledged when `event` was sent.
    pub fn was_published_before(&self, event: &Event) -> bool {
        self.publishes.iter().any(|publish| {
            matches!(publish.call, Call::Publish { got: Ok(()), .. }) && precedes(publish, event)
        })
    }

    pub fn may_be_released_by(&self, event: &Event) -> bool {
        self.released_us.is_some_and(|released_us| released_us <= event.got_us)
    }

    fn was_committed_before(&self, event: &Event) -> bool {
        self.commits.iter().any(|commit| precedes(commit, event))
    }
}

fn precedes(earlier: &Event, later: &Event) -> bool {
    earlier.host == later.host && earlier.got_us < later.sent_us
}
