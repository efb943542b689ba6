//! How quickly the trees have lately grown.

use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

const SAMPLE_EVERY_MS: u64 = 600_000;
/// So the rate is that of the last hour.
const SAMPLES: usize = 7;
/// A shorter time may hold no whole slot.
const SHORTEST_SPAN_MS: u64 = 10_000;

/// The trees' sizes at some moments, the oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Growth(VecDeque<(u64, Vec<u64>)>);

impl Growth {
    pub fn note(&mut self, now_ms: u64, sizes: Vec<u64>) {
        if self.0.back().is_none_or(|(at_ms, _)| at_ms + SAMPLE_EVERY_MS <= now_ms) {
            self.0.drain(..self.0.len().saturating_sub(SAMPLES - 1));
            self.0.push_back((now_ms, sizes));
        }
    }

    /// By tree, for the `sizes` of this moment. `None` unless some tree has grown.
    pub fn leaves_an_hour(&self, now_ms: u64, sizes: &[u64]) -> Option<Vec<f64>> {
        let (at_ms, before) = self.0.front().filter(|it| it.0 + SHORTEST_SPAN_MS <= now_ms)?;
        let hours = (now_ms - at_ms) as f64 / 3_600_000.0;
        let rate = |(now, before): (&u64, &u64)| now.saturating_sub(*before) as f64 / hours;
        let rates = Vec::from_iter(sizes.iter().zip(before).map(rate));
        rates.iter().any(|&it| it > 0.0).then_some(rates)
    }
}
