//! Says new bytes in terms of old ones, so that a record grows only with what its entry changed.
//!
//! Replicas mend each other's `chain` files by offset, so every build must give the same runs. No
//! library promises that.

use serde::{Deserialize, Serialize};
use std::collections::HashMap;

/// Shorter matches are not looked for.
const MATCH_BYTES: usize = 16;

/// Some bytes of the old ones, which stand at `at` among the remaining new ones.
#[derive(Serialize, Deserialize)]
pub(super) struct Run {
    at: usize,
    from: usize,
    bytes: usize,
}

/// Returns what remains of `new`, and the runs that were taken out.
pub(super) fn take_out(old: &[u8], mut new: &[u8]) -> (Vec<u8>, Vec<Run>) {
    let places: HashMap<_, _> = old.chunks(MATCH_BYTES).zip((0..).step_by(MATCH_BYTES)).collect();
    let (mut rest, mut runs) = (Vec::new(), Vec::<Run>::new());
    while let Some((&first, later)) = new.split_first() {
        let Some(&found) = new.get(..MATCH_BYTES).and_then(|next| places.get(next)) else {
            rest.push(first);
            new = later;
            continue;
        };
        let since_last = &rest[runs.last().map_or(0, |run| run.at)..];
        let before = alike(old[..found].iter().rev(), since_last.iter().rev());
        let after = alike(old[found..].iter(), new.iter());
        rest.truncate(rest.len() - before);
        runs.push(Run { at: rest.len(), from: found - before, bytes: before + after });
        new = &new[after..];
    }
    (rest, runs)
}

/// Undoes [`take_out`]. `None` if the runs are not of these bytes.
pub(super) fn put_back(old: &[u8], rest: &[u8], runs: &[Run]) -> Option<Vec<u8>> {
    let (mut new, mut done) = (Vec::new(), 0);
    for run in runs {
        new.extend(rest.get(done..run.at)?);
        new.extend(old.get(run.from..)?.get(..run.bytes)?);
        done = run.at;
    }
    new.extend(rest.get(done..)?);
    Some(new)
}

/// How many bytes both begin with.
pub(super) fn alike<'a>(a: impl Iterator<Item = &'a u8>, b: impl Iterator<Item = &'a u8>) -> usize {
    a.zip(b).take_while(|(a, b)| a == b).count()
}

#[test]
fn any_edit_is_undone() {
    use rand::{Rng, SeedableRng, rngs::StdRng};
    let mut rng = StdRng::seed_from_u64(0);
    for _ in 0..2000 {
        let kinds = rng.random_range(1..=4);
        let old = Vec::from_iter((0..rng.random_range(0..400)).map(|_| rng.random_range(0..kinds)));
        let mut new = old.clone();
        for _ in 0..rng.random_range(0..5) {
            new.insert(rng.random_range(0..=new.len()), rng.random());
            let by = rng.random_range(0..new.len());
            new.rotate_left(by);
            new.truncate(new.len() - rng.random_range(0..=new.len() / 8));
        }
        let (rest, runs) = take_out(&old, &new);
        assert_eq!(put_back(&old, &rest, &runs), Some(new));
    }
}
