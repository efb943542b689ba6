//! Every supported kernel against `taceo-poseidon2`.

use ark_bn254::Fr;
use ark_ff::{BigInteger, Field, PrimeField};
use forkwood_hash::{Bytes, Kernel, hash, is_canonical};

fn bytes(x: Fr) -> Bytes {
    x.into_bigint().to_bytes_be().try_into().unwrap()
}

fn modulus() -> Bytes {
    Fr::MODULUS.to_bytes_be().try_into().unwrap()
}

fn reference(state: &[Bytes; 4]) -> [Bytes; 4] {
    let state = state.map(|x| Fr::from_be_bytes_mod_order(&x));
    taceo_poseidon2::bn254::t4::permutation(&state).map(bytes)
}

/// Canonical values from a fixed xorshift stream.
fn random() -> impl FnMut() -> Bytes {
    let mut x = 0x9e37_79b9_7f4a_7c15_u64;
    move || {
        let raw: [u8; 48] = std::array::from_fn(|_| {
            x ^= x << 13;
            x ^= x >> 7;
            x ^= x << 17;
            (x >> 32) as u8
        });
        bytes(Fr::from_be_bytes_mod_order(&raw))
    }
}

fn kernels() -> impl Iterator<Item = Kernel> {
    Kernel::ALL.into_iter().filter(|k| k.is_supported())
}

fn check(states: &[[Bytes; 4]]) {
    let expected: Vec<_> = states.iter().map(reference).collect();
    for kernel in kernels() {
        let mut out = vec![[[0; 32]; 4]; states.len()];
        kernel.permute_batch(states, &mut out);
        for ((state, got), want) in states.iter().zip(&out).zip(&expected) {
            assert_eq!(got, want, "{kernel:?} on {state:x?}");
        }
    }
}

/// With `--nocapture`, this shows which kernels the machine lets the other tests run.
#[test]
fn every_supported_kernel_passes_its_self_test() {
    let (tested, skipped): (Vec<Kernel>, Vec<Kernel>) =
        Kernel::ALL.into_iter().partition(|kernel| kernel.is_supported());
    println!("kernels tested: {tested:?}; not supported here: {skipped:?}");
    for kernel in tested {
        assert!(kernel.passes_self_test(), "{kernel:?}");
    }
}

#[test]
fn random_states() {
    let mut next = random();
    check(&(0..100_000).map(|_| [next(), next(), next(), next()]).collect::<Vec<_>>());
}

#[test]
fn every_combination_of_edge_values() {
    let power = |bits: u64| Fr::from(2).pow([bits]);
    let mut edges = [0, 1, -1, -2].map(|x| bytes(Fr::from(x))).to_vec();
    edges.extend([52, 64, 104, 128, 156, 192, 208, 253].map(|n| bytes(power(n) - Fr::ONE)));
    edges.extend([bytes(power(208)), bytes(power(253)), modulus(), [0xff; 32]]);
    // With signed limbs, the extremes are half the modulus and half of each limb.
    edges.extend([-Fr::ONE / Fr::from(2), [50, 101, 152, 203].map(power).iter().sum()].map(bytes));
    let n = edges.len();
    let state = |i: usize| [0, 1, 2, 3].map(|place| edges[i / n.pow(place) % n]);
    check(&(0..n.pow(4)).map(state).collect::<Vec<_>>());
}

fn sponge<const K: usize>(input: &[Bytes; K]) -> Bytes {
    let mut state = [0, 0, 0, (K as u128) << 64].map(Fr::from);
    for group in input.chunks(3) {
        state.iter_mut().zip(group).for_each(|(word, x)| *word += Fr::from_be_bytes_mod_order(x));
        state = taceo_poseidon2::bn254::t4::permutation(&state);
    }
    bytes(state[0])
}

fn check_hashes<const K: usize>() {
    let mut random = random();
    // A quarter of the inputs are edge values, so that absorbing meets every kind of carry.
    let edges = [[0; 32], bytes(-Fr::ONE), modulus(), [0xff; 32]];
    let mut next = || {
        let x = random();
        edges.get(x[31] as usize % 16).copied().unwrap_or(x)
    };
    for len in 0..=50 {
        let inputs: Vec<[Bytes; K]> = (0..len).map(|_| std::array::from_fn(|_| next())).collect();
        let expected: Vec<_> = inputs.iter().map(sponge).collect();
        for kernel in kernels() {
            let mut out = vec![[0; 32]; len];
            kernel.hash_batch(&inputs, &mut out);
            assert_eq!(out, expected, "{kernel:?}, {len} hashes of {K}");
        }
        assert_eq!(inputs.iter().map(hash).collect::<Vec<_>>(), expected);
    }
}

#[test]
fn hashes_of_one_permutation_at_every_batch_length() {
    check_hashes::<1>();
    check_hashes::<2>();
    check_hashes::<3>();
}

#[test]
fn hashes_of_several_permutations_at_every_batch_length() {
    check_hashes::<4>();
    check_hashes::<5>();
    check_hashes::<6>();
    check_hashes::<23>();
}

#[test]
fn canonical_means_below_the_modulus() {
    assert!(is_canonical(&[0; 32]) && is_canonical(&bytes(-Fr::ONE)));
    assert!(!is_canonical(&modulus()) && !is_canonical(&[0xff; 32]));
}

/// The AVX2 kernel cuts a value into signed limbs of 51 bits, and picks its sign by the top word.
#[test]
fn values_at_the_seams_of_signed_limbs_and_of_each_multiple_of_the_modulus() {
    let power = |bits: u64| Fr::from(2).pow([bits]);
    let limbs = [Fr::from(0), -Fr::ONE, power(50) - Fr::ONE, power(50), -power(50) - Fr::ONE];
    let low =
        |i: usize| (0..4).map(move |at| limbs[i / 5_usize.pow(at) % 5] * power(51 * at as u64));
    let mut values = Vec::new();
    for top in [Fr::from(0), power(252), -power(252)] {
        values.extend((0..625).map(|i| bytes(top + low(i).sum::<Fr>())));
    }
    let top_of_p = u64::from_be_bytes(modulus()[..8].try_into().unwrap());
    for halves in 0..=10 {
        let seam = (u128::from(top_of_p) * halves / 2) as u64;
        for (top, rest) in (seam.saturating_sub(2)..seam + 7).flat_map(|t| [(t, 0), (t, 0xff)]) {
            values.push([&top.to_be_bytes()[..], &[rest; 24]].concat().try_into().unwrap());
        }
    }
    let around = values.windows(4).map(|state| state.try_into().unwrap());
    check(&values.iter().map(|x| [*x; 4]).chain(around).collect::<Vec<_>>());
}
