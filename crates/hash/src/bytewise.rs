//! The hashes that take any bytes, for batches of equally long inputs.
//!
//! Each function cuts `words` into as many inputs as `out` has places.

use crate::Bytes;
use blake3::{IncrementCounter, platform::Platform};
use keccak::{Backend, BackendClosure, Keccak, ParState1600};
use sha2::Digest;

/// The inputs that BLAKE3's widest vectors take.
const LANES: usize = 16;
const KECCAK_RATE_BYTES: usize = 136;

/// BLAKE3 of each input, side by side in vector lanes.
pub fn blake3(words: &[Bytes], out: &mut [Bytes]) {
    match width(words, out) {
        width @ (2 | 3) if out.len() > 1 => blake3_in_lanes::<64>(words, width, out),
        width @ (4 | 5) if out.len() > 1 => blake3_in_lanes::<128>(words, width, out),
        _ => singly(words, out, |input| blake3::hash(input).into()),
    }
}

/// SHA-256 of each input, with the processor's instructions for it where there are any.
pub fn sha256(words: &[Bytes], out: &mut [Bytes]) {
    singly(words, out, |input| sha2::Sha256::digest(input).into());
}

/// Ethereum's Keccak-256 of each input, side by side in vector lanes. It pads otherwise than
/// SHA3-256.
pub fn keccak256(words: &[Bytes], out: &mut [Bytes]) {
    Keccak::new().with_backend(KeccakBatch { words, out });
}

/// The words in one input.
fn width(words: &[Bytes], out: &[Bytes]) -> usize {
    let width = (words.len() / out.len().max(1)).max(1);
    assert_eq!(words.len(), width * out.len(), "the inputs are equally long, and none is empty");
    width
}

fn singly(words: &[Bytes], out: &mut [Bytes], hash: impl Fn(&[u8]) -> Bytes) {
    for (input, out) in words.chunks(width(words, out)).zip(out) {
        *out = hash(input.as_flattened());
    }
}

/// The library has its vector code for the chunks of one long input. A short input is one chunk,
/// which has the number 0 and is the root. That code takes only whole blocks, which are the first
/// `WHOLE` bytes, so an odd word follows by itself.
fn blake3_in_lanes<const WHOLE: usize>(words: &[Bytes], width: usize, out: &mut [Bytes]) {
    const IV: [u32; 8] = [
        0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB,
        0x5BE0CD19,
    ];
    const CHUNK_START: u8 = 1;
    const END_OF_ROOT: u8 = 2 | 8;
    let (platform, is_odd) = (Platform::detect(), width % 2 == 1);
    for (words, out) in words.chunks(LANES * width).zip(out.chunks_mut(LANES)) {
        let input = |lane: usize| words[width * lane.min(out.len() - 1)..].as_flattened();
        let lanes: [&[u8; WHOLE]; LANES] =
            std::array::from_fn(|lane| input(lane).first_chunk().expect("an input is that long"));
        let (lanes, end) = (&lanes[..out.len()], if is_odd { 0 } else { END_OF_ROOT });
        let hashes = out.as_flattened_mut();
        platform.hash_many(lanes, &IV, 0, IncrementCounter::No, 0, CHUNK_START, end, hashes);
        for (input, out) in words.chunks(width).zip(out).filter(|_| is_odd) {
            let (mut state, mut block) = (blake3::platform::words_from_le_bytes_32(out), [0; 64]);
            block[..32].copy_from_slice(&input[width - 1]);
            platform.compress_in_place(&mut state, &block, 32, 0, END_OF_ROOT);
            *out = blake3::platform::le_bytes_from_words_32(&state);
        }
    }
}

struct KeccakBatch<'a> {
    words: &'a [Bytes],
    out: &'a mut [Bytes],
}

impl BackendClosure for KeccakBatch<'_> {
    fn call_once<B: Backend>(self) {
        let (width, lanes) = (width(self.words, self.out), ParState1600::<B>::default().len());
        for (words, out) in self.words.chunks(lanes * width).zip(self.out.chunks_mut(lanes)) {
            let mut states = ParState1600::<B>::default();
            // The last block is the one that has room for the padding.
            for start in (0..=32 * width).step_by(KECCAK_RATE_BYTES) {
                for (state, input) in states.iter_mut().zip(words.chunks(width)) {
                    absorb(state, &input.as_flattened()[start..]);
                }
                match out.len() {
                    1 => B::get_f1600()(&mut states[0]),
                    _ => B::get_par_f1600()(&mut states),
                }
            }
            for (state, out) in states.iter().zip(out) {
                let first: [_; 4] = std::array::from_fn(|at| state[at].to_le_bytes());
                out.copy_from_slice(first.as_flattened());
            }
        }
    }
}

/// Adds the first block of `rest` to the state, with the padding if that is less than a block.
#[inline]
fn absorb(state: &mut [u64; 25], rest: &[u8]) {
    let rate = &mut state[..KECCAK_RATE_BYTES / 8];
    for (own, bytes) in rate.iter_mut().zip(rest.as_chunks().0) {
        *own ^= u64::from_le_bytes(*bytes);
    }
    if rest.len() < KECCAK_RATE_BYTES {
        rate[rest.len() / 8] ^= 1;
        rate[rate.len() - 1] ^= 1 << 63;
    }
}

#[test]
fn every_lane_of_every_batch_has_the_hash_of_the_plain_library() {
    let words = Vec::from_iter((0..720_u16).map(|n| Bytes::from(blake3::hash(&n.to_le_bytes()))));
    let check = |batch: fn(&[Bytes], &mut [Bytes]), plain: fn(&[u8]) -> Bytes| {
        // 17 words are four whole blocks of Keccak.
        for (width, count) in (1..=18).flat_map(|width| (0..=40).map(move |count| (width, count))) {
            let (words, mut hashes) = (&words[..width * count], vec![[0; 32]; count]);
            batch(words, &mut hashes);
            let expected = Vec::from_iter(words.chunks(width).map(|it| plain(it.as_flattened())));
            assert_eq!(hashes, expected, "{count} inputs of {width} words");
        }
    };
    check(blake3, |input| blake3::hash(input).into());
    check(keccak256, |input| sha3::Keccak256::digest(input).into());
}
