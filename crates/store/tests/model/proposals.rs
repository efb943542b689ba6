//! Forks of proposals give the model's answers, and only a child of the tip's own proposal wins.

use crate::draw::Draw;
use crate::fleet::Fleet;
use crate::naive::State;
use crate::net::eventually;
use crate::seeds_of_every_hash;
use crate::world::{Pair, World};
use forkwood_store::{Command, NoPeers, Options, Owner, Share, Verdict};
use forkwood_trees::{AttemptId, BlockNumber, Code, Op, Parent, ProposalId, ServerId};

const MAX_FORKS: usize = 8;

struct Sealed {
    id: ProposalId,
    parent: Parent,
    state: State,
    /// The place of the only store that has it, until it is published.
    home: Option<usize>,
    block: Option<BlockNumber>,
    is_absorbed: bool,
}

struct Open {
    pair: Pair,
    place: usize,
    parent: Parent,
}

/// Replicas that apply the same commands, with the model of their proposals.
struct Cluster {
    worlds: Vec<World>,
    proposals: Vec<Sealed>,
    forks: Vec<Open>,
    attempts: u128,
    children_committed: usize,
    /// Whether commits of proposals take their ancestors along.
    squashes: bool,
}

fn builder() -> Owner {
    Owner::Builder("builder".into())
}

impl Cluster {
    async fn apply(&mut self, command: &Command) -> Verdict {
        let mut verdicts = Vec::new();
        for world in &self.worlds {
            verdicts.push(world.store().apply(vec![1], command, &NoPeers).await.unwrap());
        }
        assert!(verdicts.iter().all(|verdict| *verdict == verdicts[0]));
        verdicts.swap_remove(0)
    }

    fn attempt(&mut self) -> AttemptId {
        self.attempts += 1;
        AttemptId(self.attempts)
    }

    fn proposal(&self, id: ProposalId) -> &Sealed {
        self.proposals.iter().find(|proposal| proposal.id == id).unwrap()
    }

    fn is_on_tip(&self, parent: Parent) -> bool {
        let block = match parent {
            Parent::Block(block) => Some(block),
            Parent::Proposal(id) => self.proposal(id).block,
        };
        block == Some(self.worlds[0].tip())
    }

    /// Gives the new block, if the model says that there must be one. No `parent` means none.
    async fn decide(
        &mut self,
        command: Command,
        parent: Option<Parent>,
        mut state: State,
    ) -> Option<BlockNumber> {
        let verdict = self.apply(&command).await;
        if !parent.is_some_and(|parent| self.is_on_tip(parent)) {
            assert_eq!(verdict.unwrap_err().code, Code::StaleBase);
            return None;
        }
        let (header, tip) = (verdict.unwrap(), self.worlds[0].tip());
        state = state.with_blocks_of(&self.worlds[0].block(tip).state);
        for world in &mut self.worlds {
            assert_eq!(*header, *world.record(&mut state, vec![]));
        }
        let is_child = matches!(parent, Some(Parent::Proposal(_))) && !self.squashes;
        self.children_committed += usize::from(is_child || !command.absorbed().is_empty());
        Some(header.number)
    }

    fn fork_tip(&mut self, place: usize) {
        let mut pair = self.worlds[place].fork_tip();
        pair.fork.set_owner(builder()).unwrap();
        self.forks.push(Open { parent: pair.fork.base().number.into(), pair, place });
    }

    async fn fork_proposal(&mut self, at: usize, place: usize) {
        let (world, sealed) = (&self.worlds[place], &self.proposals[at]);
        let found = world.store().proposal_for(sealed.id, builder(), &Share::default()).await;
        let fork = match found.and_then(|proposal| proposal.fork()) {
            Ok(fork) => fork,
            Err(error) => {
                // A peer still has it, on a base that this store has pruned.
                let is_elsewhere =
                    sealed.home.is_none() && error.message.contains("cannot copy it");
                let code = if is_elsewhere { Code::Unavailable } else { Code::ForkNotFound };
                assert_eq!(error.code, code, "{error}");
                return assert!(!self.must_be_found(sealed, place), "{error}");
            }
        };
        assert!(sealed.block.is_some() || sealed.home.is_none_or(|home| home == place));
        let described = fork.proposal().unwrap();
        assert_eq!((described.id, described.block), (sealed.id, sealed.block));
        let state = sealed.state.with_blocks_of(&world.block(fork.base().number).state);
        self.forks.push(Open { pair: Pair { fork, state }, place, parent: sealed.id.into() });
    }

    /// Only the store that sealed it can have a proposal whose base is pruned.
    fn must_be_found(&self, sealed: &Sealed, place: usize) -> bool {
        let is_readable = |block| self.worlds[0].block(block).readable;
        match (sealed.block, sealed.home, sealed.parent) {
            (Some(block), ..) => is_readable(block),
            (None, Some(home), _) => home == place,
            (None, None, Parent::Block(block)) => is_readable(block),
            (None, None, Parent::Proposal(id)) => self.must_be_found(self.proposal(id), place),
        }
    }

    /// The newest committed block among `parent` and its ancestors.
    fn base_of(&self, parent: Parent) -> BlockNumber {
        match parent {
            Parent::Block(block) => block,
            Parent::Proposal(id) => {
                let sealed = self.proposal(id);
                sealed.block.unwrap_or_else(|| self.base_of(sealed.parent))
            }
        }
    }

    async fn seal(&mut self, at: usize) {
        let Open { pair, place, parent } = &mut self.forks[at];
        while pair.state.clone().run(&Op::Keep).is_ok() {
            assert_eq!(pair.fork.seal().await.unwrap_err().code, Code::InvalidArgument);
            pair.run(&[Op::Keep]).await;
        }
        let proposal = pair.fork.seal().await.unwrap();
        assert_eq!(proposal.trees, pair.state.roots());
        let (id, state, home) = (proposal.id, pair.state.clone(), Some(*place));
        self.proposals.push(Sealed {
            id,
            parent: *parent,
            state,
            home,
            block: None,
            is_absorbed: false,
        });
        *parent = id.into();
    }

    async fn publish(&mut self, at: usize) {
        let Sealed { id, home: Some(home), block: None, .. } = self.proposals[at] else { return };
        let (store, share) = (self.worlds[home].store(), Share::default());
        let published =
            store.proposal_for(id, builder(), &share).await.unwrap().publish(&share).await;
        if !self.worlds[0].block(self.base_of(id.into())).readable {
            return assert_eq!(published.unwrap_err().code, Code::BlockPruned);
        }
        published.unwrap();
        let mut next = Parent::Proposal(id);
        while let Some(sealed) = self.proposals.iter_mut().find(|it| next == it.id.into()) {
            if sealed.block.is_some() {
                break;
            }
            sealed.home = None;
            next = sealed.parent;
        }
    }

    async fn commit_proposal(&mut self, at: usize, place: usize) {
        let attempt = self.attempt();
        let sealed = &self.proposals[at];
        let store = self.worlds[sealed.home.unwrap_or(place)].store();
        let Ok(proposal) = store.proposal_for(sealed.id, builder(), &Share::default()).await else {
            return assert!(!self.must_be_found(sealed, place));
        };
        let command = match self.squashes {
            true => proposal.squash_command(attempt, vec![]).await.unwrap(),
            false => proposal.commit_command(attempt, vec![]).await.unwrap(),
        };
        let taken_along = |child: &usize| {
            let is_it =
                |it: &Sealed| self.proposals[*child].parent == it.id.into() && it.block.is_none();
            self.proposals.iter().position(is_it).filter(|_| self.squashes)
        };
        let parts = Vec::from_iter(std::iter::successors(Some(at), taken_along));
        let oldest = &self.proposals[parts[parts.len() - 1]];
        let (parent, state) =
            ((!oldest.is_absorbed).then_some(oldest.parent), sealed.state.clone());
        if sealed.block.is_none() {
            self.proposals[at].block = self.decide(command.clone(), parent, state).await;
            let has_won = self.proposals[at].block.is_some();
            parts[1..].iter().for_each(|&part| self.proposals[part].is_absorbed |= has_won);
        }
        // A second committer, who began before the first had its verdict.
        if let Some(block) = self.proposals[at].block {
            let mut again = command;
            if let Some(candidate) = again.candidate_mut() {
                candidate.attempt = self.attempt();
            }
            let told = self.apply(&again).await.map(|it| it.number).map_err(|it| it.code);
            let is_canonical = self.worlds[0].canonical.contains(&block);
            assert_eq!(told, is_canonical.then_some(block).ok_or(Code::StaleBase));
        }
    }

    async fn commit_fork(&mut self, at: usize) {
        let attempt = self.attempt();
        let Open { pair, parent, .. } = &mut self.forks[at];
        let command = pair.fork.commit_command(attempt, vec![]).await.unwrap();
        let (parent, state) = (Some(*parent), pair.state.clone());
        if self.decide(command, parent, state).await.is_some() {
            self.forks.swap_remove(at);
        }
    }

    async fn rewind(&mut self) {
        let (attempt, from) = (self.attempt(), self.worlds[0].tip());
        let to = self.worlds[0].block(from).header.parent;
        if to >= self.worlds[0].store().chain().finalized.number {
            self.apply(&Command::Rewind { attempt, from, to }).await.unwrap();
            self.worlds.iter_mut().for_each(|world| world.record_rewind(to));
        }
    }

    async fn step(&mut self, draw: &mut Draw) {
        let (place, count) = (draw.below(self.worlds.len()), self.proposals.len());
        let fork = (!self.forks.is_empty()).then(|| draw.below(self.forks.len()));
        let recent = count.checked_sub(1 + draw.below(4));
        let can_win = |it: &Sealed| {
            let base = if self.squashes { self.base_of(it.parent).into() } else { it.parent };
            it.block.is_none() && self.is_on_tip(base)
        };
        let next = self.proposals.iter().rposition(can_win);
        match (draw.below(100), fork, recent, next) {
            (0..45, Some(at), ..) => {
                let pair = &mut self.forks[at].pair;
                for _ in 0..1 + draw.below(8) {
                    pair.run(&[draw.op(&pair.state)]).await;
                }
                if draw.chance(50) {
                    self.seal(at).await;
                }
            }
            (45..58, _, Some(at), _) => self.fork_proposal(at, place).await,
            (58..68, _, Some(at), _) => self.publish(at).await,
            (68..73, _, Some(at), _) | (73..85, _, _, Some(at)) => {
                self.commit_proposal(at, place).await;
            }
            (85..89, Some(at), ..) => self.commit_fork(at).await,
            (89..91, ..) => self.rewind().await,
            (91..94, ..) => self.worlds[place].store().prune().await.unwrap(),
            _ => self.fork_tip(place),
        }
        if self.forks.len() > MAX_FORKS {
            self.forks.remove(0);
        }
    }
}

/// As far as the stores permit. Holder 1 begins each new extent.
async fn raise_floor(fleet: &mut Fleet, worlds: &[World]) {
    let stores = || worlds.iter().map(World::store);
    let held = Vec::from_iter(fleet.routes().into_iter().flat_map(|route| route.extents));
    for extent in fleet.extents_at(&worlds[0].store().tip()) {
        if !held.contains(&extent) {
            fleet.take(1, extent, &[]).await;
        }
    }
    fleet.floor.fold_to = stores().map(|store| store.floor_needs().pinned).min().unwrap();
    tokio::join!(fleet.follow(1), fleet.follow(2));
    fleet.floor.drop_to = fleet.floor.fold_to;
    for store in stores() {
        store.set_routes(fleet.level, fleet.routes());
        store.set_floor(Some(fleet.floor));
    }
}

/// Gives how many blocks had a proposal as their parent. With `squashes`, one that they absorbed.
async fn live(draw: &mut Draw, options: &[Options], history: usize, squashes: bool) -> usize {
    let genesis = draw.genesis();
    let mut fleet = Fleet::new(&genesis, 12);
    let net = fleet.net.clone();
    let world = |options: &Options| World::with(&genesis, history, options.clone());
    let mut cluster = Cluster {
        worlds: options.iter().map(world).collect(),
        proposals: Vec::new(),
        forks: Vec::new(),
        attempts: 0,
        children_committed: 0,
        squashes,
    };
    (1..).zip(&cluster.worlds).for_each(|(id, world)| net.join(ServerId(id), world.store()));
    let extents = fleet.extents_at(&cluster.worlds[0].store().tip());
    for first in (0..2).filter(|_| options[0].top_only) {
        let share = Vec::from_iter(extents.iter().copied().skip(first).step_by(2));
        fleet.seed(first as u64 + 1, &share).await;
    }
    for _ in 0..300 {
        if options[0].top_only {
            raise_floor(&mut fleet, &cluster.worlds).await;
        }
        cluster.step(draw).await;
    }
    for mut open in cluster.forks.drain(..) {
        open.pair.read_all().await;
    }
    for world in &mut cluster.worlds {
        world.read_all_blocks().await;
    }
    eventually("every store has let go of its proposals", async || {
        for store in cluster.worlds.iter().map(World::store) {
            store.proposal_leases().iter().for_each(|it| store.release_proposal(it.id, &it.owner));
        }
        cluster.worlds.iter().all(|world| world.store().stats().proposals == 0)
    })
    .await;
    net.dissolve().await;
    cluster.children_committed
}

async fn on_whole_bases(squashes: bool) {
    let mut children_committed = 0;
    for seed in seeds_of_every_hash(0..8) {
        let mut draw = Draw::new(seed);
        draw.padded = seed % 4 == 3;
        let history = draw.pick(&[1, 2, 3, 8]);
        children_committed +=
            live(&mut draw, &[(); 2].map(|()| Options::default()), history, squashes).await;
    }
    assert!(children_committed > 0);
}

async fn on_two_holders_and_a_follower(squashes: bool) {
    let mut children_committed = 0;
    for seed in seeds_of_every_hash(8..12) {
        let placed = |_| Options { top_only: true, ..Options::default() };
        children_committed += live(&mut Draw::new(seed), &[1, 2, 3].map(placed), 3, squashes).await;
    }
    assert!(children_committed > 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn drawn_pipelines_on_whole_bases() {
    on_whole_bases(false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn drawn_pipelines_on_two_holders_and_a_follower() {
    on_two_holders_and_a_follower(false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn drawn_squashes_on_whole_bases() {
    on_whole_bases(true).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn drawn_squashes_on_two_holders_and_a_follower() {
    on_two_holders_and_a_follower(true).await;
}
