//! Single-flight for the reads of branches. They mostly miss the same keys at the same moment, when
//! a shared cache does not help yet.

use super::index::Key;
use forkwood_trees::{Field, Result, TreeId};
use futures::future::{BoxFuture, FutureExt};
use parking_lot::Mutex;
use std::{collections::HashMap, sync::Arc};
use tokio::sync::SetOnce;

type Fetched = Result<Vec<Option<Field>>>;
/// The answer to a request that is under way, and a key's place in it.
type Seat = (Arc<SetOnce<Fetched>>, usize);

/// The keys that have been asked for and not yet answered. Clones share them.
#[derive(Clone, Default)]
pub(super) struct Flights(Arc<Mutex<Seats>>);

type Seats = HashMap<(TreeId, Field), Seat, foldhash::fast::RandomState>;

enum Value {
    Cached(Option<Field>),
    Awaited(Seat),
}

impl Flights {
    /// Each key's value: the `cached` one, or from a request that is under way, or else from a new
    /// `request`. That is a task of its own, since others may come to wait for it.
    pub fn fetch<F: Future<Output = Fetched> + Send + 'static>(
        &self,
        keys: &[Key],
        mut cached: impl FnMut(&Key) -> Option<Option<Field>>,
        request: impl FnOnce(Vec<Key>) -> F,
    ) -> BoxFuture<'static, Fetched> {
        let (answer, mut asked) = (Arc::<SetOnce<Fetched>>::default(), Vec::new());
        let mut seats = self.0.lock();
        let values = Vec::from_iter(keys.iter().map(|key| match cached(key) {
            Some(value) => Value::Cached(value),
            None => {
                let seat = seats.entry((key.tree, key.field)).or_insert_with(|| {
                    asked.push(*key);
                    (answer.clone(), asked.len() - 1)
                });
                Value::Awaited(seat.clone())
            }
        }));
        if !asked.is_empty() {
            let (flights, fetching) = (self.clone(), request(asked.clone()));
            tokio::spawn(async move {
                let fetched = fetching.await;
                let mut seats = flights.0.lock();
                for key in asked {
                    seats.remove(&(key.tree, key.field));
                }
                _ = answer.set(fetched);
            });
        }
        wait_for_all(values).boxed()
    }
}

async fn wait_for_all(values: Vec<Value>) -> Fetched {
    let mut fetched = Vec::with_capacity(values.len());
    for value in values {
        fetched.push(match value {
            Value::Cached(value) => value,
            Value::Awaited((answer, at)) => answer.wait().await.as_ref().map_err(Clone::clone)?[at],
        });
    }
    Ok(fetched)
}
