//! Each rule of proposals by itself: ids and twins, secrecy, depth, leases, pins and memory.

use crate::net::{Net, eventually};
use crate::world::{Pair, World};
use forkwood_store::ProposalUse::{Commit, Look};
use forkwood_store::{
    AdmitCopy, Command, CopyRoom, Fork, Loss, NoPeers, Options, Owner, Share, Store,
};
use forkwood_transfer::peers::{Request, decode};
use forkwood_trees::{
    Answer, AttemptId, BlockNumber, Code, Denial, Denials, Field, Genesis, LeafIndex,
    MAX_PROPOSAL_DEPTH, Op, ProposalId, Read, Result, ServerId, SharedKeys, TreeId, Write,
};
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

fn nullifiers(keys: Range<u64>) -> Op {
    Write::default().with(TreeId::NULLIFIERS, keys.map(Field::from_noise)).into()
}

fn committer(name: &str) -> Owner {
    Owner::Builder(name.into())
}

async fn seal(pair: &mut Pair, keys: Range<u64>) -> ProposalId {
    pair.run(&[nullifiers(keys)]).await;
    pair.fork.seal().await.unwrap().id
}

async fn commit(store: &Store, id: ProposalId) -> Result<u64, Code> {
    let committed = async { store.proposal(id).await?.commit(vec![]).await };
    committed.await.map(|block| block.number.0).map_err(|error| error.code)
}

async fn fork_as(store: &Store, id: ProposalId, owner: Owner) -> Result<Fork, Code> {
    let found = store.proposal_for(id, owner, &Share::default()).await;
    found.and_then(|proposal| proposal.fork()).map_err(|error| error.code)
}

/// Stands in for a log by which every silent server is out.
async fn judge(denials: Denials) -> Result<Loss> {
    let is_any_out = denials.values().any(|denial| *denial == Denial::Silent);
    Ok(if is_any_out { Loss::Presumed } else { Loss::Certain })
}

/// The error of a look at the proposal, on a store that applies its own entries.
async fn look(store: &Store, id: ProposalId) -> Option<Code> {
    let submit = async |command| store.apply(vec![], &command, &NoPeers).await?;
    let share = Share::default();
    let found = store.proposal_or_give_up(id, Look, committer("next"), &share, judge, submit);
    found.await.err().map(|error| error.code)
}

async fn publish(store: &Store, id: ProposalId) {
    let share = Share::default();
    store.proposal(id).await.unwrap().publish(&share).await.unwrap();
}

#[tokio::test]
async fn a_child_loses_when_its_parent_s_twin_is_committed() {
    let world = World::new(&Genesis::default(), 8);
    let (mut first, mut twin) = (world.fork_tip(), world.fork_tip());
    let (parent, child) = (seal(&mut first, 1..50).await, seal(&mut first, 50..90).await);
    let (other, other_child) = (seal(&mut twin, 1..50).await, seal(&mut twin, 50..90).await);
    assert_eq!(commit(world.store(), other_child).await, Err(Code::StaleBase));
    assert_eq!(commit(world.store(), other).await, Ok(1));
    for loser in [parent, child] {
        assert_eq!(commit(world.store(), loser).await, Err(Code::StaleBase));
    }
    assert_eq!(commit(world.store(), other_child).await, Ok(2));
    first.read_all().await;
    twin.read_all().await;
}

#[tokio::test]
async fn a_proposal_commits_once_whatever_is_rewound_archived_or_restarted() {
    let mut world = World::new(&Genesis::default(), 8);
    let mut pair = world.fork_tip();
    let first = seal(&mut pair, 1..9).await;
    assert_eq!(commit(world.store(), first).await, Ok(1));
    world.record(&mut pair.state, vec![]);
    let second = seal(&mut pair, 9..20).await;
    assert_eq!(commit(world.store(), second).await, Ok(2));
    world.record(&mut pair.state, vec![]);
    world.rewind(BlockNumber(2), BlockNumber(1)).await;
    for _ in 0..3 {
        assert_eq!(commit(world.store(), first).await, Ok(1));
        assert_eq!(commit(world.store(), second).await, Err(Code::StaleBase));
        world.store().prune().await.unwrap();
        world.restart();
    }
    let mut again = fork_as(world.store(), first, Owner::Local).await.unwrap();
    assert_eq!(world.store().commit(&mut again, vec![]).await.unwrap().number, BlockNumber(3));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_proposal_is_secret_until_it_is_published_and_later_writes_stay_so() {
    let (worlds, net) = ([0, 1].map(|_| World::new(&Genesis::default(), 8)), Net::default());
    (1..).zip(&worlds).for_each(|(id, world)| net.join(ServerId(id), world.store()));
    let (home, mut pair) = (worlds[0].store(), worlds[0].fork_tip());
    pair.fork.set_owner(committer("builder")).unwrap();
    let [first, second] = [seal(&mut pair, 1..9).await, seal(&mut pair, 9..20).await];
    let (state, third) = (pair.state.clone(), seal(&mut pair, 20..30).await);
    let strangers = || [Owner::Reader("reader".into()), committer("rival")];
    assert!(fork_as(home, first, committer("builder")).await.is_ok());
    for (world, stranger) in worlds.iter().flat_map(|it| strangers().map(|who| (it, who))) {
        assert_eq!(fork_as(world.store(), first, stranger).await.err(), Some(Code::ForkNotFound));
    }

    publish(home, second).await;
    for (world, stranger) in worlds.iter().flat_map(|it| strangers().map(|who| (it, who))) {
        assert!(fork_as(world.store(), first, stranger.clone()).await.is_ok());
        let refused = fork_as(world.store(), third, stranger.clone()).await;
        assert_eq!(refused.err(), Some(Code::ForkNotFound));
        let fork = fork_as(world.store(), second, stranger).await.unwrap();
        let mut guess = Pair { fork, state: state.clone() };
        let before = guess.fork.holdings();
        guess.run(&[nullifiers(20..30)]).await;
        let builder_s = pair.fork.holdings();
        let new =
            guess.fork.holdings().into_iter().filter(|it| !before.iter().any(|b| b.id == it.id));
        assert!(new.into_iter().any(|it| builder_s.iter().all(|other| other.id != it.id)));
        guess.read_all().await;
    }
    net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_published_proposal_outlives_its_server_and_a_secret_one_does_not() {
    let (worlds, net) = ([0, 1, 2, 3].map(|_| World::new(&Genesis::default(), 8)), Net::default());
    (1..).zip(&worlds).for_each(|(id, world)| net.join(ServerId(id), world.store()));
    let mut pair = worlds[0].fork_tip();
    seal(&mut pair, 1..9).await;
    let published = seal(&mut pair, 9..20).await;
    let (state, secret) = (pair.state.clone(), seal(&mut pair, 20..30).await);
    publish(worlds[0].store(), published).await;
    eventually("it has a spare copy", async || worlds[1].store().stats().proposals == 2).await;
    net.leave(ServerId(1)).await;
    let fork = fork_as(worlds[3].store(), published, committer("next")).await.unwrap();
    Pair { fork, state }.read_all().await;
    assert_eq!(look(worlds[3].store(), secret).await, Some(Code::ForkNotFound));
    net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_proposal_is_called_lost_while_a_server_that_may_have_it_cannot_be_asked() {
    let (worlds, net) = ([0, 1, 2].map(|_| World::new(&Genesis::default(), 8)), Net::default());
    (1..).zip(&worlds[..2]).for_each(|(id, world)| net.join(ServerId(id), world.store()));
    let mut pair = worlds[0].fork_tip();
    let [published, secret] = [seal(&mut pair, 1..9).await, seal(&mut pair, 9..20).await];
    publish(worlds[0].store(), published).await;
    net.join(ServerId(3), worlds[2].store());
    let code = async |id| fork_as(worlds[2].store(), id, committer("next")).await.err();
    *net.hook.lock() = Some(Arc::new(|peer, _| {
        let cut = Err(Code::Unavailable.because("its connection broke"));
        Box::pin(std::future::ready(if peer == ServerId(2) { cut } else { Ok(()) }))
    }));
    assert_eq!(code(secret).await, code(ProposalId(secret.0 ^ 1)).await, "it gives a secret away");
    net.leave(ServerId(1)).await;
    assert_eq!(code(published).await, Some(Code::Unavailable));
    net.hook.lock().take();
    assert_eq!(code(published).await, None);
    assert_eq!(look(worlds[2].store(), secret).await, Some(Code::ForkNotFound));
    net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_proposal_whose_holder_is_away_is_called_lost_only_once_the_log_has_given_it_up() {
    let (worlds, net) = ([0, 1, 2].map(|_| World::new(&Genesis::default(), 8)), Net::default());
    let [holder, asked, other] = worlds.each_ref().map(World::store);
    let mut pair = worlds[0].fork_tip();
    let [parent, child] = [seal(&mut pair, 1..9).await, seal(&mut pair, 9..20).await];
    publish(holder, child).await;
    let in_flight = holder.proposal(parent).await.unwrap();
    let in_flight = in_flight.commit_command(AttemptId(1), vec![]).await.unwrap();
    (1..).zip(&worlds).for_each(|(id, world)| net.join(ServerId(id), world.store()));
    let secrets = [
        seal(&mut worlds[1].fork_tip(), 20..30).await,
        seal(&mut worlds[2].fork_tip(), 30..40).await,
    ];
    *net.away.lock() = Some(ServerId(1));

    let log = parking_lot::Mutex::new(Vec::new());
    let submit = async |command: Command| {
        log.lock().push(command.clone());
        other.apply(vec![], &command, &NoPeers).await?.unwrap_err();
        asked.apply(vec![], &command, &NoPeers).await?
    };
    let no_majority = async |_| Err(Code::OutcomeUnknown.because("there is no leader"));
    let share = Share::default();
    let in_doubt = asked
        .proposal_or_give_up(parent, Look, committer("next"), &share, judge, no_majority)
        .await;
    assert_eq!(in_doubt.err().unwrap().code, Code::Unavailable);
    for id in [parent, secrets[0], secrets[1]].repeat(2) {
        let found =
            asked.proposal_or_give_up(id, Look, committer("next"), &share, judge, &submit).await;
        assert_eq!(found.err().unwrap().code, Code::ForkNotFound);
    }
    assert_eq!(log.lock().len(), 3, "a secret looks like any other id, and a repeat logs nothing");
    for proposal in [parent, secrets[0]] {
        let stand_in = ProposalId(Command::GiveUp { proposal }.attempt().unwrap().0);
        let found = asked
            .proposal_or_give_up(stand_in, Look, committer("next"), &share, judge, &submit)
            .await;
        assert_eq!(found.err().unwrap().code, Code::ForkNotFound);
        assert_eq!(log.lock().len(), 3, "the log shows whether a stand-in has been used");
    }
    assert!(asked.proposal(secrets[0]).await.is_ok() && other.proposal(secrets[1]).await.is_ok());

    // Its holder is back, and has yet to catch up.
    net.away.lock().take();
    assert_eq!(fork_as(asked, parent, Owner::Local).await.err(), Some(Code::ForkNotFound));
    let entries = log.lock().clone();
    for command in &entries {
        holder.apply(vec![], command, &NoPeers).await.unwrap().unwrap_err();
    }
    for store in [holder, asked] {
        let verdict = store.apply(vec![], &in_flight, &NoPeers).await.unwrap();
        assert_eq!(verdict.unwrap_err().code, Code::ForkNotFound);
        for id in [parent, child] {
            assert_eq!(fork_as(store, id, Owner::Local).await.err(), Some(Code::ForkNotFound));
        }
    }
    net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_commit_is_told_that_a_proposal_is_lost_only_once_no_earlier_commit_can_win() {
    let (mut worlds, net) = ([0, 1].map(|_| World::new(&Genesis::default(), 8)), Net::default());
    let mut in_flight = Vec::new();
    for attempt in 1..=2 {
        let id = seal(&mut worlds[0].fork_tip(), 1..9).await;
        let held = worlds[0].store().proposal(id).await.unwrap();
        in_flight.push((id, held.commit_command(AttemptId(attempt), vec![]).await.unwrap()));
    }
    let [(late, late_commit), (early, early_commit)] = in_flight.try_into().unwrap();
    worlds[0].restart();
    (1..).zip(&worlds).for_each(|(id, world)| net.join(ServerId(id), world.store()));
    let [asked, other] = worlds.each_ref().map(World::store);
    let secrets = [
        seal(&mut worlds[0].fork_tip(), 20..30).await,
        seal(&mut worlds[1].fork_tip(), 30..40).await,
    ];
    let (entries, share) = (parking_lot::Mutex::new(0), Share::default());
    let submit = async |command: Command| {
        *entries.lock() += 1;
        let _same_verdict = other.apply(vec![], &command, &NoPeers).await?;
        asked.apply(vec![], &command, &NoPeers).await?
    };
    let code = async |id, purpose| {
        let found =
            asked.proposal_or_give_up(id, purpose, committer("next"), &share, judge, &submit);
        found.await.err().map(|error| error.code)
    };

    assert_eq!((code(late, Look).await, *entries.lock()), (Some(Code::ForkNotFound), 0));
    assert_eq!(code(late, Commit).await, Some(Code::ForkNotFound));
    let verdict = submit(late_commit).await.map(|block| block.number);
    assert_eq!(verdict.map_err(|error| error.code), Err(Code::ForkNotFound));

    *entries.lock() = 0;
    for id in [secrets[0], secrets[1], ProposalId(secrets[0].0 ^ 1)].repeat(2) {
        assert_eq!(code(id, Commit).await, Some(Code::ForkNotFound));
    }
    assert_eq!(*entries.lock(), 3, "a secret looks like any other id, and a repeat logs nothing");
    assert!(asked.proposal(secrets[0]).await.is_ok() && other.proposal(secrets[1]).await.is_ok());

    let no_majority = async |_| Err(Code::OutcomeUnknown.because("there is no leader"));
    let found =
        asked.proposal_or_give_up(early, Commit, committer("next"), &share, judge, no_majority);
    assert_eq!(found.await.err().unwrap().code, Code::Unavailable);
    let overtaken = async |command| {
        submit(early_commit).await.unwrap();
        submit(command).await
    };
    let found =
        asked.proposal_or_give_up(early, Commit, committer("next"), &share, judge, overtaken);
    assert_eq!(found.await.unwrap().describe().block, Some(BlockNumber(1)));
    net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_makers_commit_of_a_secret_is_told_that_it_is_lost_only_once_it_cannot_win() {
    let (worlds, net) = ([0, 1].map(|_| World::new(&Genesis::default(), 8)), Net::default());
    (1..).zip(&worlds).for_each(|(id, world)| net.join(ServerId(id), world.store()));
    let [home, other] = worlds.each_ref().map(World::store);
    let mut pair = worlds[0].fork_tip();
    pair.fork.set_owner(committer("maker")).unwrap();
    let id = seal(&mut pair, 1..9).await;
    let held = home.proposal(id).await.unwrap();
    let in_flight = held.commit_command(AttemptId(1), vec![]).await.unwrap();
    let submit = async |command: Command| {
        let _same_verdict = other.apply(vec![], &command, &NoPeers).await?;
        home.apply(vec![], &command, &NoPeers).await?
    };
    let share = Share::default();
    let code = async |store: &Store| {
        let found =
            store.proposal_or_give_up(id, Commit, committer("maker"), &share, judge, &submit);
        found.await.err().map(|error| error.code)
    };

    assert_eq!(code(other).await, Some(Code::Unavailable));
    assert_eq!(code(home).await, None, "to ask another server has ended it");
    home.end_proposals("its server has dropped it");
    assert_eq!(code(home).await, Some(Code::ForkNotFound));
    let verdict = submit(in_flight).await.map(|block| block.number);
    assert_eq!(verdict.map_err(|error| error.code), Err(Code::ForkNotFound));
    net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_committers_copy_does_not_wait_with_a_reader_that_has_no_memory() {
    let reader_waits = Arc::new(tokio::sync::Notify::new());
    let told = reader_waits.clone();
    let admit: AdmitCopy = Arc::new(move |claim| {
        told.notify_one();
        match claim.builds {
            true => Box::pin(async { Ok(Box::new(drop) as CopyRoom) }),
            false => Box::pin(std::future::pending()),
        }
    });
    let options = Options { admit_copy: Some(admit), ..Options::for_memory(1 << 30) };
    let worlds = [World::new(&Genesis::default(), 8), World::with(&Genesis::default(), 8, options)];
    let id = seal(&mut worlds[0].fork_tip(), 1..9).await;
    publish(worlds[0].store(), id).await;
    let net = Net::default();
    (1..).zip(&worlds).for_each(|(id, world)| net.join(ServerId(id), world.store()));
    let for_committer = async {
        reader_waits.notified().await;
        let report = worlds[1].store().published_proposals();
        assert_eq!(report.dropped, [id], "a roll call would miss the copy that is under way");
        let forked = fork_as(worlds[1].store(), id, committer("next"));
        tokio::time::timeout(Duration::from_secs(60), forked).await
    };
    tokio::select! {
        _ = fork_as(worlds[1].store(), id, Owner::Reader("full".into())) => unreachable!(),
        forked = for_committer => assert!(forked.expect("it waits with the reader").is_ok()),
    }
    net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_store_reports_what_it_has_published_or_copied_until_the_log_has_it_and_no_secret() {
    let (worlds, net) = ([0, 1].map(|_| World::new(&Genesis::default(), 8)), Net::default());
    (1..).zip(&worlds).for_each(|(id, world)| net.join(ServerId(id), world.store()));
    let (stores, share) = (worlds.each_ref().map(World::store), Share::default());
    let id = seal(&mut worlds[0].fork_tip(), 1..9).await;
    let secret = seal(&mut worlds[0].fork_tip(), 9..20).await;
    publish(stores[0], id).await;
    let denials = async |id| {
        let mut heard = Vec::new();
        let judge = async |denials: Denials| {
            heard.extend(denials.into_values());
            Ok(Loss::Certain)
        };
        let submit = async |_| unreachable!("nothing is given up");
        drop(stores[1].proposal_or_give_up(id, Look, committer("c"), &share, judge, submit).await);
        heard
    };
    let lacks = stores.map(|store| Denial::Lacks(store.published_proposals().run));
    assert_eq!(denials(secret).await, lacks);

    let report = || stores.map(Store::published_proposals).map(|it| (it.kept, it.dropped));
    assert_eq!(report(), [(vec![id], vec![]), (vec![id], vec![])]);
    for store in stores {
        store.end_proposals("its server has dropped it");
        store.note_listed(&BTreeSet::new()).await;
    }
    assert_eq!(report(), [(vec![], vec![id]), (vec![], vec![id])]);
    assert_eq!(denials(id).await, [Denial::Dropped; 2]);
    stores[0].note_listed(&[id].into()).await;
    assert_eq!(denials(id).await, [lacks[0], Denial::Dropped]);
    stores[1]
        .apply(vec![], &Command::GiveUp { proposal: id }, &NoPeers)
        .await
        .unwrap()
        .unwrap_err();
    stores[1].note_listed(&BTreeSet::new()).await;
    assert_eq!(report(), [(vec![], vec![]), (vec![], vec![])]);
    net.dissolve().await;
}

#[tokio::test]
async fn a_store_forgets_dropped_proposals_that_the_log_does_not_take_only_with_a_new_run() {
    let (world, net) = (World::new(&Genesis::default(), 8), Net::default());
    let store = world.store();
    net.join(ServerId(1), store);
    let publish_one =
        async || publish(store, store.fork(None).unwrap().seal().await.unwrap().id).await;
    let first_run = store.published_proposals().run;
    for (more, dropped, kept) in [(4096, 4096, 1), (0, 0, 1)] {
        for _ in 0..more {
            publish_one().await;
        }
        store.end_proposals("its server has dropped it");
        publish_one().await;
        let report = store.published_proposals();
        assert_eq!((report.dropped.len(), report.kept.len()), (dropped, kept));
        assert_eq!(report.run == first_run, dropped > 0);
    }
    store.end_proposals("its server has dropped it");
    assert_eq!(store.published_proposals().dropped.len(), 1, "it was kept as the run began");
    net.dissolve().await;
}

#[tokio::test]
async fn a_proposal_that_is_committed_is_not_given_up() {
    let world = World::new(&Genesis::default(), 8);
    let proposal = seal(&mut world.fork_tip(), 1..9).await;
    assert_eq!(commit(world.store(), proposal).await, Ok(1));
    let verdict = world.store().apply(vec![], &Command::GiveUp { proposal }, &NoPeers).await;
    assert_eq!(verdict.unwrap().unwrap().number, BlockNumber(1));
    assert_eq!(commit(world.store(), proposal).await, Ok(1));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_publish_outlasts_the_breaking_of_all_links_at_once() {
    let (worlds, net) = ([0, 1, 2].map(|_| World::new(&Genesis::default(), 8)), Net::default());
    (1..).zip(&worlds).for_each(|(id, world)| net.join(ServerId(id), world.store()));
    let id = seal(&mut worlds[0].fork_tip(), 1..9).await;
    publish(worlds[0].store(), id).await;
    // Published again, it only asks for copies. So those are the requests that the break meets.
    let broken = parking_lot::Mutex::new(BTreeSet::from([ServerId(2), ServerId(3)]));
    *net.hook.lock() = Some(Arc::new(move |peer, _| {
        let cut = Err(Code::Unavailable.because("its connection broke"));
        let is_cut = broken.lock().remove(&peer);
        Box::pin(std::future::ready(if is_cut { cut } else { Ok(()) }))
    }));
    publish(worlds[0].store(), id).await;
    net.dissolve().await;
}

#[tokio::test]
async fn a_server_that_is_behind_gives_up_once_however_deep_the_proposal() {
    let (worlds, net) = ([0, 1].map(|_| World::new(&Genesis::default(), 8)), Net::default());
    (1..).zip(&worlds).for_each(|(id, world)| net.join(ServerId(id), world.store()));
    let (home, mut pair) = (worlds[0].store(), worlds[0].fork_tip());
    let mut newest = seal(&mut pair, 1..9).await;
    assert_eq!(commit(home, newest).await, Ok(1));
    for depth in 1..=10 {
        newest = seal(&mut pair, 10 * depth..10 * depth + 5).await;
    }
    let published = home.proposal(newest).await.unwrap().publish(&Share::default()).await;
    assert_eq!(published.unwrap_err().code, Code::OutcomeUnknown, "the other can keep no copy");
    // Three tries for each generation would take days.
    let forked = fork_as(worlds[1].store(), newest, Owner::Local);
    let forked = tokio::time::timeout(Duration::from_secs(120), forked).await.unwrap();
    assert_eq!(forked.err(), Some(Code::Unavailable));
    net.dissolve().await;
}

#[tokio::test]
async fn proposals_chain_64_deep_and_each_commit_makes_room_for_one_more() {
    let world = World::new(&Genesis::default(), 4);
    let (mut pair, mut ids) = (world.fork_tip(), Vec::new());
    for at in 0..MAX_PROPOSAL_DEPTH as u64 {
        ids.push(seal(&mut pair, 1 + 3 * at..4 + 3 * at).await);
    }
    assert_eq!(pair.fork.seal().await.unwrap_err().code, Code::InvalidArgument);
    pair.read_all().await;
    assert_eq!(commit(world.store(), ids[0]).await, Ok(1));
    ids.push(seal(&mut pair, 1000..1003).await);
    for (id, number) in ids.into_iter().zip(1..) {
        assert_eq!(commit(world.store(), id).await, Ok(number));
    }
    world.store().prune().await.unwrap();
    pair.read_all().await;
    let block = world.store().commit(&mut pair.fork, vec![]).await.unwrap();
    assert_eq!(block.trees, pair.state.roots());
}

#[tokio::test]
async fn a_pipeline_holds_only_its_uncommitted_writes_and_pins_nothing() {
    let world = World::new(&Genesis::default(), 4);
    let (mut fork, mut pending) = (world.store().fork(None).unwrap(), Vec::new());
    let mut held_bytes = Vec::new();
    for block in 0..60 {
        fork.run_one(nullifiers(1 + 100 * block..101 + 100 * block)).await.unwrap();
        pending.push(fork.seal().await.unwrap().id);
        if pending.len() > 2 {
            commit(world.store(), pending.remove(0)).await.unwrap();
        }
        held_bytes.push(fork.holdings().iter().map(|holding| holding.bytes).sum::<u64>());
    }
    assert!(held_bytes[59] < 2 * held_bytes[5], "{held_bytes:?}");
    eventually("the committed ones are freed", async || {
        let stats = world.store().stats();
        (stats.proposals, stats.pins) == (2, 0) && stats.fork_bytes < 2 * held_bytes[59]
    })
    .await;
}

#[tokio::test]
async fn each_identity_s_lease_keeps_a_proposal_until_it_ends() {
    let world = World::new(&Genesis::default(), 4);
    let (store, mut pair, reader) = (world.store(), world.fork_tip(), Owner::Reader("r".into()));
    let id = seal(&mut pair, 1..9).await;
    publish(store, id).await;
    drop((pair, fork_as(store, id, reader.clone()).await.unwrap()));
    store.release_proposal(id, &Owner::Local);
    let leases = store.proposal_leases();
    assert!(leases.len() == 1 && leases[0].owner == reader && !leases[0].holdings.is_empty());
    store.release_proposal(id, &reader);
    eventually("it is freed", async || store.stats().proposals == 0).await;
    assert_eq!(commit(store, id).await, Err(Code::ForkNotFound));

    let options = Options { lease: Duration::from_secs(1), ..Options::default() };
    let world = World::with(&Genesis::default(), 4, options);
    let id = world.store().fork(None).unwrap().seal().await.unwrap().id;
    eventually("its lease ends", async || world.store().stats().proposals == 0).await;
    assert_eq!(commit(world.store(), id).await, Err(Code::ForkNotFound));
}

#[tokio::test]
async fn proposals_that_lost_do_not_stall_pruning() {
    let options = Options { pin_deadline: Duration::ZERO, ..Options::default() };
    let mut world = World::with(&Genesis::default(), 2, options);
    let mut loser = world.fork_tip();
    seal(&mut loser, 1..9).await;
    let id = seal(&mut loser, 9..20).await;
    for _ in 0..4 {
        assert!(world.commit(&mut world.fork_tip()).await);
    }
    eventually("the base is folded", async || world.store().stats().folded == BlockNumber(3)).await;
    let read = Read::Leaf { tree: TreeId::NULLIFIERS, index: LeafIndex(0) };
    assert_eq!(loser.fork.run_one(read).await.unwrap_err().code, Code::ForkNotFound);
    assert_eq!(commit(world.store(), id).await, Err(Code::ForkNotFound));
}

#[tokio::test]
async fn the_shared_values_of_a_proposal_are_not_those_of_its_block() {
    let world = World::new(&Genesis::default(), 4);
    let keys = SharedKeys::Listed([Field::from_noise(1)].into());
    let read = Read::SharedValues { tree: TreeId::NULLIFIERS, keys };
    let mut pair = world.fork_tip();
    assert_eq!(pair.fork.run_one(read.clone()).await, Ok(Answer::Values([None].into())));
    seal(&mut pair, 1..2).await;
    let present = Answer::Values([Some(Field::ZERO)].into());
    assert_eq!(pair.fork.run_one(read.clone()).await, Ok(present));
    assert_eq!(world.fork_tip().fork.run_one(read).await, Ok(Answer::Values([None].into())));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_proposal_that_ends_with_its_parent_just_after_it_was_offered_is_lost() {
    let (worlds, net) = ([0, 1].map(|_| World::new(&Genesis::default(), 4)), Net::default());
    let (home, mut pair) = (worlds[0].store().clone(), worlds[0].fork_tip());
    net.join(ServerId(1), &home);
    seal(&mut pair, 1..9).await;
    let child = seal(&mut pair, 9..20).await;
    publish(&home, child).await;
    net.join(ServerId(2), worlds[1].store());
    let id = postcard::to_stdvec(&child).unwrap();
    *net.tap.lock() = Some(Arc::new(move |_, request, reply| {
        if request.ends_with(&id) {
            home.end_proposals("their leases have run out");
        }
        reply
    }));
    let refusal = look(worlds[1].store(), child).await;
    net.dissolve().await;
    assert_eq!(refusal, Some(Code::ForkNotFound));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_offer_that_a_roll_call_has_overtaken_brings_no_lost_proposal_back() {
    let (worlds, net) = ([0; 2].map(|_| World::new(&Genesis::default(), 8)), Net::default());
    // With these steps at hand, a copy needs nothing of its keeper but the offer.
    let mut same_steps = worlds[1].fork_tip();
    same_steps.run(&[nullifiers(1..9)]).await;
    same_steps.fork.publish().await.unwrap();
    let id = seal(&mut worlds[0].fork_tip(), 1..9).await;
    publish(worlds[0].store(), id).await;
    (1..).zip(&worlds).for_each(|(id, world)| net.join(ServerId(id), world.store()));
    let [keeper, asker] = worlds.each_ref().map(|world| world.store().clone());
    let roll_call = std::sync::Once::new();
    *net.tap.lock() = Some(Arc::new(move |_, request, reply| {
        if let Ok(Request::FindProposal(_)) = decode(request) {
            roll_call.call_once(|| {
                keeper.end_proposals("it has restarted");
                let report = asker.published_proposals();
                assert!(report.kept.is_empty() && report.dropped.is_empty());
            });
        }
        reply
    }));
    assert_eq!(look(worlds[1].store(), id).await, Some(Code::ForkNotFound));
    net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic = "the log's length shows which was a secret"]
async fn a_secret_that_has_ended_takes_no_more_entries_than_an_unknown_id() {
    let (worlds, net) = ([0; 2].map(|_| World::new(&Genesis::default(), 8)), Net::default());
    (1..).zip(&worlds).for_each(|(id, world)| net.join(ServerId(id), world.store()));
    *net.away.lock() = Some(ServerId(2));
    let (home, secret) = (worlds[0].store(), seal(&mut worlds[0].fork_tip(), 1..9).await);
    let ids = [secret, ProposalId(secret.0 ^ 1)];
    let is_logged = async |id| {
        let (mut is_logged, share) = (false, Share::default());
        let submit = async |command| {
            is_logged = true;
            home.apply(vec![], &command, &NoPeers).await?
        };
        let found = home.proposal_or_give_up(id, Look, committer("next"), &share, judge, submit);
        assert_eq!(found.await.err().unwrap().code, Code::ForkNotFound);
        is_logged
    };
    assert!(is_logged(ids[0]).await && is_logged(ids[1]).await);
    home.end_proposals("its lease has run out");
    let again = [is_logged(ids[0]).await, is_logged(ids[1]).await];
    net.dissolve().await;
    assert!(again[0] == again[1], "the log's length shows which was a secret");
}
