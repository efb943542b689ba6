//! Gets a follower into the list of members, where no two running servers may share an id.

use crate::schema::{consensus::Action, histories::Declared, position::Position};
use crate::{
    Member,
    durable::first_archives,
    raft::Host,
    roles::submit::{commit_ahead, submit},
    state::node::blocking,
};
use forkwood_store::{
    Store,
    superblock::{History, Superblock},
};
use forkwood_trees::{Code, Error, Result, ServerId};
use std::{sync::Arc, time::Duration};

const NAMESAKE_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_PAUSE: Duration = Duration::from_millis(200);
const ANNOUNCE_EVERY: Duration = Duration::from_millis(50);
const DECLARE_EVERY: Duration = Duration::from_secs(1);

/// A follower joins by being started. Once removed, it stays out until it is started again.
pub async fn enlist(node: &Arc<Host>) {
    while !try_once(node).await {
        tokio::time::sleep(RETRY_PAUSE).await;
    }
    node.spawn(stop_when_displaced(node.clone()));
}

async fn try_once(node: &Host) -> bool {
    let (id, address) = (node.me.id, node.me.address.clone());
    let position = node.applier.position();
    if position.voters.get_node(&id).is_some() {
        let why = format!("it is set up as a follower, but the cluster has a voter with id {id}");
        node.halt(Code::InvalidArgument.because(why));
        return false;
    }
    let holder = position.map.holders.get(&id).filter(|_| position.only_holds(id));
    if let Some(holder) = holder.filter(|it| it.site.address != address) {
        node.halt(id_is_taken(node, &holder.site.address));
        return false;
    }
    if let Some(listed) = position.followers.get(&id) {
        if *listed == address && position.registry.enlisted.contains(&id) {
            return true;
        }
        // If this server has only moved, nobody answers there, or it does itself.
        if *listed != address
            && node.links.namesake_at(listed, NAMESAKE_TIMEOUT).await.is_ok_and(|it| it != address)
        {
            node.halt(id_is_taken(node, listed));
            return false;
        }
    }
    let Ok(is_archive) = node.applier.store().map(|it| it.is_archive()) else { return false };
    submit(node, Action::Enlist { id, address, is_archive }).await.is_ok()
}

/// A namesake that could not reach this server has taken its place. No client would come any more.
async fn stop_when_displaced(node: Arc<Host>) {
    let mut taken_by = None;
    let mut least_applied = node.applier.applied();
    let displaced = node.applier.until(|position| {
        // A copied state may be older, and list this server where it was before.
        least_applied = least_applied.max(position.applied());
        let listed = position.followers.get(&node.me.id).filter(|at| **at != node.me.address);
        taken_by = listed.filter(|_| position.applied() == least_applied).cloned();
        taken_by.is_some()
    });
    displaced.await;
    node.halt(id_is_taken(&node, &taken_by.expect("the wait ends only with an address")));
}

fn id_is_taken(node: &Host, address: &str) -> Error {
    Code::InvalidArgument.because(format!(
        "the server at {address} has id {} too; stop it, or give one of the two an id of its own \
         with `forkwood issue server`",
        node.me.id
    ))
}

/// Returns once the log has the archives that this server was founded with. Their blocks would
/// otherwise pass for pruned until they have started.
pub async fn name_first_archives(node: &Host) {
    while let Some(Member { id, address, .. }) =
        node.applier.position().unnamed_archives(&node.config).pop()
    {
        if submit(node, Action::ExpectHistory { id, address }).await.is_err() {
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }
    if !node.config.first_holders.archives.is_empty() {
        let config = node.config.clone();
        let _or_at_the_next_start = blocking(move || first_archives::remove(&config)).await;
    }
}

/// Returns once the log says rightly whether this member keeps an archive, and what that has, or
/// its store is closed. So no server forgets an archive that is down, or that runs without its volume.
pub async fn declare_archive(node: &Host) {
    while let Some(news) = news_of_archive(node).await {
        // An archive that is getting blocks always has more news.
        let is_last = matches!(news, Action::HistoryHas { .. });
        match submit(node, news).await {
            Ok(_) if is_last => return,
            Ok(_) => {}
            Err(_) => tokio::time::sleep(RETRY_PAUSE).await,
        }
    }
}

/// An archive gets new blocks while it runs, and older ones from others.
pub async fn keep_archive_declared(node: Arc<Host>) {
    loop {
        // A founder may expect another history of it at any time, and reads must know at once.
        let is_expected = |it: &Position| it.registry.expected_histories.contains(&node.me.id);
        let was_expected = is_expected(&node.applier.position());
        if node.progress.lock().current {
            declare_archive(&node).await;
        }
        let changed = node.applier.until(|it| is_expected(it) != was_expected);
        let _or_it_is_due = tokio::time::timeout(DECLARE_EVERY, changed).await;
    }
}

/// Its history waits for this, also while it catches up.
pub async fn keep_announcing_blocks(node: Arc<Host>) {
    loop {
        let is_archive = node.applier.store().is_ok_and(|it| it.is_archive());
        let _or_next_time = announce_blocks(&node).await;
        tokio::time::sleep(if is_archive { ANNOUNCE_EVERY } else { DECLARE_EVERY }).await;
    }
}

async fn announce_blocks(node: &Host) -> Result<()> {
    // A store that is held cannot be replaced, and there may be no leader for long.
    let Some((history, blocks)) = node.applier.store()?.blocks_to_announce().await? else {
        return Ok(());
    };
    let takes = Action::HistoryTakes { id: node.me.id, history, blocks: blocks.clone() };
    if commit_ahead(node, takes).await {
        node.applier.store()?.note_announced(&blocks);
    }
    Ok(())
}

async fn news_of_archive(node: &Host) -> Option<Action> {
    let (id, store, position) = (node.me.id, node.applier.store().ok()?, node.applier.position());
    if !position.followers.contains_key(&id) && position.voters.get_node(&id).is_none() {
        return None;
    }
    let is_archive = store.is_archive();
    let shown = if is_archive { store.inventory().await.ok() } else { None };
    store.expect_blocks(position.may_have(id, shown.as_ref()).blocks);
    let is_listed = position.archives.contains(&id);
    if is_listed != is_archive || position.is_unheard_voter(id) {
        // A store that was copied onto an empty mount point cannot say that the history has gone.
        let dir = node.config.data_dir.clone();
        let own = blocking(move || Superblock::of_directory(&dir)).await.flatten().ok()?;
        let may_be_one = is_archive
            || own.history != History::Ended
                && (is_listed || own.began_empty || has_followed(id, store).await.ok()?);
        let is_news = may_be_one != is_listed || position.is_unheard_voter(id);
        return is_news.then_some(Action::SetArchive { id, is_archive: may_be_one });
    }
    // Until it can tell, the log goes on saying what it said.
    let (declared, intake) = (Declared::of(shown.as_ref()?)?, shown?.intake);
    let known = position.registry.histories.get(&id);
    let is_news = known.is_none_or(|known| known.after(&declared, Some(&intake)) != *known);
    is_news.then_some(Action::HistoryHas { id, declared, intake: intake.into() })
}

/// Whether this voter was once a follower, as every archive of the old releases was. Those left no
/// trace of having copied the state onto an empty mount point, so no disk of theirs is believed.
async fn has_followed(id: ServerId, store: Store) -> Result<bool> {
    let lists_it = move |stamp: &[u8]| Ok(Position::from_stamp(stamp)?.followers.contains_key(&id));
    blocking(move || store.has_had_stamp(lists_it)).await?
}
