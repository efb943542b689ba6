//! Poseidon2 over the BN254 scalar field: `t = 4`, `x^5`, 8 full and 56 partial rounds, as used
//! by Noir, Barretenberg and Aztec.
//!
//! Field elements are 32 big-endian bytes. Outputs are canonical. Inputs are read modulo `p`,
//! so `x` and `x + p` hash alike: reject untrusted values with [`is_canonical`].
//! The code indexes tables by data and is not meant for secrets.
//!
//! [`bytewise`] has the other hashes that a tree can have.

/// Repeats a block for each listed index, so that arrays of vectors stay in registers.
#[cfg(target_arch = "x86_64")]
macro_rules! each {
    ($i:ident in [$($n:expr),*] $body:block) => { $({ let $i: usize = $n; $body })* };
}

#[cfg(target_arch = "x86_64")]
mod adx;
#[cfg(target_arch = "x86_64")]
mod avx2;
pub mod bytewise;
mod constants;
mod field;
#[cfg(target_arch = "x86_64")]
mod ifma;
mod scalar;
mod schedule;

use field::U256;
use std::sync::LazyLock;

pub type Bytes = [u8; 32];

pub fn is_canonical(x: &Bytes) -> bool {
    *x < field::to_bytes(field::P)
}

/// The sponge hash: from `[0, 0, 0, K * 2^64]`, add three elements at a time and permute, then
/// take the first word.
pub fn hash<const K: usize>(input: &[Bytes; K]) -> Bytes {
    let mut out = [[0; 32]];
    Kernel::Auto.hash_batch(std::slice::from_ref(input), &mut out);
    out[0]
}

/// [`hash`] of each input. Panics if the lengths differ.
pub fn hash_batch<const K: usize>(inputs: &[[Bytes; K]], out: &mut [Bytes]) {
    Kernel::Auto.hash_batch(inputs, out);
}

/// An implementation, for tests and benchmarks. Running an unsupported one panics.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kernel {
    Portable,
    Adx,
    /// Up to four vectors of four states, in double precision. For processors without IFMA.
    Avx2,
    /// One state at a time, on the scalar and IFMA units together.
    Hybrid,
    Ifma8,
    /// Two interleaved vectors.
    Ifma16,
    /// The fastest supported mix for the batch size.
    Auto,
}

impl Kernel {
    pub const ALL: [Self; 7] = [
        Self::Portable,
        Self::Adx,
        Self::Avx2,
        Self::Hybrid,
        Self::Ifma8,
        Self::Ifma16,
        Self::Auto,
    ];

    pub fn is_supported(self) -> bool {
        #[cfg(target_arch = "x86_64")]
        use std::arch::is_x86_feature_detected as has;
        match self {
            Self::Portable | Self::Auto => true,
            #[cfg(target_arch = "x86_64")]
            Self::Adx => has!("bmi2") && has!("adx"),
            #[cfg(target_arch = "x86_64")]
            Self::Avx2 => has!("avx2") && has!("fma"),
            #[cfg(target_arch = "x86_64")]
            _ => Self::Adx.is_supported() && has!("avx512f") && has!("avx512ifma"),
            #[cfg(not(target_arch = "x86_64"))]
            _ => false,
        }
    }

    pub fn hash_batch<const K: usize>(self, inputs: &[[Bytes; K]], out: &mut [Bytes]) {
        const { assert!(K >= 1, "the sponge absorbs at least one element") };
        assert_eq!(inputs.len(), out.len());
        if K <= 3 {
            return self.run(inputs.as_flattened(), K, out, 1);
        }
        for (inputs, out) in inputs.chunks(16).zip(out.chunks_mut(16)) {
            self.absorb_long(inputs, out);
        }
    }

    /// Up to 16 sponges that need one permutation for every three elements.
    fn absorb_long<const K: usize>(self, inputs: &[[Bytes; K]], out: &mut [Bytes]) {
        let mut states = [[[0; 32], [0; 32], [0; 32], field::to_bytes([0, K as u64, 0, 0])]; 16];
        for first in (0..K).step_by(3) {
            let mut absorbed = states;
            for (state, input) in absorbed.iter_mut().zip(inputs) {
                for (word, x) in state[..3].iter_mut().zip(&input[first..]) {
                    // 2^256 is below 6 p.
                    let x = (0..5).fold(field::from_bytes(x), |x, _| field::reduce_once(x));
                    *word = field::to_bytes(field::add(field::from_bytes(word), x));
                }
            }
            self.permute_batch(&absorbed[..inputs.len()], &mut states[..inputs.len()]);
        }
        for (out, state) in out.iter_mut().zip(states) {
            *out = state[0];
        }
    }

    pub fn permute_batch(self, inputs: &[[Bytes; 4]], out: &mut [[Bytes; 4]]) {
        assert_eq!(inputs.len(), out.len());
        self.run(inputs.as_flattened(), 4, out.as_flattened_mut(), 4);
    }

    /// Each permutation reads `k` elements of `input` and writes `m` of `out`.
    fn run(self, mut input: &[Bytes], k: usize, mut out: &mut [Bytes], m: usize) {
        assert!(self.is_supported(), "this CPU cannot run {self:?}");
        while !input.is_empty() {
            let left = input.len() / k;
            let kernel = if self == Self::Auto { Self::best(left) } else { self };
            let n = left.min(kernel.width());
            let now = input.split_off(..n * k).expect("`n` is at most what is left");
            let out = out.split_off_mut(..n * m).expect("the callers compare the lengths");
            #[cfg(target_arch = "x86_64")]
            // SAFETY: `kernel` is supported, by the assertion above or by `best`.
            unsafe {
                match kernel {
                    Self::Ifma16 => ifma::batch::permute::<2>(now, k, out, m),
                    Self::Ifma8 => ifma::batch::permute::<1>(now, k, out, m),
                    Self::Hybrid => ifma::hybrid::permute(now, out),
                    Self::Avx2 => avx2::permute(now, k, out, m),
                    Self::Adx => adx::permute(now, out),
                    _ => scalar::permute::<scalar::Portable>(now, out),
                }
            }
            #[cfg(not(target_arch = "x86_64"))]
            scalar::permute::<scalar::Portable>(now, out);
        }
    }

    /// Whether this processor gives a known hash, and the same hashes as the portable code in every
    /// lane of a batch of every width. It takes about a millisecond.
    pub fn passes_self_test(self) -> bool {
        const HASH_OF_TWO_ZEROS: U256 =
            [0x0f8e659e782956f1, 0x3aff1ffd8d551054, 0x962a452c2921b366, 0x0b63a53787021a4a];
        let inputs: [[Bytes; 2]; 16] = std::array::from_fn(|lane| [[lane as u8; 32]; 2]);
        let mut expected = [[0; 32]; 16];
        Self::Portable.hash_batch(&inputs, &mut expected);
        let agrees = |width: usize| {
            let mut hashes = vec![[0; 32]; width];
            self.hash_batch(&inputs[..width], &mut hashes);
            hashes == expected[..width]
        };
        expected[0] == field::to_bytes(HASH_OF_TWO_ZEROS) && (1..=inputs.len()).all(agrees)
    }

    /// What [`Kernel::Auto`] uses for large batches here.
    pub fn in_use() -> Self {
        Self::best(usize::MAX)
    }

    fn best(left: usize) -> Self {
        /// Shows on any machine how one without the vector instructions would do.
        static PORTABLE_ONLY: LazyLock<bool> =
            LazyLock::new(|| std::env::var_os("FORKWOOD_PORTABLE_HASH").is_some_and(|v| v == "1"));
        if *PORTABLE_ONLY {
            return Self::Portable;
        }
        let vector = match left {
            ..3 => Self::Hybrid,
            3..11 => Self::Ifma8,
            _ => Self::Ifma16,
        };
        // A first vector takes longer than two scalar hashes, and each further one longer than one.
        let older = if left < 3 || left % 4 == 1 { Self::Adx } else { Self::Avx2 };
        [vector, older, Self::Adx].into_iter().find(|k| k.is_supported()).unwrap_or(Self::Portable)
    }

    fn width(self) -> usize {
        match self {
            Self::Ifma16 | Self::Avx2 => 16,
            Self::Ifma8 => 8,
            _ => 1,
        }
    }
}

/// Four elements are a whole state; fewer are padded with zeros and the sponge's length tag.
#[inline(always)]
fn initial_state(input: &[Bytes]) -> [U256; 4] {
    let mut state = [[0; 4], [0; 4], [0; 4], [0, input.len() as u64, 0, 0]];
    for (s, x) in state.iter_mut().zip(input) {
        *s = field::from_bytes(x);
    }
    state
}
