//! Field arithmetic on five signed limbs, with Montgomery radix `2^204`.
//!
//! Every operation builds a [`Sum`] of five columns, and ends by taking off the multiple of `p`
//! that the top column suggests. That leaves about `p` or less, so no bound grows with the rounds.

use super::column::{self, Column, V, splat, zero};
use super::limbs::{self, BITS, Limbs, MODULUS};
use crate::field::{U256, shift};

pub const MONTGOMERY_BITS: i32 = 4 * BITS;

/// [`Limbs`] in each lane, except that the lower four may be up to a quarter larger.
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
        each_limb!(j { self.0[j].mac_from_memory(factor, &row[j]); });
    }

    /// Makes room as well: leaves about one unit in each `low`, and only this row in each `high`
    /// but the last.
    #[target_feature(enable = "avx2,fma")]
    #[inline]
    pub fn carry_and_add_row(&mut self, factor: V, row: &Fe) {
        each!(j in [3, 2, 1, 0] { carry(&mut self.0, j); });
        each_limb!(j { self.0[j].mac_and_settle(factor, row[j]); });
    }

    /// `a b / 2^204`, given the [`table`] of `2^-204`. With `SQUARE`, `b` must equal `a`.
    #[target_feature(enable = "avx2,fma")]
    #[inline]
    pub fn product<const SQUARE: bool>(a: &Fe, b: &Fe, unshift: &[Fe; 4]) -> Self {
        let mut t = [Column::zero(); 9];
        let left = |i: usize, j| if SQUARE && i < j { column::add(a[i], a[i]) } else { a[i] };
        macro_rules! term {
            ($i:expr, $j:expr) => {
                if !SQUARE || $i <= $j {
                    t[$i + $j].mac(left($i, $j), b[$j]);
                    // The two longest columns would overflow their `high`.
                    if $j == 3 && $i < 2 {
                        carry(&mut t, $i + $j);
                    }
                }
            };
        }
        // Brings column `k` down to one limb. Its middle product comes last, and settles it.
        macro_rules! low_column {
            ($k:expr) => {
                let (k, middle): (usize, usize) = ($k, $k / 2);
                each_limb!(i {
                    if i <= k && i != middle {
                        term!(i, k - i);
                    }
                });
                carry(&mut t, k - 1);
                t[k].mac_and_settle(left(middle, k - middle), b[k - middle]);
            };
        }
        // What these limbs of `a` add to the five high columns.
        macro_rules! high_rows {
            ($($i:expr),*) => {
                each!(i in [$($i),*] {
                    each_limb!(j {
                        if i + j >= 4 {
                            term!(i, j);
                        }
                    });
                });
            };
        }
        // Each low column waits for the one before it, so independent work goes between them.
        t[0].mac(a[0], b[0]);
        low_column!(1);
        high_rows!(0, 1);
        low_column!(2);
        high_rows!(2);
        low_column!(3);
        high_rows!(3, 4);

        let mut sum = Self([t[4], t[5], t[6], t[7], t[8]]);
        sum.carry_and_add_row(t[0].low, &unshift[0]);
        each!(i in [1, 2, 3] { sum.add_row(t[i].low, &unshift[i]); });
        sum.0[0].add(t[3].take_carry());
        sum
    }
}

#[target_feature(enable = "avx2,fma")]
#[inline]
fn carry(columns: &mut [Column], from: usize) {
    let carry = columns[from].take_carry();
    columns[from + 1].add(carry);
}

/// Reduces the first `N` sums. Each is one long chain, so they go in step.
#[target_feature(enable = "avx2,fma")]
#[inline(never)]
pub fn reduce<const N: usize>(sums: &[Sum; 4], out: &mut [Fe; 4]) {
    macro_rules! all {
        ($n:ident $body:block) => { each!($n in [0, 1, 2, 3] { if $n < N $body }); };
    }
    let (mut quotients, mut carries) = ([zero(); N], [zero(); N]);
    all!(n {
        let mut columns = sums[n].0;
        carry(&mut columns, 3);
        (quotients[n], out[n][4]) = columns[4].divide(MODULUS[4]);
    });
    each!(j in [0, 1, 2, 3] {
        all!(n {
            let mut column = sums[n].0[j];
            if j == 3 {
                // The top column has had this already.
                column.take_carry();
            }
            column.add(carries[n]);
            column.mac_and_settle(quotients[n], splat(-MODULUS[j]));
            (out[n][j], carries[n]) = (column.low, column.take_carry());
        });
    });
    all!(n { out[n][4] = column::add(out[n][4], carries[n]); });
}
