//! The trees' hash, from a Poseidon2 implementation that is not the server's.

use ark_bn254::Fr;
use ark_ff::{AdditiveGroup, BigInteger, PrimeField};
use forkwood_trees::Field;

pub fn hash(separator: Option<u64>, fields: &[Field]) -> Field {
    let fields = fields.iter().map(|field| Fr::from_be_bytes_mod_order(field.as_bytes()));
    let inputs: Vec<Fr> = separator.map(Fr::from).into_iter().chain(fields).collect();
    let mut state = [Fr::ZERO, Fr::ZERO, Fr::ZERO, Fr::from((inputs.len() as u128) << 64)];
    for group in inputs.chunks(3) {
        state.iter_mut().zip(group).for_each(|(word, input)| *word += input);
        state = taceo_poseidon2::bn254::t4::permutation(&state);
    }
    let bytes = state[0].into_bigint().to_bytes_be().try_into().expect("a field takes 32 bytes");
    Field::from_bytes(bytes).expect("the permutation stays in the field")
}
