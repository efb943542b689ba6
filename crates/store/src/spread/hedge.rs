//! Gets each of a batch of queries answered by whichever holder first gives a reply that can be used.

use super::{Remote, courier::Courier, dispatch::Dispatcher};
use crate::base::query::{Query, Reply};
use forkwood_trees::{Code, Error, Result};
use futures::{StreamExt, stream::FuturesUnordered};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// How long a read looks for a usable copy before it fails.
const READ_DEADLINE: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(20);
/// Queries that one read has under way at a time.
const QUERIES_AT_ONCE: usize = 1024;

/// The places of the queries that go to one holder together.
type Parcel<'a> = (&'a Arc<Courier>, Vec<usize>);

struct Batch<'a, Check> {
    queries: &'a [Query],
    check: &'a Check,
    replies: Vec<Option<Reply>>,
    unanswered: usize,
    /// The last one, except that `BlockPruned` stays.
    failure: Option<Error>,
}

impl Remote {
    /// For each query, the first reply that passes `check`.
    pub async fn read(
        &self,
        queries: &[Query],
        check: impl Fn(&Query, &Reply) -> Result<()>,
    ) -> Result<Vec<Reply>> {
        let mut all = Vec::with_capacity(queries.len());
        for queries in queries.chunks(QUERIES_AT_ONCE) {
            let (replies, unanswered) = (vec![None; queries.len()], queries.len());
            let mut batch = Batch { queries, check: &check, replies, unanswered, failure: None };
            let deadline = Instant::now() + READ_DEADLINE;
            loop {
                batch.ask_in_turn(&self.dispatcher, &self.holders.load_full()).await;
                let Some(place) = batch.open().next() else { break };
                if Instant::now() >= deadline {
                    return Err(batch.error(place));
                }
                batch.failure = None;
                tokio::time::sleep(RETRY_DELAY).await;
            }
            all.extend(batch.replies.into_iter().flatten());
        }
        Ok(all)
    }
}

impl<Check: Fn(&Query, &Reply) -> Result<()>> Batch<'_, Check> {
    /// Asks each part's holders in turn, each as soon as the one before has failed or is late.
    async fn ask_in_turn(&mut self, dispatcher: &Arc<Dispatcher>, holders: &[Vec<Arc<Courier>>]) {
        // For each query, a bit for each of its part's holders.
        let mut tried = vec![0_u64; self.queries.len()];
        let (mut asked, mut waiting) = (FuturesUnordered::new(), Vec::<Option<Parcel>>::new());
        let (mut due, mut hedge_at): (Vec<usize>, _) = (self.open().collect(), None);
        let mut first_parcels = None;
        while self.unanswered > 0 {
            let now = Instant::now();
            let dealt_before = waiting.len();
            for (courier, places) in self.deal(due.drain(..), &mut tried, holders, now) {
                let queries = places.iter().map(|&at| self.queries[at]).collect();
                let replies = courier.ask(dispatcher, queries);
                let number = waiting.len();
                asked.push(async move { (number, replies.await) });
                hedge_at = hedge_at.max(Some(now + courier.hedge_delay()));
                waiting.push(Some((courier, places)));
            }
            if waiting.len() > dealt_before {
                dispatcher.tell();
            }
            first_parcels.get_or_insert(waiting.len());
            let until = hedge_at.unwrap_or(now + READ_DEADLINE);
            match tokio::time::timeout_at(until.into(), asked.next()).await {
                Ok(Some((number, replies))) => {
                    let (_, places) = waiting[number].take().expect("a parcel comes back once");
                    due.extend(self.take(places, replies));
                }
                Err(_) if hedge_at.take().is_some() => due.extend(self.open()),
                Ok(None) | Err(_) => return,
            }
        }
        let outrun = waiting[..first_parcels.unwrap_or(0)].iter().flatten();
        outrun.for_each(|(courier, _)| courier.shun());
    }

    /// Gives each query to the first holder that it has not tried, a healthy one if there is any.
    fn deal<'h>(
        &self,
        places: impl Iterator<Item = usize>,
        tried: &mut [u64],
        holders: &'h [Vec<Arc<Courier>>],
        now: Instant,
    ) -> Vec<Parcel<'h>> {
        let mut parcels: Vec<Parcel> = Vec::new();
        for place in places {
            let of_part = holders.get(self.queries[place].part.at()).into_iter().flatten();
            let turns = of_part.zip(0..u64::BITS);
            let mut untried = turns.filter(|(_, turn)| tried[place] >> turn & 1 == 0);
            let healthy = untried.clone().find(|(courier, _)| courier.is_healthy(now));
            let Some((courier, turn)) = healthy.or_else(|| untried.next()) else { continue };
            tried[place] |= 1 << turn;
            match parcels.iter_mut().find(|(other, _)| Arc::ptr_eq(other, courier)) {
                Some((_, places)) => places.push(place),
                None => parcels.push((courier, vec![place])),
            }
        }
        parcels
    }

    /// Returns the places that are still unanswered.
    fn take(&mut self, mut places: Vec<usize>, replies: Vec<Result<Reply>>) -> Vec<usize> {
        for (&place, reply) in places.iter().zip(replies) {
            match reply.and_then(|reply| (self.check)(&self.queries[place], &reply).map(|()| reply))
            {
                _ if self.replies[place].is_some() => {}
                Ok(reply) => {
                    self.replies[place] = Some(reply);
                    self.unanswered -= 1;
                }
                Err(_) if self.failure.as_ref().is_some_and(is_passed_over) => {}
                Err(error) => self.failure = Some(error),
            }
        }
        places.retain(|&place| self.replies[place].is_none());
        places
    }

    fn open(&self) -> impl Iterator<Item = usize> + use<'_, Check> {
        (0..self.replies.len()).filter(|&place| self.replies[place].is_none())
    }

    fn error(&self, place: usize) -> Error {
        let failure = self.failure.as_ref();
        let code = failure.filter(|e| is_passed_over(e)).map_or(Code::Unavailable, |e| e.code);
        let why = failure.map_or("no server is known to hold it", |error| &error.message);
        let part = self.queries[place].part;
        code.because(format!("no copy of the base's {part} can be used: {why}"))
    }
}

fn is_passed_over(error: &Error) -> bool {
    error.code == Code::BlockPruned
}
