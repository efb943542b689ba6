//! How far a store has got in the log, and who is in the cluster at that point.

use crate::{
    Member, ReplicaConfig, Role,
    schema::{
        codec,
        consensus::{self, Action, Entry, LogId, MemberChange, Voters},
        goal::Goal,
        histories::{Declared, Histories},
        identities::{Identities, IdentityEntry},
        leaps,
        registry::Registry,
        voter_sets::VoterSets,
    },
};
use forkwood_control::{Custody, Limit, Map};
use forkwood_store::{BlockSet, ClusterVersion, Command, Floor, Inventory, Setting, Stock, Store};
use forkwood_trees::{BlockNumber, Code, Result, ServerId};
use openraft::{BasicNode, LogIdOptionExt};
use serde::{Deserialize, Serialize};
use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// Starts a stamp that has a [`Custody`]. Any other starts with an `Option`, which is 0 or 1.
const CUSTODY_TAG: u8 = 2;

/// How far the log has been applied. It is saved as the store's stamp, so it is never ahead of the
/// data or behind it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Position {
    /// `None` while the server has no state.
    pub last: Option<LogId>,
    pub cluster: String,
    /// A digest of the state that the cluster was founded on. Empty without a state.
    pub founding: Vec<u8>,
    /// Only keeps its place in a stamp. Versions up to 0.3.0 listed where the numbers leapt.
    leaps: Vec<LogId>,
    pub voters: Voters,
    pub followers: BTreeMap<ServerId, String>,
    /// Follows the rest in a stamp, and is left out while empty, as it is in those of format 1.
    #[serde(skip)]
    changes: Changes,
    /// The members that keep an archive. Follows `changes` in a stamp, and is left out while empty.
    #[serde(skip)]
    pub archives: BTreeSet<ServerId>,
    /// Follows `archives` in a stamp, and is left out while empty.
    #[serde(skip)]
    pub registry: Registry,
    /// Ends a stamp, once an entry has changed it. Its floor comes first, so that a rise does not
    /// save the holdings again.
    #[serde(skip)]
    pub map: Arc<Map>,
    /// Once it is in use it comes right after `last` in a stamp, since it changes more often than the
    /// rest, and a store saves a stamp only up to its last change.
    #[serde(skip)]
    pub custody: Arc<Custody>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Changes {
    /// `None` once `voters` meet it.
    goal: Option<Goal>,
    /// Where removed voters were. Configs go on naming these addresses.
    former: BTreeSet<(ServerId, String)>,
}

impl Position {
    /// Where every founder starts: past one entry that names the voters.
    pub fn founding(
        config: &ReplicaConfig,
        store: &Store,
        version: ClusterVersion,
    ) -> Result<Self> {
        let voters: BTreeMap<_, _> = config
            .members
            .iter()
            .filter(|member| member.role == Role::Voter)
            .map(|member| (member.id, BasicNode::new(&member.address)))
            .collect();
        let chain = store.chain();
        let state =
            (store.genesis().to_shared_toml(), chain.tip, chain.finalized, chain.next_number);
        let agreed = (state, chain.history_blocks, voters.keys().collect::<Vec<_>>());
        let mut agreed = codec::encode(&agreed);
        let sizes = Vec::from_iter(chain.oldest.trees.iter().map(|tree| tree.size));
        let map = config.first_holders.map(store.genesis(), chain.oldest.number, &sizes)?;
        if map != Map::default() {
            agreed.extend(codec::encode(&map));
        }
        if !store.genesis().aztec_padding {
            agreed.extend(b"refuses padding");
        }
        if !version.is_first() {
            agreed.extend(codec::encode(&version));
        }
        let last = Some(consensus::founding_entry());
        Ok(Self {
            last,
            cluster: config.cluster.clone(),
            founding: blake3::hash(&agreed).as_bytes()[..16].to_vec(),
            leaps: Vec::new(),
            voters: Voters::new(last, voters.into()),
            followers: BTreeMap::new(),
            changes: Changes::default(),
            archives: BTreeSet::new(),
            registry: Registry {
                version,
                identities: Identities::founding(),
                ..Registry::default()
            },
            map: map.into(),
            custody: Arc::default(),
        })
    }

    /// Reads a store's stamp, and refuses a store that is not of this cluster.
    pub fn of(store: &Store, config: &ReplicaConfig) -> Result<Self> {
        Self::of_stamp(&store.stamp(), config)
    }

    /// [`Position::of`] the store with this stamp.
    pub fn of_stamp(stamp: &[u8], config: &ReplicaConfig) -> Result<Self> {
        let dir = config.data_dir.display();
        if stamp.is_empty() {
            let message = format!("{dir} holds a store that was never part of a cluster");
            return Err(Code::InvalidArgument.because(message));
        }
        let position = Self::from_stamp(stamp)?;
        if position.cluster != config.cluster {
            let (found, wanted) = (&position.cluster, &config.cluster);
            let message = format!("{dir} belongs to the cluster `{found}`, not to `{wanted}`");
            return Err(Code::InvalidArgument.because(message));
        }
        Ok(position)
    }

    /// The number of entries applied, which is also the index of the next one.
    pub fn applied(&self) -> u64 {
        self.last.next_index()
    }

    pub fn stamp(&self) -> Vec<u8> {
        if self.custody.version() == 0 {
            return self.stamp_without_custody();
        }
        let rest = Self { last: None, ..self.clone() }.stamp_without_custody();
        [codec::encode(&(CUSTODY_TAG, self.last, &self.custody)), rest].concat()
    }

    fn stamp_without_custody(&self) -> Vec<u8> {
        let Self { changes, archives, registry, map, .. } = self;
        if !map.removed.is_empty() {
            codec::encode(&(self, changes, archives, registry.to_json(), map, &map.removed))
        } else if **map != Map::default() {
            codec::encode(&(self, changes, archives, registry.to_json(), map))
        } else if *registry != Registry::default() {
            codec::encode(&(self, changes, archives, registry.to_json()))
        } else if !archives.is_empty() {
            codec::encode(&(self, changes, archives))
        } else if *changes != Changes::default() {
            codec::encode(&(self, changes))
        } else {
            codec::encode(self)
        }
    }

    pub fn from_stamp(mut stamp: &[u8]) -> Result<Self> {
        const WHAT: &str = "the store's stamp";
        let has_custody = stamp.first() == Some(&CUSTODY_TAG);
        let head: Option<(u8, _, _)> =
            has_custody.then(|| codec::take(WHAT, &mut stamp)).transpose()?;
        let mut position: Self = codec::take(WHAT, &mut stamp)?;
        if let Some(head) = head {
            (_, position.last, position.custody) = head;
        }
        if !stamp.is_empty() {
            position.changes = codec::take(WHAT, &mut stamp)?;
        }
        if !stamp.is_empty() {
            position.archives = codec::take(WHAT, &mut stamp)?;
        }
        if !stamp.is_empty() {
            position.registry = Registry::from_json(&codec::take::<String>(WHAT, &mut stamp)?)?;
        }
        if !stamp.is_empty() {
            position.map = codec::take(WHAT, &mut stamp)?;
        }
        if !stamp.is_empty() {
            Arc::make_mut(&mut position.map).removed = codec::take(WHAT, &mut stamp)?;
        }
        Ok(position)
    }

    /// How much applied log a voter keeps, if its config says `configured`.
    pub fn log_keep_bytes(&self, configured: u64) -> u64 {
        self.registry.limits.get(&Limit::LogKeepBytes).copied().unwrap_or(configured)
    }

    pub fn goal(&self) -> Goal {
        self.changes.goal.clone().unwrap_or_else(|| Goal::of(&self.voters))
    }

    /// Every set of voters that the cluster has had, or has been asked to have.
    pub fn voter_sets(&self) -> VoterSets {
        let kept = &self.registry.voter_sets;
        let earlier = match kept.is_empty() && self.membership() > 0 {
            true => VoterSets::possible_before(&self.voters.voter_ids().collect()),
            false => kept.clone(),
        };
        earlier.with(self.voters.get_joint_config().clone()).with([self.goal().voter_ids()])
    }

    /// The index of the entry that named the voters. It is 0 for the founders.
    pub fn membership(&self) -> u64 {
        self.voters.log_id().index().unwrap_or(0)
    }

    /// The position after `entry`, and what the entry asks of the store. `is_repeat` says that it
    /// changes the members under an attempt that has a verdict already.
    pub fn after<'a>(&self, entry: &'a Entry, is_repeat: bool) -> (Self, Cow<'a, Command>) {
        let mut next = Self { last: Some(entry.log_id), ..self.clone() };
        next.registry.unheard_voters = self.unheard_voters();
        if let Some(voters) = consensus::voters(entry) {
            next.set_voters(voters);
        }
        let command = match consensus::submission(entry).map(|submission| &submission.action) {
            Some(Action::Chain(command)) => Cow::Borrowed(command),
            Some(Action::AddFollower { id, address }) => {
                next.followers.insert(*id, address.clone());
                Cow::Owned(Command::Nothing)
            }
            Some(&Action::Enlist { id, ref address, is_archive }) => {
                next.followers.insert(id, address.clone());
                let is_of_an_earlier_release = next.registry.enlisted.insert(id)
                    && self.possible_archives().contains(&id)
                    && !self.registry.named_archives.contains(&id);
                if is_of_an_earlier_release && self.registry.histories_of(id).is_none() {
                    next.registry.histories.insert(id, Histories::untold());
                }
                next.registry.named_archives.extend(is_archive.then_some(id));
                next.archives.extend(is_archive.then_some(id));
                Cow::Owned(Command::Nothing)
            }
            Some(&Action::ExpectArchive { id, ref address }) => {
                next.expect_archive(id, address);
                Cow::Owned(Command::Nothing)
            }
            Some(&Action::ExpectHistory { id, ref address }) => {
                next.expect_archive(id, address);
                // It may have been first, and have told of a history on an empty mount point.
                if next.registry.expected_histories.insert(id) {
                    next.registry.histories.entry(id).or_default().expect_first();
                }
                Cow::Owned(Command::Nothing)
            }
            Some(&Action::Demote { id }) => {
                if let Some(node) = self.voters.get_node(&id).filter(|_| self.is_newcomer(id)) {
                    next.followers.insert(id, node.addr.clone());
                    next.changes.goal =
                        self.goal().after(&MemberChange { add: None, remove: Some(id) });
                }
                Cow::Owned(Command::Nothing)
            }
            Some(Action::RemoveFollower { id }) => {
                next.followers.remove(id);
                Cow::Owned(Command::Nothing)
            }
            Some(&Action::SetArchive { id, is_archive }) => {
                next.registry.unheard_voters.iter_mut().for_each(|all| _ = all.remove(&id));
                next.archives.remove(&id);
                next.archives.extend(is_archive.then_some(id));
                Cow::Owned(Command::Nothing)
            }
            Some(&Action::ArchivedFrom { id, first }) => {
                let oldest = next.registry.archived_from.entry(id).or_insert(first);
                *oldest = first.min(*oldest);
                Cow::Owned(Command::Nothing)
            }
            Some(Action::Archived { id, declared }) => {
                next.note_history(*id, |known| known.after(declared, None));
                Cow::Owned(Command::Nothing)
            }
            Some(Action::HistoryHad { id, declared, intake }) => {
                next.note_history(*id, |known| known.after_first_intake(declared, intake));
                Cow::Owned(Command::Nothing)
            }
            Some(Action::HistoryHas { id, declared, intake }) => {
                next.note_history(*id, |known| known.after(declared, Some(intake)));
                Cow::Owned(Command::Nothing)
            }
            Some(Action::HistoryTakes { id, history, blocks }) => {
                next.registry.histories.entry(*id).and_modify(|it| it.announce(*history, blocks));
                Cow::Owned(Command::Nothing)
            }
            Some(Action::Custody(entry)) => {
                Arc::make_mut(&mut next.custody).apply(entry);
                Cow::Owned(Command::Nothing)
            }
            // `effect` changes the holds, since that needs the finalized height.
            Some(Action::HoldHead(_)) => Cow::Owned(Command::Nothing),
            Some(Action::Identity(entry)) => {
                next.registry.identities.apply(entry);
                // An operator may have made it a voter again.
                if let (IdentityEntry::Forget(id, _), Some(pins)) =
                    (entry, &mut next.registry.identities.pins)
                    && !self.is_voter(*id)
                {
                    pins.close(*id);
                }
                Cow::Owned(Command::Nothing)
            }
            Some(Action::Revoke { names, by }) => {
                if by.as_ref().is_none_or(|by| self.registry.revoked.check(by).is_ok()) {
                    next.registry.revoked.add(names);
                }
                Cow::Owned(Command::Nothing)
            }
            // The applier changes the map, since that needs the window.
            Some(&Action::Control { attempt, ref entry }) => {
                if let (forkwood_control::Entry::Set(settings), false) = (entry, is_repeat) {
                    forkwood_control::Setting::apply_to_limits(settings, &mut next.registry.limits);
                    if !self.map.is_spread() {
                        next.registry.chosen.note(settings);
                    }
                }
                if let (&forkwood_control::Entry::GiveUp(id), Some(_), false) =
                    (entry, attempt, is_repeat)
                {
                    next.registry.identities.note_removal(id);
                }
                Cow::Owned(match attempt {
                    Some(attempt) => Command::Administer { attempt, setting: Setting::Members },
                    None => Command::Nothing,
                })
            }
            Some(&Action::RaiseClusterVersion { attempt, version }) => {
                if !is_repeat {
                    next.registry.version = version.max(self.registry.version);
                }
                Cow::Owned(Command::Administer { attempt, setting: Setting::Members })
            }
            Some(&Action::ChangeMembers { attempt, ref change }) => {
                Cow::Owned(match self.goal().after(change).filter(|_| !is_repeat) {
                    Some(goal) => {
                        next.changes.goal = Some(goal);
                        // A newcomer that is dismissed may try again.
                        if let Some(id) = change.remove.filter(|id| self.keeps(*id)) {
                            next.registry.identities.note_removal(id);
                        }
                        next.followers.retain(|id, _| Some(*id) != change.remove);
                        Command::Administer { attempt, setting: Setting::Members }
                    }
                    None => Command::Fence { attempt },
                })
            }
            None => Cow::Owned(match self.numbers_skipped_by(entry.log_id) {
                0 => Command::Nothing,
                count if BlockNumber(count).serial() == 0 => {
                    Command::SkipSeries { count: BlockNumber(count).series() }
                }
                count => Command::SkipNumbers { count },
            }),
        };
        next.changes.goal.take_if(|goal| goal.next_step(&next.voters).is_none());
        if next.voters != self.voters || next.changes.goal != self.changes.goal {
            next.registry.voter_sets = self.voter_sets();
        }
        // A follower that is being made a voter is listed once.
        let is_demoted = |id| next.changes.goal.as_ref().is_some_and(|it| it.dismisses(id));
        next.followers.retain(|id, _| next.voters.get_node(id).is_none() || is_demoted(*id));
        next.archives
            .retain(|id| next.followers.contains_key(id) || next.voters.get_node(id).is_some());
        if let Some(unheard) = &mut next.registry.unheard_voters {
            unheard.retain(|id| next.voters.get_node(id).is_some());
        }
        next.registry.enlisted.retain(|id| next.followers.contains_key(id));
        next.registry.archived_from.retain(|id, _| next.archives.contains(id));
        next.registry.histories.retain(|id, _| next.archives.contains(id));
        let ended = next.registry.identities.ended(|leaver| next.members_without(leaver));
        next.registry.revoked.add(&ended);
        (next, command)
    }

    /// How far the block numbers leap at the next entry.
    pub fn numbers_skipped_by(&self, next: LogId) -> u64 {
        leaps::numbers_between(self.last, next)
    }

    fn note_history(&mut self, id: ServerId, change: impl FnOnce(Histories) -> Histories) {
        let known = self.registry.histories_of(id).unwrap_or_default();
        self.registry.histories.insert(id, change(known));
        self.registry.archived_from.remove(&id);
    }

    fn expect_archive(&mut self, id: ServerId, address: &str) {
        if self.registry.named_archives.insert(id) && !self.member_ids().contains(&id) {
            self.followers.insert(id, address.into());
            self.archives.insert(id);
        }
    }

    fn set_voters(&mut self, voters: Voters) {
        let former = &mut self.changes.former;
        former.extend(self.voters.nodes().map(|(id, node)| (*id, node.addr.clone())));
        former.retain(|(id, at)| voters.get_node(id).is_none_or(|node| node.addr != *at));
        self.voters = voters;
    }

    /// Those that have not come back, whether as voters, to catch up or as followers.
    pub fn removed_voters(&self) -> impl Iterator<Item = ServerId> {
        let former = self.changes.former.iter().map(|(id, _)| *id);
        former.filter(|id| self.voters.get_node(id).is_none() && !self.followers.contains_key(id))
    }

    /// A config overrides the log, unless it only names the place of a voter since removed.
    pub fn address_of(&self, id: ServerId, config: &ReplicaConfig) -> Option<String> {
        let is_former = |at: &&String| self.changes.former.contains(&(id, (*at).clone()));
        (config.address_of(id).filter(|at| !is_former(at)))
            .or_else(|| self.voters.get_node(&id).map(|node| &node.addr))
            .or_else(|| self.followers.get(&id))
            .or_else(|| self.map.holders.get(&id).map(|holder| &holder.site.address))
            .cloned()
    }

    /// The voters, then the followers, each by id. An archive that is not a voter yet comes last, as
    /// a follower, or clients would take its blocks for pruned.
    pub fn members(&self) -> impl Iterator<Item = Member> {
        let member = |id: &ServerId, address: &String, role| Member {
            id: *id,
            address: address.clone(),
            role,
        };
        let voters = self.voters.nodes().filter(|(id, _)| self.is_voter(**id));
        let archives = self
            .voters
            .nodes()
            .filter(|(id, _)| !self.is_voter(**id) && self.archives.contains(id))
            .filter(|(id, _)| !self.followers.contains_key(id));
        let followers = self.followers.iter().chain(archives.map(|(id, node)| (id, &node.addr)));
        voters
            .map(move |(id, node)| member(id, &node.addr, Role::Voter))
            .chain(followers.map(move |(id, at)| member(id, at, Role::Follower)))
    }

    pub fn member_ids(&self) -> BTreeSet<ServerId> {
        self.voters.voter_ids().chain(self.followers.keys().copied()).collect()
    }

    /// The servers on which the cluster counts.
    pub fn counted_on(&self) -> BTreeSet<ServerId> {
        let kept = self.map.holders.iter().filter(|(_, it)| !it.is_given_up).map(|(&id, _)| id);
        kept.filter(|&id| self.map.counts_on(id)).chain(self.member_ids()).collect()
    }

    /// A removed voter is needed until the change ends, and only an operator makes it one again. As
    /// anything else it may have let itself back in.
    fn members_without(&self, leaver: ServerId) -> BTreeSet<ServerId> {
        let others = self.counted_on().into_iter().filter(|id| *id != leaver);
        others.chain(self.voters.voter_ids()).chain(self.goal().voter_ids()).collect()
    }

    /// The members that obey the map's floor.
    pub fn fork_servers(&self) -> impl Iterator<Item = ServerId> {
        let obeys = |it: &Member| it.role == Role::Voter || !self.archives.contains(&it.id);
        self.members().filter(obeys).map(|member| member.id)
    }

    /// The floor that a member's store must obey, unless it is an archive without a vote.
    pub fn floor_for(&self, store: &Store) -> Option<Floor> {
        // A server that migrates reads the old parts, which are folded no further.
        let lacks_leaves = store.is_top_only() || store.share().is_some();
        let obeys = if lacks_leaves { self.map.is_spread() } else { self.map.has_floor() };
        obeys.then_some(Floor { fold_to: self.map.floor.fold_to, drop_to: self.map.floor.drop_to })
    }

    /// The layers that the floor keeps, and that this store has folded away, as an archive's state
    /// has. One that folds by itself is about to lack them all.
    pub fn lacked_layers(&self, store: &Store) -> Option<BlockSet> {
        let mut lacked = BlockSet::after(self.floor_for(store)?.drop_to);
        if store.obeys_floors() {
            lacked = lacked.without(&BlockSet::after(store.folded()));
        }
        (!lacked.is_empty()).then_some(lacked)
    }

    /// The archives that this server was founded with, and that the log has yet to expect.
    pub fn unnamed_archives(&self, config: &ReplicaConfig) -> Vec<Member> {
        let mut first = config.first_holders.archives.clone();
        first.retain(|id, _| !self.registry.expected_histories.contains(id));
        first
            .into_iter()
            .map(|(id, address)| Member { id, address, role: Role::Follower })
            .collect()
    }

    /// The voters that have yet to say whether they keep a history: those from a change by a release
    /// that kept no sets of voters, under which an archive may have become one with no word in the
    /// log. `None` while the founders vote. It is worked out once, since later sets could mislead.
    fn unheard_voters(&self) -> Option<BTreeSet<ServerId>> {
        let (sets, all) = (&self.registry.voter_sets, self.voters.nodes().map(|(id, _)| *id));
        self.registry.unheard_voters.clone().or_else(|| match sets.is_empty() {
            true => (self.membership() > 0).then(|| all.collect()),
            false => Some(&sets.maybe_from_before() & &all.collect()),
        })
    }

    pub fn is_unheard_voter(&self, id: ServerId) -> bool {
        self.unheard_voters().is_some_and(|all| all.contains(&id))
    }

    /// The archives, and the members that have yet to say that they are none. A follower that holds
    /// extents has run a release in which an archive says so.
    pub fn possible_archives(&self) -> BTreeSet<ServerId> {
        let unknown = self.followers.keys().filter(|id| !self.registry.enlisted.contains(id));
        let unknown = unknown.filter(|id| !self.map.holders.contains_key(id));
        let voters = self.unheard_voters().into_iter().flatten();
        unknown.chain(&self.archives).copied().chain(voters).collect()
    }

    /// All that a server may have in its histories, on any volume: by the log, and by what it has
    /// `shown` just now. Reads, removals, backups, restores and `verify` all go by this.
    pub fn may_have(&self, id: ServerId, shown: Option<&Inventory>) -> Stock {
        // A voter that has replayed the old change of voters never learns that it is doubted.
        let is_believed = shown.is_some() && self.is_unheard_voter(id);
        let is_doubted =
            self.archives.contains(&id) || !is_believed && self.possible_archives().contains(&id);
        match (self.registry.histories_of(id), shown.and_then(Declared::of).zip(shown)) {
            (known, Some((declared, shown))) => {
                known.unwrap_or_default().stock_beside(&declared, &shown.intake)
            }
            (Some(known), None) => known.stock(),
            (None, None) if is_doubted => Stock::of(BlockSet::since(BlockNumber::default())),
            (None, None) => Stock::default(),
        }
    }

    /// Whether `id` is a holder or a removed one, and no fork server.
    pub fn only_holds(&self, id: ServerId) -> bool {
        (self.map.holders.contains_key(&id) || self.map.removed.contains(&id))
            && self.voters.get_node(&id).is_none()
            && !self.followers.contains_key(&id)
    }

    /// Whether `id` is a member, and no command has asked for its removal.
    pub fn keeps(&self, id: ServerId) -> bool {
        self.followers.contains_key(&id)
            || (self.is_voter(id) && self.goal().voter_ids().contains(&id))
    }

    /// Whether `id` has become a member, or a voter that is to catch up, since `before`.
    pub fn admits(&self, id: ServerId, before: &Self) -> bool {
        let place = |at: &Self| (at.keeps(id), at.voters.get_node(&id).is_some());
        !before.keeps(id) && place(self) > place(before)
    }

    /// Whether `id` gets the voters' log, though no command has made it one of them.
    pub fn is_newcomer(&self, id: ServerId) -> bool {
        self.voters.get_node(&id).is_some()
            && !self.is_voter(id)
            && !self.goal().voter_ids().contains(&id)
    }

    pub fn is_voter(&self, id: ServerId) -> bool {
        self.voters.voter_ids().any(|voter| voter == id)
    }
}
