//! Which of the requests that are queued on a fork are looked ahead to, and when.
//!
//! A fork has at most two look-aheads: the one that its requests are using, and the next. So the
//! next has the whole time of those requests to arrive.

use super::Fork;
use super::state::{Foreseen, State, as_read};
use crate::forest::kept_paths::BYTES_PER_QUERY;
use crate::view::{LookAhead, MAX_READ_AHEAD};
use forkwood_sched::Share;
use forkwood_trees::Op;

/// A few milliseconds of work for the holders, and 2.5 MB.
const MAX_QUERIES: usize = 2048;
/// Hundreds of forks may begin at once, and none is helped before its whole look-ahead is there.
const MAX_REQUESTS: usize = 64;
/// Bounds the listing, which the running request waits for.
const MAX_OPS: usize = 2048;
/// The queued requests that show whether a fork is retracing other work.
const TELLING_REQUESTS: usize = 4;

impl Fork {
    /// Whether its requests wait for holders or for a disk, and so gain by [`Fork::look_ahead`].
    pub fn waits_for_base(&self) -> bool {
        forkwood_disk::is_churning()
            || self.watcher.with_state(|it| it.view.block.forest.base.searches_alone())
                == Some(false)
    }

    /// Starts fetching what queued requests need of the base, and changes no answer. Call it before
    /// running `next`. `queued` gives the requests behind that, from 0 on, each for one later run.
    /// `reserve` finds that many bytes for as long as its result lives, or else nothing is fetched.
    pub fn look_ahead<Memory: Send + Sync + 'static>(
        &mut self,
        share: &Share,
        next: &[Op],
        queued: impl Fn(usize) -> Option<Vec<Op>>,
        reserve: impl Fn(u64) -> Option<Memory>,
    ) {
        let Ok(mut state) = self.watcher.take() else { return };
        if state.foreseen.iter().any(|it| state.has_outdated(it, next, &queued)) {
            state.foreseen.clear();
        }
        if state.foreseen.len() < 2 {
            state.foresee(share, next, &queued, reserve);
        }
        self.watcher.put_back(state);
    }

    /// Gives back all memory that [`Fork::look_ahead`] has reserved.
    pub fn forget_look_aheads(&mut self) {
        let _freed_unlocked = self.watcher.with_state(|it| std::mem::take(&mut it.foreseen));
    }
}

impl State {
    /// Call it after each request.
    pub(super) fn count_down_foreseen(&mut self) {
        if let Some(first) = self.foreseen.front_mut() {
            first.requests_left -= 1;
        }
        self.foreseen.retain(|it| it.requests_left > 0);
    }

    fn foresee<Memory: Send + Sync + 'static>(
        &mut self,
        share: &Share,
        next: &[Op],
        queued: &impl Fn(usize) -> Option<Vec<Op>>,
        reserve: impl Fn(u64) -> Option<Memory>,
    ) {
        let (view, forest) = (&self.view, &self.view.block.forest);
        let first = self.foreseen.front().map_or(0, |it| it.requests_left - 1);
        let mut requests = (first..first + MAX_REQUESTS).map_while(queued).peekable();
        let spare_bytes =
            forest.options.budgets().fork_budget_bytes.saturating_sub(self.bytes()) / 2;
        let most = if forest.base.searches_alone() { MAX_READ_AHEAD } else { MAX_QUERIES };
        let most = most.min((spare_bytes / BYTES_PER_QUERY) as usize);
        let has_room = || reserve(most as u64 * BYTES_PER_QUERY).is_some();
        if !forest.has_memory_to_spare() || requests.peek().is_none() || !has_room() {
            return;
        }

        let has_keys = self.writes_anew(next, queued);
        let (mut queries, mut requests_left, mut ops_seen) = (Vec::new(), 0, 0);
        for ops in requests {
            let listed = queries.len();
            let (writes, reads) =
                (ops.iter().filter_map(Op::as_write), ops.iter().filter_map(as_read));
            view.add_later_queries(writes, reads, has_keys, &mut queries);
            ops_seen += ops.len();
            if queries.len() > most || ops_seen > MAX_OPS {
                queries.truncate(listed);
                break;
            }
            requests_left += 1;
        }
        let Some(memory) = reserve(queries.len() as u64 * BYTES_PER_QUERY) else { return };
        let look_ahead =
            (!queries.is_empty()).then(|| LookAhead::start(forest.clone(), share, queries));
        if self.foreseen.is_empty() {
            let _memory = Box::new(());
            let next = Foreseen { look_ahead: None, requests_left: 1, has_keys, _memory };
            self.foreseen.push_back(next);
        }
        // A request that is too large by itself is passed over.
        let (requests_left, _memory) = (requests_left.max(1), Box::new(memory));
        self.foreseen.push_back(Foreseen { look_ahead, requests_left, has_keys, _memory });
    }

    /// Whether its answers have expired, or the fork has left the work that it was retracing.
    fn has_outdated(
        &self,
        foreseen: &Foreseen,
        next: &[Op],
        queued: &impl Fn(usize) -> Option<Vec<Op>>,
    ) -> bool {
        let base = &self.view.block.forest.base;
        let mut keys = self.view.keys_to_look_up(next.iter().filter_map(Op::as_write));
        foreseen.look_ahead.as_ref().is_some_and(|it| it.has_expired(base))
            || (!foreseen.has_keys && keys.next().is_some() && self.writes_anew(next, queued))
    }

    /// Whether the coming writes follow neither a trail nor a publication that is on its way here.
    fn writes_anew(&self, next: &[Op], queued: &impl Fn(usize) -> Option<Vec<Op>>) -> bool {
        let telling = Vec::from_iter((0..TELLING_REQUESTS).map_while(queued).flatten());
        let writes = next.iter().chain(&telling).filter_map(Op::as_write);
        self.view.keys_to_look_up(writes.clone()).next().is_some()
            && !self.publications.are_retraced(&self.view, writes)
    }
}
