//! What a running voter does besides answering: it follows Raft's state, finishes catching up,
//! records the voters, trims the log, and gives up the leadership when it cannot do a leader's work.

use super::{
    handover::{hand_over, hand_over_to},
    hang, reconfigure, stand_aside,
};
use crate::{
    raft::{
        CLOSE_BEHIND_ENTRIES, Floor, Host, Incarnation, Raft, chosen, probe, stopped, tail,
        voters_file::{self, Recorded},
    },
    schema::consensus::{LogId, are_majority, has_a_tip},
    state::node::blocking,
};
use forkwood_trees::{Code, Result, ServerId};
use openraft::{Instant, LogIdOptionExt, async_runtime::WatchReceiver};
use std::{cmp::max_by_key, convert::Infallible, time::Duration};
use tokio::time::sleep;

const CATCH_UP_CHECK_EVERY: Duration = Duration::from_millis(10);
/// A voter that cannot write may lead already, and then needs only a moment to hand its log out.
const STUCK_PATIENCE: Duration = Duration::from_secs(2);
const RECORD_CHECK_EVERY: Duration = Duration::from_millis(100);
/// A copy of the data directory that is older than this, or than an election, is known to be old.
const RECORD_LOG_EVERY: Duration = Duration::from_secs(10);
const LAST_RECORD_TIMEOUT: Duration = Duration::from_secs(2);
const CHORES_EVERY: Duration = Duration::from_millis(500);
/// Disks tend to fill together, and a successor that has not noticed yet could not save its vote.
const ROUNDS_BEFORE_HANDING_OVER: u64 = 2;
/// The most that peers can make a voter keep besides its usual log.
const HELD_BYTES: u64 = 2 << 30;
/// The log is kept for a follower until it has been unheard for this long. Reports are passed on
/// once a second.
const FOLLOWER_SILENCE: Duration = Duration::from_secs(4);

/// Returns only why Raft must start again.
pub async fn run(node: &Host, run: &Incarnation, raft: &Raft) -> Result<Infallible> {
    let (never, ..) = tokio::try_join!(
        follow(node, run, raft),
        async {
            catch_up(node, run, raft).await?;
            keep_recording(node, run).await
        },
        chores(node, run, raft),
        chosen::keep_tally(node, run),
        tail::fetch_from_mute_leaders(node, run),
        hang::make_way(node, run, raft),
        stand_aside::run(node, run, raft),
        reconfigure::run(node, run, raft),
        reconfigure::dismiss_abandoned_newcomers(node, run, raft),
    )?;
    Ok(never)
}

async fn follow(node: &Host, run: &Incarnation, raft: &Raft) -> Result<Infallible> {
    let (mut metrics, lease) = (raft.metrics(), node.config.leader_lease);
    loop {
        let (vote, confirmed) = {
            let metrics = metrics.borrow_watched();
            metrics.running_state.clone().map_err(stopped)?;
            node.progress.lock().has_led |= metrics.state.is_leader();
            let alone = metrics.membership_config.voter_ids().eq([node.me.id]);
            let acked = metrics.last_quorum_acked.is_some_and(|at| at.elapsed() < lease);
            let has_tip = has_a_tip(metrics.vote, metrics.local_committed);
            (metrics.vote, metrics.state.is_leader() && (alone || acked) && has_tip)
        };
        let successor = hang::leader_unknown_to_raft(node, run, vote);
        let leader = successor.or(vote.committed.then_some(vote.leader_id));
        if node.leader.send_if_modified(|known| std::mem::replace(known, leader) != leader) {
            tracing::info!(
                term = crate::schema::leaps::elections_of(vote.leader_id.term),
                leader = node.leader_id().map(|id| id.0),
                "leadership"
            );
        }
        if confirmed {
            node.touch();
        }
        // A lone voter gets no replies, so nothing changes while it is idle.
        let changed = tokio::time::timeout(lease, metrics.changed()).await;
        changed.unwrap_or(Ok(())).map_err(stopped)?;
    }
}

/// Lets the voter campaign, and vouch for others, once its log is durable up to the floor.
async fn catch_up(node: &Host, run: &Incarnation, raft: &Raft) -> Result<()> {
    let is_below = |floor: Floor| run.log.index().last() < floor.last;
    let mut stuck = None;
    while let Some(floor) = run.floor().filter(|floor| is_below(*floor)) {
        probe::survey_again(node, run, floor).await;
        let is_stuck = tail::stuck_holder(node.me.id, floor, &probe::heard(node, run)).is_some();
        let last = run.log.index().last();
        stuck.take_if(|(at, _)| !is_stuck || *at != last);
        if stuck.get_or_insert((last, std::time::Instant::now())).1.elapsed() > STUCK_PATIENCE {
            let why = "the voter with the longest log cannot write, so it will copy that log";
            return Err(Code::Unavailable.because(why));
        }
        sleep(CATCH_UP_CHECK_EVERY).await;
    }
    node.progress.lock().waiting = None;
    let forgotten = |entry: &LogId| Some(*entry) > run.log.index().noted();
    if let Some(entry) = run.floor().and_then(|floor| floor.chosen).filter(forgotten) {
        run.log.note_chosen(entry).await?;
    }
    run.log.flush().await?;
    if !run.files.is_intact()? {
        let files = run.files.clone();
        blocking(move || files.mark_intact()).await??;
    }
    if let Err(error) = record(node, run, None).await {
        let file = node.config.voters_file.display();
        tracing::error!(%error, %file, "the voters file cannot be written; trying again");
    }
    run.set_caught_up();
    node.progress.lock().may_vote = true;
    raft.runtime_config().elect(true);
    tracing::info!("caught up; voting");
    Ok(())
}

/// Brings the voters file up to the voters that are committed, and to `reached`. It goes back only
/// from an entry that this log lacks though it has caught up, which was of a chain that has ended.
async fn record(node: &Host, run: &Incarnation, reached: Option<LogId>) -> Result<()> {
    let (config, files) = (node.config.clone(), run.files.clone());
    let before = run.recorded.lock().clone();
    let voters = max_by_key(run.committed_voters(node), before.voters.clone(), |it| *it.log_id());
    let kept = before.reached.filter(|entry| Some(*entry) <= run.log.index().last());
    let now = Recorded { voters, reached: reached.max(kept) };
    let written = blocking(move || match now != before {
        true => voters_file::write(&config, &files, &now).map(|()| now),
        // The file may be from before this data directory.
        false => voters_file::note_place(&config, &files).map(|()| now),
    });
    let written = written.await??;
    *run.recorded.lock() = written;
    Ok(())
}

/// After this, any older copy of the data directory is known to be old.
pub async fn record_at_a_stop(node: &Host, run: &Incarnation) {
    let recorded = async {
        let committed = run.log.index().committed;
        run.log.flush().await?;
        record(node, run, committed).await
    };
    if !matches!(tokio::time::timeout(LAST_RECORD_TIMEOUT, recorded).await, Ok(Ok(()))) {
        tracing::warn!("stopping with a voters file that may lack the last seconds");
    }
}

async fn keep_recording(node: &Host, run: &Incarnation) -> Result<()> {
    let leader = |entry: Option<LogId>| entry.map(|entry| entry.leader_id);
    let mut written = std::time::Instant::now();
    let mut mended = written;
    loop {
        sleep(RECORD_CHECK_EVERY).await;
        let Recorded { voters, reached } = run.recorded.lock().clone();
        let committed = run.log.index().committed;
        let is_due = run.committed_voters(node).log_id() > voters.log_id()
            || leader(committed) > leader(reached)
            || (committed > reached && written.elapsed() > RECORD_LOG_EVERY);
        if !is_due {
            if mended.elapsed() > RECORD_LOG_EVERY {
                mended = std::time::Instant::now();
                let (config, files) = (node.config.clone(), run.files.clone());
                let last = Recorded { voters, reached };
                let mend = move || voters_file::mend_small_files(&config, &files, &last);
                if let Err(error) = blocking(mend).await? {
                    tracing::debug!(%error, "the voter's small files cannot be mended");
                }
            }
            continue;
        }
        run.log.flush().await?;
        match record(node, run, committed).await {
            Ok(()) => written = std::time::Instant::now(),
            Err(error) => {
                tracing::debug!(%error, "the voters file cannot be written");
                sleep(CHORES_EVERY).await;
            }
        }
    }
}

async fn chores(node: &Host, run: &Incarnation, raft: &Raft) -> Result<()> {
    let (mut stuck_rounds, mut slow_rounds, mut to_pass_on) = (0, 0, None);
    let (mut piled_rounds, mut refused_at) = (0, None);
    loop {
        sleep(CHORES_EVERY).await;
        if run.log.is_damaged() {
            return Err(Code::Corrupt.because("a log segment failed its checksum"));
        }
        trim(node, run, raft).await?;
        let cannot_apply = node.applier.trouble().is_some() || node.applier.applied() == 0;
        // A leader that cannot write its log could not vote for a successor: see `hang::make_way`.
        let is_stuck = (cannot_apply || is_uncallable(node, run)) && run.log.trouble().is_none();
        // A store that has moved since is stuck anew, and the others get their time to notice again.
        let has_moved = refused_at.take_if(|applied| *applied != node.applier.applied()).is_some();
        stuck_rounds = if is_stuck && !has_moved { stuck_rounds + 1 } else { 0 };
        if stuck_rounds > ROUNDS_BEFORE_HANDING_OVER && raft.is_leader() {
            // An error means that no other voter is better off.
            refused_at = hand_over(node).await.err().map(|_| node.applier.applied());
        }
        let unburdened = if raft.is_leader() { without_its_pile(node, run) } else { Vec::new() };
        piled_rounds = if unburdened.is_empty() { 0 } else { piled_rounds + 1 };
        if piled_rounds > ROUNDS_BEFORE_HANDING_OVER {
            let _ = hand_over_to(node, |id| unburdened.contains(&id)).await;
            piled_rounds = 0;
        }
        let mut quicker = if raft.is_leader() { much_quicker(node, run) } else { Vec::new() };
        slow_rounds = if quicker.is_empty() { 0 } else { slow_rounds + 1 };
        if slow_rounds == 1 {
            to_pass_on = run.log.index().last();
        }
        // A voter that lacks an entry cannot win, and each election starts its sending again.
        quicker.retain(|id| {
            run.answers.lock().get(id).is_some_and(|it| it.standing.last >= to_pass_on)
        });
        if slow_rounds > ROUNDS_BEFORE_HANDING_OVER && !quicker.is_empty() {
            let _ = hand_over_to(node, |id| quicker.contains(&id)).await;
            slow_rounds = 0;
        }
    }
}

/// The peers on which no layers pile up, if they do on this leader and those peers are a majority.
/// This leader refuses every block, and one of them would not.
fn without_its_pile(node: &Host, run: &Incarnation) -> Vec<ServerId> {
    let (voters, has_pile) = (run.voters(node), node.pile().is_some());
    let answers = run.answers.lock();
    let is_free = |id: &ServerId| answers.get(id).is_some_and(|it| it.standing.pile.is_none());
    let would_take_blocks = has_pile && are_majority(&voters, is_free);
    voters.voter_ids().filter(|id| would_take_blocks && is_free(id)).collect()
}

/// The peers that are not slow, if this leader is or their stores are far ahead of its. Blocks do not
/// wait for a leader's store that is in the minority, but every change of voters does.
fn much_quicker(node: &Host, run: &Incarnation) -> Vec<ServerId> {
    let far = node.applier.applied() + 2 * CLOSE_BEHIND_ENTRIES;
    let near = node.applier.applied().saturating_sub(CLOSE_BEHIND_ENTRIES);
    let is_slow = node.load_reports.is_slow(node.me.id) && !node.has_a_large_entry();
    let least_applied = if is_slow { near } else { far + 1 };
    let answers = run.answers.lock();
    let ahead = answers.iter().filter(|(_, it)| it.standing.applied >= least_applied);
    ahead.map(|(id, _)| *id).filter(|id| !node.load_reports.is_slow(*id)).collect()
}

/// Whether peers cannot call this leader. Such a leader's heartbeats keep it in office, though no
/// commit or read elsewhere reaches it.
fn is_uncallable(node: &Host, run: &Incarnation) -> bool {
    let voters = run.voters(node);
    let answers = run.answers.lock();
    let complains = |id: &&ServerId| {
        answers.get(id).is_some_and(|answer| answer.standing.unreachable.contains(&node.me.id))
    };
    let is_silent = |id: &&ServerId| **id != node.me.id && !answers.contains_key(id);
    voters.get_joint_config().iter().any(|set| {
        let complaints = set.iter().filter(complains).count();
        complaints > 0 && 2 * (complaints + set.iter().filter(is_silent).count()) >= set.len()
    })
}

async fn trim(node: &Host, run: &Incarnation, raft: &Raft) -> Result<()> {
    let (applied, snapshot) = {
        let metrics = raft.data_metrics();
        let metrics = metrics.borrow_watched();
        (metrics.last_applied, metrics.snapshot)
    };
    if applied > snapshot {
        raft.trigger().snapshot().await.map_err(stopped)?;
    }
    // A follower that only lags would otherwise end its forks and copy the whole state.
    let needed = node.load_reports.oldest_needed_entry(FOLLOWER_SILENCE);
    let is_held = node.oversight.lock().must_keep_log();
    let needed = if is_held { 0 } else { needed.unwrap_or(u64::MAX) };
    let room_bytes = node.room().map_or(0, |room| room.for_log);
    let keep_bytes = node.applier.position().log_keep_bytes(node.config.log_keep_bytes);
    let (first_kept, utmost, purged) = {
        let index = run.log.index();
        // Peers get at most half of the room that there would be without them.
        let held_bytes = index.bytes().saturating_sub(keep_bytes);
        let spare_bytes = if room_bytes > 0 { room_bytes.saturating_add(held_bytes) } else { 0 };
        let [usual, utmost] = [0, HELD_BYTES.min(spare_bytes / 2)]
            .map(|extra| index.tail_within(keep_bytes.saturating_add(extra)));
        (needed.clamp(utmost, usual).max(run.log.condemned()), utmost, index.purged)
    };
    // Raft itself stops at the snapshot, which is what the store has synced.
    if first_kept > purged.next_index() {
        raft.trigger().purge_log(first_kept - 1).await.map_err(stopped)?;
        // It purges nothing while a voter is being sent any of that, however slow the voter is.
        run.overdue.send_replace(utmost.min(snapshot.next_index()));
    }
    Ok(())
}
