//! Throughput kernel for processors without IFMA: exact 51-bit products in double precision, one
//! state per lane, up to four vectors of four lanes.
//!
//! `bounds` shows that nothing is lost to rounding, whatever the input.

mod arithmetic;
#[cfg(test)]
mod bounds;
mod column;
mod limbs;
mod rounds;

use crate::{Bytes, field};
use rounds::{State, Tables};
use std::mem::transmute;
use std::sync::OnceLock;

const LANES: usize = 4;

/// A [`State`] as plain numbers, by word, limb and lane.
type Plain = [[[f64; LANES]; 5]; 4];

/// Up to 16 permutations, each reading `k` elements and writing `m`.
#[target_feature(enable = "avx2,fma")]
pub fn permute(input: &[Bytes], k: usize, out: &mut [Bytes], m: usize) {
    match input.len().div_ceil(LANES * k) {
        1 => permute_vectors::<1>(input, k, out, m),
        2 => permute_vectors::<2>(input, k, out, m),
        3 => permute_vectors::<3>(input, k, out, m),
        _ => permute_vectors::<4>(input, k, out, m),
    }
}

#[target_feature(enable = "avx2,fma")]
fn permute_vectors<const N: usize>(input: &[Bytes], k: usize, out: &mut [Bytes], m: usize) {
    static TABLES: OnceLock<Box<Tables>> = OnceLock::new();
    let mut states = std::array::from_fn(|n| load(&input[n * LANES * k..], k));
    TABLES.get_or_init(|| Box::new(Tables::new())).permute::<N>(&mut states, m);
    for (state, out) in states.iter().zip(out.chunks_mut(LANES * m)) {
        store(state, out, m);
    }
}

/// The first states of `input`. Lanes beyond its end are zero.
fn load(input: &[Bytes], k: usize) -> State {
    let mut plain: Plain = [[[0.0; LANES]; 5]; 4];
    for (lane, input) in (0..LANES).zip(input.chunks_exact(k)) {
        for (word, x) in plain.iter_mut().zip(crate::initial_state(input)) {
            word.iter_mut().zip(limbs::from_integer(x)).for_each(|(to, limb)| to[lane] = limb);
        }
    }
    // SAFETY: both are 80 doubles, and any bits are valid for either.
    unsafe { transmute::<Plain, State>(plain) }
}

fn store(state: &State, out: &mut [Bytes], m: usize) {
    // SAFETY: as in `load`.
    let plain = unsafe { transmute::<State, Plain>(*state) };
    for (lane, out) in (0..LANES).zip(out.chunks_exact_mut(m)) {
        for (out, word) in out.iter_mut().zip(&plain) {
            *out = field::to_bytes(limbs::to_integer(word.map(|limb| limb[lane])));
        }
    }
}
