//! The permutation on up to four vectors of states.
//!
//! The field operations are not inlined, so that a round stays in the processor's cache of
//! decoded instructions. Each step runs for every vector before the next, which hides its latency.

use super::arithmetic::{Fe, MONTGOMERY_BITS, Sum, add, broadcast, reduce, table};
use super::column::{V, splat, zero};
use super::limbs::{self, Limbs};
use crate::field::{ONE, shift};
use crate::schedule::{Schedule, external_matrix};
use std::array::from_fn;

/// Between rounds, with the coming round's constants already added.
pub type State = [Fe; 4];

pub struct Tables {
    unshift: [Fe; 4],
    input: Fe,
    output: Fe,
    matrix: [[V; 4]; 4],
    linear: [[Fe; 5]; 4],
    rc: [[Limbs; 4]; 65],
}

impl Tables {
    #[target_feature(enable = "avx2,fma")]
    pub fn new() -> Self {
        let s = Schedule::new(MONTGOMERY_BITS, MONTGOMERY_BITS);
        let factor = |c| broadcast(&limbs::from_integer(shift(c, MONTGOMERY_BITS)));
        let identity: [[f64; 4]; 4] = from_fn(|i| from_fn(|j| f64::from(i == j)));
        let add_rows = |a: [f64; 4], b: [f64; 4]| from_fn(|j| a[j] + b[j]);
        Self {
            unshift: table(shift(ONE, -MONTGOMERY_BITS)),
            input: factor(s.input),
            output: factor(s.output),
            matrix: external_matrix!(add_rows, identity).map(|row| row.map(|x| splat(x))),
            linear: s.linear.map(|c| table(c)),
            rc: s.rc.map(|round| round.map(limbs::from_integer)),
        }
    }

    /// From plain values to plain values, of which only the first `words` of a state are valid.
    #[target_feature(enable = "avx2,fma")]
    pub fn permute<const N: usize>(&self, states: &mut [State; N], words: usize) {
        let sums = &mut [Sum::zero(); 4];
        let y = &mut [[zero(); 5]; 4];
        for s in &mut *states {
            (0..4).for_each(|i| self.mul(&s[i], &self.input, &mut sums[i]));
            reduce::<4>(sums, y);
            self.external_layer(y, 0, sums);
            reduce::<4>(sums, s);
        }
        for next in 1..=64 {
            let partial = (5..=60).contains(&next);
            if partial {
                self.sboxes::<N>(from_fn(|n| &states[n][0]), sums, y);
            }
            for (n, s) in states.iter_mut().enumerate() {
                if partial {
                    self.internal_layer(s, &y[n], &self.rc[next][0], sums);
                } else {
                    self.sboxes(s.each_ref(), sums, y);
                    self.external_layer(y, next, sums);
                }
                reduce::<4>(sums, s);
                if next == 60 {
                    self.leave_partial_rounds(s, sums);
                }
            }
        }
        for s in states {
            (0..words).for_each(|i| self.mul(&s[i], &self.output, &mut sums[i]));
            reduce::<4>(sums, s);
        }
    }

    #[target_feature(enable = "avx2,fma")]
    #[inline]
    fn sboxes<const N: usize>(&self, x: [&Fe; N], sums: &mut [Sum; 4], y: &mut [Fe; 4]) {
        (0..N).for_each(|n| self.sqr(x[n], &mut sums[n]));
        reduce::<N>(sums, y);
        (0..N).for_each(|n| self.sqr(&y[n], &mut sums[n]));
        reduce::<N>(sums, y);
        (0..N).for_each(|n| self.mul(&y[n], x[n], &mut sums[n]));
        reduce::<N>(sums, y);
    }

    /// With the constants of round `next`. Plain additions would overflow a limb.
    #[target_feature(enable = "avx2,fma")]
    #[inline(never)]
    fn external_layer(&self, y: &State, next: usize, out: &mut [Sum; 4]) {
        align_stack();
        for ((out, row), rc) in out.iter_mut().zip(&self.matrix).zip(&self.rc[next]) {
            let mut x = Sum::zero().plus(broadcast(rc));
            each!(j in [0, 1, 2, 3] { x.add_row(row[j], &y[j]); });
            *out = x;
        }
    }

    /// As [`crate::schedule`] gives it, where `y` is the S-box of the first word.
    #[target_feature(enable = "avx2,fma")]
    #[inline(never)]
    fn internal_layer(&self, s: &State, y: &Fe, rc: &Limbs, out: &mut [Sum; 4]) {
        align_stack();
        let sum = add(add(s[1], s[2]), s[3]);
        out[0] = Sum::zero().plus(add(add(*y, *y), add(sum, broadcast(rc))));
        let mut shared = Sum::zero();
        each!(j in [0, 1, 2, 3] { shared.add_row(y[j], &self.linear[0][j]); });
        shared.carry_and_add_row(y[4], &self.linear[0][4]);
        for i in 1..4 {
            let mut x = shared;
            each!(j in [0, 1, 2, 3] { x.add_row(s[i][j], &self.linear[i][j]); });
            x.carry_and_add_row(s[i][4], &self.linear[i][4]);
            out[i] = x.plus(sum);
        }
    }

    /// Adds the constants that the last three words lack, and leaves those small enough to square.
    #[target_feature(enable = "avx2,fma")]
    #[inline(never)]
    fn leave_partial_rounds(&self, s: &mut State, sums: &mut [Sum; 4]) {
        for (i, x) in sums.iter_mut().enumerate() {
            let word = if i == 0 { s[i] } else { add(s[i], broadcast(&self.rc[60][i])) };
            *x = Sum::zero().plus(word);
        }
        reduce::<4>(sums, s);
    }

    #[target_feature(enable = "avx2,fma")]
    #[inline(never)]
    fn sqr(&self, x: &Fe, out: &mut Sum) {
        align_stack();
        *out = Sum::product::<true>(x, x, &self.unshift);
    }

    #[target_feature(enable = "avx2,fma")]
    #[inline(never)]
    fn mul(&self, a: &Fe, b: &Fe, out: &mut Sum) {
        align_stack();
        *out = Sum::product::<false>(a, b, &self.unshift);
    }
}

/// Keeps the caller's spills from straddling cache lines.
#[inline(always)]
fn align_stack() {
    std::hint::black_box(&mut std::mem::MaybeUninit::<V>::uninit());
}
