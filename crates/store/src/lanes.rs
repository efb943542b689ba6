//! Filling the vector lanes across trees and forks: what is left of a row after its full batches
//! waits for one yield, and whoever comes back first hashes all that has gathered.

use forkwood_trees::{Field, TreeHasher};
use parking_lot::Mutex;
use tokio::sync::oneshot;

const LANES: usize = 16;
/// A remainder of this many fills a batch well enough.
const ENOUGH: usize = 11;

type Waiting = (Vec<[Field; 2]>, oneshot::Sender<Vec<Field>>);

/// For trees whose nodes all hash alike.
#[derive(Default)]
pub(crate) struct Lanes(Mutex<Vec<Waiting>>);

impl Lanes {
    pub async fn nodes(&self, hasher: &TreeHasher, level: u8, pairs: &[[Field; 2]]) -> Vec<Field> {
        let left = pairs.len() % LANES;
        if left == 0 || left >= ENOUGH || hasher.has_node_separator() {
            return hasher.nodes_above(level, pairs);
        }
        let (full, rest) = pairs.split_at(pairs.len() - left);
        let (done, hashed) = oneshot::channel();
        self.0.lock().push((rest.to_vec(), done));
        let mut hashes = hasher.nodes_above(level, full);
        tokio::task::yield_now().await;
        let gathered = std::mem::take(&mut *self.0.lock());
        let all: Vec<_> = gathered.iter().flat_map(|(pairs, _)| pairs).copied().collect();
        let mut all = hasher.nodes(&all).into_iter();
        for (pairs, done) in gathered {
            let _unless_abandoned = done.send(all.by_ref().take(pairs.len()).collect());
        }
        hashes.extend(hashed.await.expect("whoever takes a row hashes it without pausing"));
        hashes
    }
}
