//! Field arithmetic on five signed limbs, with Montgomery radix `2^204`.
//!
//! Every operation builds a [`Sum`] of five columns, and ends by taking off the multiple of `p`
//! that the top column suggests. That leaves about `p` or less, whatever went in.

use super::column::{self, Column, V, splat, zero};
use super::limbs::{self, BITS, Limbs, MODULUS};
use crate::field::{U256, shift};

pub const MONTGOMERY_BITS: i32 = 4 * BITS;

/// [`Limbs`] in each lane.
pub type Fe = [V; 5];

macro_rules! each_limb {
    ($i:ident $body:block) => { each!($i in [0, 1, 2, 3, 4] $body) };
}

/// Row `i` is `c 2^(51 i) mod p`, so that limbs times rows multiply by `c` without widening.
#[target_feature(enable = "avx2,fma")]
pub fn table<const N: usize>(c: U256) -> [Fe; N] {
    std::array::from_fn(|i| broadcast(&limbs::from_integer(shift(c, BITS * i as i32))))
}

#[target_feature(enable = "avx2,fma")]
#[inline]
pub fn broadcast(x: &Limbs) -> Fe {
    [splat(x[0]), splat(x[1]), splat(x[2]), splat(x[3]), splat(x[4])]
}

/// Not normalized.
#[target_feature(enable = "avx2,fma")]
#[inline]
pub fn add(mut a: Fe, b: Fe) -> Fe {
    each_limb!(i { a[i] = column::add(a[i], b[i]); });
    a
}

/// An unreduced value, of up to about `2^52 p`.
#[derive(Clone, Copy)]
pub struct Sum([Column; 5]);

impl Sum {
    #[target_feature(enable = "avx2,fma")]
    #[inline]
    pub fn zero() -> Self {
        Self([Column::zero(); 5])
    }

    #[target_feature(enable = "avx2,fma")]
    #[inline]
    pub fn plus(mut self, x: Fe) -> Self {
        each_limb!(j { self.0[j].add(x[j]); });
        self
    }

    #[target_feature(enable = "avx2,fma")]
    #[inline]
    pub fn add_row(&mut self, factor: V, row: &Fe) {
        each_limb!(j { self.0[j].mac(factor, row[j]); });
    }

    /// Makes room: leaves one unit in each `low`, and next to nothing in each `high` but the last.
    #[target_feature(enable = "avx2,fma")]
    #[inline]
    pub fn carried(mut self) -> Self {
        each!(j in [3, 2, 1, 0] { carry(&mut self.0, j); });
        each_limb!(j { self.0[j].settle(); });
        self
    }

    /// `a b / 2^204`, given the [`table`] of `2^-204`. With `SQUARE`, `b` must equal `a`.
    #[target_feature(enable = "avx2,fma")]
    #[inline]
    pub fn product<const SQUARE: bool>(a: &Fe, b: &Fe, unshift: &[Fe; 4]) -> Self {
        let mut t = [Column::zero(); 9];
        macro_rules! fill {
            ($columns:expr) => {
                each_limb!(i {
                    each_limb!(j {
                        if $columns.contains(&(i + j)) && (!SQUARE || i <= j) {
                            let a = if SQUARE && i < j { column::add(a[i], a[i]) } else { a[i] };
                            t[i + j].mac(a, b[j]);
                            // The two longest columns would overflow their `high`.
                            if j == 3 && i < 2 {
                                carry(&mut t, i + j);
                            }
                        }
                    });
                });
            };
        }
        // In two halves, since nine columns would not fit in the registers.
        fill!(0..4);
        each!(i in [1, 2, 3] {
            carry(&mut t, i - 1);
            t[i].settle();
        });
        fill!(4..9);
        carry(&mut t, 3);
        let mut sum = Self([t[4], t[5], t[6], t[7], t[8]]).carried();
        each!(i in [0, 1, 2, 3] { sum.add_row(t[i].low, &unshift[i]); });
        sum
    }

    /// The first half of the reduction.
    #[target_feature(enable = "avx2,fma")]
    #[inline]
    pub fn divide(mut self) -> Divided {
        carry(&mut self.0, 3);
        let [a, b, c, d, top] = self.0;
        let (quotient, top) = top.divide(MODULUS[4]);
        Divided { columns: [a, b, c, d], quotient, top }
    }
}

#[target_feature(enable = "avx2,fma")]
#[inline]
fn carry(columns: &mut [Column], from: usize) {
    let carry = columns[from].take_carry();
    columns[from + 1].add(carry);
}

/// A [`Sum`] whose top column alone has had `quotient p` taken off.
#[derive(Clone, Copy)]
pub struct Divided {
    columns: [Column; 4],
    quotient: V,
    top: V,
}

/// The second half of the first `N` reductions. Each is one long chain, so they go in step.
#[target_feature(enable = "avx2,fma")]
#[inline(never)]
pub fn finish<const N: usize>(x: &[Divided; 4], out: &mut [Fe; 4]) {
    let mut carries = [zero(); N];
    each!(j in [0, 1, 2, 3] {
        each!(n in [0, 1, 2, 3] {
            if n < N {
                let mut column = x[n].columns[j];
                column.mac(x[n].quotient, splat(-MODULUS[j]));
                column.add(carries[n]);
                column.settle();
                (out[n][j], carries[n]) = (column.low, column.take_carry());
            }
        });
    });
    for n in 0..N {
        out[n][4] = column::add(x[n].top, carries[n]);
    }
}
