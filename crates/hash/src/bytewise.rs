//! The hashes that take any bytes, for batches of equally long inputs.
//!
//! Each function cuts `words` into as many inputs as `out` has places.

use crate::Bytes;
use blake3::{IncrementCounter, platform::Platform};
use sha2::Digest;

/// The inputs that BLAKE3's widest vectors take.
const LANES: usize = 16;

/// BLAKE3 of each input. Those of whole blocks, which nodes are, go side by side in vector lanes.
pub fn blake3(words: &[Bytes], out: &mut [Bytes]) {
    match words.len().checked_div(out.len()) {
        Some(2) if out.len() > 1 => blake3_in_lanes::<64>(words, out),
        Some(4) if out.len() > 1 => blake3_in_lanes::<128>(words, out),
        _ => singly(words, out, |input| blake3::hash(input).into()),
    }
}

/// SHA-256 of each input, with the processor's instructions for it where there are any.
pub fn sha256(words: &[Bytes], out: &mut [Bytes]) {
    singly(words, out, |input| sha2::Sha256::digest(input).into());
}

/// Ethereum's Keccak-256 of each input, which pads otherwise than SHA3-256.
pub fn keccak256(words: &[Bytes], out: &mut [Bytes]) {
    singly(words, out, |input| sha3::Keccak256::digest(input).into());
}

fn singly(words: &[Bytes], out: &mut [Bytes], hash: impl Fn(&[u8]) -> Bytes) {
    let Some(width) = words.len().checked_div(out.len()) else { return };
    assert_eq!(words.len(), width * out.len(), "the inputs are equally long");
    for (input, out) in words.chunks_exact(width).zip(out) {
        *out = hash(input.as_flattened());
    }
}

/// The library has its vector code for the chunks of one long input. A short input is one chunk,
/// which has the number 0 and is the root.
fn blake3_in_lanes<const BYTES: usize>(words: &[Bytes], out: &mut [Bytes]) {
    const IV: [u32; 8] = [
        0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB,
        0x5BE0CD19,
    ];
    const CHUNK_START: u8 = 1;
    const CHUNK_END: u8 = 2;
    const ROOT: u8 = 8;
    let (inputs, rest) = words.as_flattened().as_chunks::<BYTES>();
    assert!(rest.is_empty() && inputs.len() == out.len(), "the inputs are equally long");
    let platform = Platform::detect();
    for (inputs, out) in inputs.chunks(LANES).zip(out.chunks_mut(LANES)) {
        let lanes: [_; LANES] = std::array::from_fn(|lane| inputs.get(lane).unwrap_or(&inputs[0]));
        let (lanes, out) = (&lanes[..inputs.len()], out.as_flattened_mut());
        platform.hash_many(
            lanes,
            &IV,
            0,
            IncrementCounter::No,
            0,
            CHUNK_START,
            CHUNK_END | ROOT,
            out,
        );
    }
}

#[test]
fn every_lane_of_every_batch_has_the_plain_blake3_hash() {
    let words = Vec::from_iter((0..200_u8).map(|n| Bytes::from(blake3::hash(&[n]))));
    for (width, count) in (1..=5).flat_map(|width| (0..=40).map(move |count| (width, count))) {
        let mut hashes = vec![[0; 32]; count];
        blake3(&words[..width * count], &mut hashes);
        let plain =
            words.chunks(width).map(|input| Bytes::from(blake3::hash(input.as_flattened())));
        assert_eq!(hashes, Vec::from_iter(plain.take(count)), "{count} inputs of {width} words");
    }
}
