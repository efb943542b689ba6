//! When a proposal is called lost, and that it then never lands.

use crate::net::{Net, eventually};
use crate::proposal_rules::{commit, committer, fork_as, nullifiers, publish, seal};
use crate::world::{Pair, World};
use forkwood_store::ProposalUse::{Commit, Look};
use forkwood_store::{Command, Loss, NoPeers, Owner, Share, Store};
use forkwood_transfer::peers::{Request, decode};
use forkwood_trees::{
    AttemptId, BlockNumber, Code, Denial, Denials, Genesis, ProposalId, Result, ServerId,
};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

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
async fn a_copy_that_ends_as_a_fork_opens_loses_the_fork_and_does_not_deny_the_proposal() {
    let (worlds, net) = ([0, 1].map(|_| World::new(&Genesis::default(), 8)), Net::default());
    (1..).zip(&worlds).for_each(|(id, world)| net.join(ServerId(id), world.store()));
    let [home, keeper] = worlds.each_ref().map(World::store);
    let id = seal(&mut worlds[0].fork_tip(), 1..9).await;
    publish(home, id).await;
    let found = home.proposal(id).await.unwrap();
    home.end_proposals("its pin has ended");
    let mut fork = found.fork().unwrap();
    fork.set_owner(committer("next")).unwrap();
    assert_eq!(fork.touch().unwrap_err().code, Code::ForkNotFound);
    assert_eq!(look(keeper, id).await, None);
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
