//! Measures how long a duty has made no progress.

use std::time::Instant;

/// Since when a duty has stood at some marks of progress, while it is under way.
#[derive(Default)]
pub struct Stall(Option<(Instant, Vec<u64>)>);

impl Stall {
    /// A repeat after a failure goes on with the same clock.
    pub fn begin(&mut self) {
        self.0.get_or_insert_with(|| (Instant::now(), Vec::new()));
    }

    pub fn end(&mut self) {
        self.0 = None;
    }

    /// It is progress only if every mark has moved.
    pub fn ms_at(&mut self, marks: &[u64]) -> u64 {
        let Some((since, before)) = &mut self.0 else { return 0 };
        if before.iter().zip(marks).all(|(before, now)| before != now) {
            (*since, *before) = (Instant::now(), marks.to_vec());
        }
        since.elapsed().as_millis() as u64
    }
}
