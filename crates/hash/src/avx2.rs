//! Throughput kernel for processors without IFMA: four lanes, nine 29-bit limbs, radix
//! `R = 2^261 > 169 p`.
//!
//! Bounds are in units of `p`; `documented_bounds_hold` checks them.
//!
//! - A product of `a` and `b` is below `a b / 169 + 1`, so an S-box takes `x < 30` to below 1.23.
//! - A row of the matrix sums to at most 16, so a full round leaves each word below 21.
//! - In a partial round `S < 63` folds to below 17, and the constant products add less than 1.01.
//! - A column sums at most 20 products of two normalized limbs, so it stays below `2^63`.
//!
//! The field operations are not inlined, so that the loop stays in the instruction cache.

use crate::Bytes;
use crate::field::{self, ONE, P, P_NEG_INV, U256, shift};
use crate::schedule::{Schedule, external_matrix};
use std::arch::x86_64::*;
use std::array::from_fn;
use std::sync::OnceLock;

const LANES: usize = 4;
const MASK: u64 = (1 << 29) - 1;

type V = __m256i;
/// Limb `i` has weight `2^(29 i)`. *Normalized* means that each fits in 29 bits.
type Fe = [V; 9];
/// A constant `c` as rows `c * 2^(29 (i + 2)) mod p`.
type Table = [Fe; 9];

macro_rules! each_limb {
    ($i:ident $body:block) => { each!($i in [0, 1, 2, 3, 4, 5, 6, 7, 8] $body) };
}

struct Tables {
    p: Fe,
    /// `2^-29 mod p`.
    rho: Fe,
    /// `2^254 mod p`, below 0.33.
    wrap: Fe,
    input: Table,
    output: Table,
    linear: [Table; 4],
    rc: Vec<[Fe; 4]>,
}

/// Up to four permutations, each reading `k` elements and writing `m`.
#[target_feature(enable = "avx2")]
pub fn permute(input: &[Bytes], k: usize, out: &mut [Bytes], m: usize) {
    static TABLES: OnceLock<Box<Tables>> = OnceLock::new();
    let t = &**TABLES.get_or_init(|| Box::new(Tables::new()));
    let mut words = [[[0; 4]; 4]; LANES];
    for (words, input) in words.iter_mut().zip(input.chunks_exact(k)) {
        *words = crate::initial_state(input);
    }
    let scaled = |i: usize| t.times(&pack(words.map(|w| w[i])), &t.input);
    let mut s = t.mix(from_fn(scaled), 0);
    for next in 1..=64 {
        if (5..=60).contains(&next) {
            t.partial_round(&mut s, next);
        } else {
            s = t.mix(t.sboxes(&s), next);
        }
    }
    for i in 0..m {
        let lanes = unpack(t.times(&s[i], &t.output));
        for (out, lane) in out.chunks_exact_mut(m).zip(lanes) {
            out[i] = field::to_bytes(field::reduce_once(lane));
        }
    }
}

impl Tables {
    #[target_feature(enable = "avx2")]
    fn new() -> Self {
        let s = Schedule::new(261, 261);
        let constant = |c| pack([c; LANES]);
        let table = |c| from_fn(|i| constant(shift(c, 29 * (i as i32 + 2))));
        Self {
            p: constant(P),
            rho: constant(shift(ONE, -29)),
            wrap: constant(shift(ONE, 254)),
            input: table(s.input),
            output: table(s.output),
            linear: s.linear.map(table),
            rc: s.rc.iter().map(|round| round.map(constant)).collect(),
        }
    }

    /// A product with a constant. Normalized.
    #[target_feature(enable = "avx2")]
    #[inline(never)]
    fn times(&self, x: &Fe, c: &Table) -> Fe {
        normalize(self.finish(&mac_table(&zeros(), x, c)))
    }

    /// The external matrix on normalized words, then the constants of round `next`. Normalized.
    #[target_feature(enable = "avx2")]
    #[inline(never)]
    fn mix(&self, x: [Fe; 4], next: usize) -> [Fe; 4] {
        let x = external_matrix!(add, x);
        from_fn(|i| normalize(add(x[i], self.rc[next][i])))
    }

    /// A step at a time over all four words, so that adjacent calls are independent.
    #[target_feature(enable = "avx2")]
    fn sboxes(&self, s: &[Fe; 4]) -> [Fe; 4] {
        let squares: [Fe; 4] = from_fn(|i| self.sqr(&s[i]));
        let fourths: [Fe; 4] = from_fn(|i| self.sqr(&squares[i]));
        from_fn(|i| self.mul(&fourths[i], &s[i]))
    }

    #[target_feature(enable = "avx2")]
    #[inline(never)]
    fn partial_round(&self, s: &mut [Fe; 4], next: usize) {
        let y = self.mul(&self.sqr(&self.sqr(&s[0])), &s[0]);
        let sum = self.fold(add(add(s[1], s[2]), s[3]));
        let shared = mac_table(&zeros(), &y, &self.linear[0]);
        s[0] = normalize(add(add(y, y), add(sum, self.rc[next][0])));
        for (i, word) in s.iter_mut().enumerate().skip(1) {
            let x = add(self.finish(&mac_table(&shared, word, &self.linear[i])), sum);
            *word = normalize(if next == 60 { add(x, self.rc[next][i]) } else { x });
        }
    }

    /// Normalized, as its factors must be.
    #[target_feature(enable = "avx2")]
    #[inline(never)]
    fn mul(&self, a: &Fe, b: &Fe) -> Fe {
        let mut t = zeros();
        each_limb!(i {
            each_limb!(j { t[j] = mac(t[j], a[i], b[j]); });
            t = if i < 7 { self.quick_step(t) } else { self.step(t) };
        });
        normalize(t)
    }

    #[target_feature(enable = "avx2")]
    #[inline(never)]
    fn sqr(&self, a: &Fe) -> Fe {
        let mut t = zeros();
        each_limb!(i {
            let twice = _mm256_add_epi64(a[i], a[i]);
            each_limb!(j {
                if j >= i {
                    t[j] = mac(t[j], if j == i { a[i] } else { twice }, a[j]);
                }
            });
            t = if i < 7 { self.quick_step(t) } else { self.step(t) };
        });
        normalize(t)
    }

    /// `t / 2^29 mod p` with half the latency of a step. It leaves a result too large by up to
    /// `2^29 p`, which two steps after it make negligible.
    #[target_feature(enable = "avx2")]
    #[inline]
    fn quick_step(&self, t: Fe) -> Fe {
        let mut above = drop_limb(t);
        each_limb!(i { above[i] = mac(above[i], low(t[0]), self.rho[i]); });
        above
    }

    /// One Montgomery step: `t / 2^29 mod p`, below `t / 2^29 + p`. Not normalized.
    #[target_feature(enable = "avx2")]
    #[inline]
    fn step(&self, mut t: Fe) -> Fe {
        let m = clearing_multiple(t[0]);
        each_limb!(i { t[i] = mac(t[i], m, self.p[i]); });
        drop_limb(t)
    }

    /// `t / 2^58 mod p`, below `t / 2^58 + p`. Not normalized.
    #[target_feature(enable = "avx2")]
    #[inline]
    fn finish(&self, t: &Fe) -> Fe {
        self.step(self.step(*t))
    }

    /// Replaces the bits from 254 up by their residue. Not normalized.
    #[target_feature(enable = "avx2")]
    #[inline]
    fn fold(&self, mut x: Fe) -> Fe {
        let q = _mm256_srli_epi64::<22>(x[8]);
        x[8] = _mm256_and_si256(x[8], splat((1 << 22) - 1));
        each_limb!(i { x[i] = mac(x[i], q, self.wrap[i]); });
        x
    }
}

/// `t / 2^29`, rounded down.
#[target_feature(enable = "avx2")]
#[inline]
fn drop_limb(t: Fe) -> Fe {
    [_mm256_add_epi64(t[1], high(t[0])), t[2], t[3], t[4], t[5], t[6], t[7], t[8], splat(0)]
}

/// `t + 2^58 x c` modulo `p`, for a normalized `x`.
#[target_feature(enable = "avx2")]
#[inline]
fn mac_table(t: &Fe, x: &Fe, c: &Table) -> Fe {
    let mut t = *t;
    for (&x, row) in x.iter().zip(c) {
        each_limb!(j { t[j] = mac(t[j], x, row[j]); });
    }
    t
}

/// The multiple of `p` that clears the low limb of `t`. `-1/p` is `2^28 - 1` modulo `2^29`.
#[target_feature(enable = "avx2")]
#[inline]
fn clearing_multiple(t: V) -> V {
    const { assert!(P_NEG_INV & MASK == (1 << 28) - 1) };
    low(_mm256_sub_epi64(_mm256_slli_epi64::<28>(t), t))
}

#[target_feature(enable = "avx2")]
#[inline]
fn mac(t: V, a: V, b: V) -> V {
    let mut sum = _mm256_add_epi64(t, _mm256_mul_epu32(a, b));
    // SAFETY: it is empty. It keeps the compiler from regrouping sums into one long chain.
    unsafe {
        std::arch::asm!("/* {0} */", inout(ymm_reg) sum, options(nomem, nostack, preserves_flags))
    };
    sum
}

#[target_feature(enable = "avx2")]
#[inline]
fn low(x: V) -> V {
    _mm256_and_si256(x, splat(MASK))
}

#[target_feature(enable = "avx2")]
#[inline]
fn high(x: V) -> V {
    _mm256_srli_epi64::<29>(x)
}

#[target_feature(enable = "avx2")]
#[inline]
fn splat(x: u64) -> V {
    _mm256_set1_epi64x(x as i64)
}

#[target_feature(enable = "avx2")]
#[inline]
fn zeros() -> Fe {
    [splat(0); 9]
}

#[target_feature(enable = "avx2")]
#[inline]
fn add(mut a: Fe, b: Fe) -> Fe {
    each_limb!(i { a[i] = _mm256_add_epi64(a[i], b[i]); });
    a
}

#[target_feature(enable = "avx2")]
#[inline]
fn normalize(mut x: Fe) -> Fe {
    each!(i in [0, 1, 2, 3, 4, 5, 6, 7] {
        (x[i], x[i + 1]) = (low(x[i]), _mm256_add_epi64(x[i + 1], high(x[i])));
    });
    x
}

#[target_feature(enable = "avx2")]
fn pack(lanes: [U256; LANES]) -> Fe {
    from_fn(|i| {
        let (word, bit) = (29 * i / 64, 29 * i % 64);
        let [a, b, c, d] = lanes.map(|x| {
            let pair = u128::from(x[word]) | u128::from(*x.get(word + 1).unwrap_or(&0)) << 64;
            ((pair >> bit) as u64 & MASK) as i64
        });
        _mm256_set_epi64x(d, c, b, a)
    })
}

/// The low 256 bits of each lane of a normalized value.
#[target_feature(enable = "avx2")]
fn unpack(x: Fe) -> [U256; LANES] {
    let mut lanes = [[0; 4]; LANES];
    for (i, limbs) in x.into_iter().enumerate() {
        // SAFETY: both are 32 bytes of plain integers.
        let limbs: [u64; LANES] = unsafe { std::mem::transmute(limbs) };
        let (word, bit) = (29 * i / 64, 29 * i % 64);
        for (lane, limb) in lanes.iter_mut().zip(limbs) {
            let pair = u128::from(limb) << bit;
            lane[word] |= pair as u64;
            if let Some(next) = lane.get_mut(word + 1) {
                *next |= (pair >> 64) as u64;
            }
        }
    }
    lanes
}

#[test]
fn documented_bounds_hold() {
    // The top words alone settle every ratio to far better than the margins below.
    let in_p = |bits: i32| 2f64.powi(bits - 192) / P[3] as f64;
    let mul = |a: f64, b: f64| a * b / in_p(261) + 1.0;
    let (x, y, word, folded) = (30.0, 1.23, 21.0, 17.0);
    assert!(mul(mul(mul(x, x), mul(x, x)), x) < y && 16.0 * y + 1.0 < word);
    // The low limbs of an unnormalized sum add a few times `2^232`, which 0.01 covers.
    assert!(in_p(254) + 0.01 + 3.0 * word / in_p(254) * (in_p(254) - 1.0) < folded);
    let products = 18.0 / 2f64.powi(29) + 1.0;
    assert!(products + folded + 1.0 < word && 2.0 * y + folded + 1.0 < x);
    assert!(3.0 * word < in_p(261));
}
