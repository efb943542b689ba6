//! Exact sums of products of integers, in four lanes of doubles.
//!
//! Sizes are in *units*: `2^50` for a limb or a `low`, and `2^100` for a product or a `high`.
//! A double holds every integer up to 8 units. All rounding is to nearest, as Rust requires.

use super::limbs::RADIX;
use std::arch::asm;
use std::arch::x86_64::*;

/// An integer in each lane.
pub type V = __m256d;

/// Within 4 units of this, the doubles are exactly the multiples of `RADIX`.
const BIAS: f64 = 3.0 * RADIX * RADIX;

/// The integer `high - BIAS + low`. It is exact while `high` stays within 4 units of `BIAS`, and
/// `low` within 8 units of zero.
#[derive(Clone, Copy)]
pub struct Column {
    high: V,
    pub low: V,
}

impl Column {
    #[target_feature(enable = "avx2,fma")]
    #[inline]
    pub fn zero() -> Self {
        Self { high: splat(BIAS), low: zero() }
    }

    /// Adds `a b`: to `high` rounded, and to `low` what the rounding lost, at most one unit.
    #[target_feature(enable = "avx2,fma")]
    #[inline]
    pub fn mac(&mut self, a: V, b: V) {
        self.move_high(_mm256_fmadd_pd(a, b, self.high), a, b);
    }

    /// As `mac`. Reading `b` twice takes an instruction less than keeping a copy.
    #[target_feature(enable = "avx2,fma")]
    #[inline]
    pub fn mac_from_memory(&mut self, a: V, b: &V) {
        // SAFETY: a reference is valid to read.
        let read = || unsafe { std::ptr::read_volatile(b) };
        self.move_high(_mm256_fmadd_pd(a, read(), self.high), a, read());
    }

    #[target_feature(enable = "avx2,fma")]
    #[inline]
    pub fn add(&mut self, x: V) {
        self.low = pinned(add(self.low, x));
    }

    /// Adds `a b` and moves most of `low` into `high`, for one instruction more than `mac`. What
    /// is left is a unit plus the rounding of `a b + low`, and with the old `low` must fit 8 units.
    #[target_feature(enable = "avx2,fma")]
    #[inline]
    pub fn mac_and_settle(&mut self, a: V, b: V) {
        let high = add(self.high, _mm256_fmadd_pd(a, b, self.low));
        self.move_high(high, a, b);
    }

    /// Replaces `high`, and keeps the column's sum plus `a b` by making up the difference in `low`.
    #[target_feature(enable = "avx2,fma")]
    #[inline]
    fn move_high(&mut self, high: V, a: V, b: V) {
        self.add(_mm256_fmadd_pd(a, b, _mm256_sub_pd(self.high, high)));
        self.high = high;
    }

    /// Empties `high`, and returns it as a number for the next column: half as many units.
    #[target_feature(enable = "avx2,fma")]
    #[inline]
    pub fn take_carry(&mut self) -> V {
        let high = std::mem::replace(&mut self.high, splat(BIAS));
        _mm256_fmadd_pd(high, splat(1.0 / RADIX), splat(-BIAS / RADIX))
    }

    /// A quotient, off by half and three roundings at most, and its remainder. That is exact if
    /// its size and that of `low` sum to at most 8 units.
    #[target_feature(enable = "avx2,fma")]
    #[inline]
    pub fn divide(self, divisor: f64) -> (V, V) {
        let high = _mm256_sub_pd(self.high, splat(BIAS));
        let q = _mm256_mul_pd(add(high, self.low), splat(1.0 / divisor));
        let q = _mm256_round_pd::<{ _MM_FROUND_TO_NEAREST_INT | _MM_FROUND_NO_EXC }>(q);
        (q, add(_mm256_fmadd_pd(q, splat(-divisor), high), self.low))
    }
}

#[target_feature(enable = "avx2,fma")]
#[inline]
pub fn splat(x: f64) -> V {
    _mm256_set1_pd(x)
}

/// Negative, because the compiler drops an addition of -0 but not one of +0.
#[target_feature(enable = "avx2,fma")]
#[inline]
pub fn zero() -> V {
    splat(-0.0)
}

#[target_feature(enable = "avx2,fma")]
#[inline]
pub fn add(a: V, b: V) -> V {
    _mm256_add_pd(a, b)
}

/// `x`, computed here. Left alone, the compiler puts off the additions and spills their terms.
#[target_feature(enable = "avx2,fma")]
#[inline]
fn pinned(mut x: V) -> V {
    // SAFETY: it is empty.
    unsafe { asm!("/* {0} */", inout(ymm_reg) x, options(nomem, nostack, preserves_flags)) };
    x
}
