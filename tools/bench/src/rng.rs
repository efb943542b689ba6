//! Seeded choices that every process of a run makes alike.

use crate::Span;
use forkwood_trees::seed::{below, mix};

/// A stream of random numbers, named by a path from the workload's seed.
#[derive(Clone, Debug)]
pub struct SeededRng {
    stream: u64,
    drawn: u64,
}

impl SeededRng {
    pub fn new(seed: u64) -> Self {
        Self { stream: mix(seed, 0), drawn: 0 }
    }

    /// An independent stream, the same however often this one has been drawn from.
    pub fn numbered(&self, number: impl Into<u64>) -> Self {
        Self::new(mix(!self.stream, number.into()))
    }

    pub fn named(&self, name: &str) -> Self {
        name.bytes().fold(self.clone(), |rng, byte| rng.numbered(byte))
    }

    pub fn word(&mut self) -> u64 {
        self.drawn += 1;
        mix(self.stream, self.drawn)
    }

    /// A number in `0..bound`, or 0 if that is empty.
    pub fn below(&mut self, bound: u64) -> u64 {
        below(self.word(), bound)
    }

    /// A number in `0.0..1.0`.
    pub fn unit(&mut self) -> f64 {
        (self.word() >> 11) as f64 / (1u64 << 53) as f64
    }

    pub fn chance(&mut self, share: f64) -> bool {
        self.unit() < share
    }

    pub fn whole(&mut self, span: Span<u64>) -> u64 {
        let [min, max] = span.ends();
        min + self.below(max - min + 1)
    }

    pub fn real(&mut self, span: Span<f64>) -> f64 {
        let [min, max] = span.ends();
        min + self.unit() * (max - min)
    }

    /// A place in `weights`, each as likely as its weight.
    pub fn weighted(&mut self, weights: &[f64]) -> usize {
        let mut left = self.unit() * weights.iter().sum::<f64>();
        let reached = |weight: &f64| {
            left -= weight;
            left < 0.0
        };
        weights.iter().position(reached).unwrap_or(0)
    }

    /// A number in `0..count`, with Zipf popularity of this exponent and the popular ones far
    /// apart.
    pub fn skewed(&mut self, count: u64, exponent: f64) -> u64 {
        if exponent == 0.0 || count == 0 {
            return self.below(count);
        }
        // The inverse of the continuous distribution. `libm` rounds alike on every host.
        let end = count as f64 + 1.0;
        let unit = self.unit();
        let power = 1.0 - exponent;
        let rank = if power.abs() < 1e-9 {
            libm::pow(end, unit)
        } else {
            libm::pow(1.0 + unit * (libm::pow(end, power) - 1.0), 1.0 / power)
        };
        const PRIME: u128 = (1 << 61) - 1;
        (rank as u128 * PRIME % u128::from(count)) as u64
    }
}
