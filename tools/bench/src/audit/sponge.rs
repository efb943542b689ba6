//! The trees' hashes, one at a time and by other code than the server's.

use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, BigInteger, PrimeField};
use forkwood_trees::{Field, HashFunction};
use sha2::Digest;

pub fn hash(function: HashFunction, separator: Option<u64>, fields: &[Field]) -> Field {
    let inputs = separator.map(Field::from).into_iter().chain(fields.iter().copied());
    let inputs = Vec::from_iter(inputs.map(Field::to_bytes));
    Field::new(match function {
        HashFunction::Poseidon2 => poseidon2(&inputs),
        HashFunction::Blake3 => blake3::hash(inputs.as_flattened()).into(),
        HashFunction::Sha256 => sha2::Sha256::digest(inputs.as_flattened()).into(),
        HashFunction::Keccak256 => sha3::Keccak256::digest(inputs.as_flattened()).into(),
    })
}

fn poseidon2(inputs: &[[u8; 32]]) -> [u8; 32] {
    let mut state = [Fr::ZERO, Fr::ZERO, Fr::ZERO, Fr::from((inputs.len() as u128) << 64)];
    for group in inputs.chunks(3) {
        for (word, input) in state.iter_mut().zip(group) {
            *word += Fr::from_be_bytes_mod_order(input);
        }
        state = taceo_poseidon2::bn254::t4::permutation(&state);
    }
    state[0].into_bigint().to_bytes_be().try_into().expect("a field takes 32 bytes")
}
