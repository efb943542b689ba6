//! Bytes from a stranger never crash the verifier, never take more memory than their claim states,
//! and never make it say what is false.
//!
//! `FORKWOOD_FUZZ_CASES=10000000` runs more cases, and `FORKWOOD_FUZZ_SEED` other ones.

use forkwood_trees::{Code, Field, Genesis, Item, Leaf, TreeHasher, TreeId, TreeKind};
use forkwood_trees::{HashFunction, TreeSpec, TreeState};
use forkwood_witness::{Claim, MAX_MEMORY_BYTES, PartialState, Replay, TreeProof, encode};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

thread_local! {
    /// What this thread has allocated, and the most that it has had.
    static HELD: Cell<(i64, i64)> = const { Cell::new((0, 0)) };
}

struct Counting;

#[allow(unsafe_code, reason = "an allocator cannot be written without it")]
// SAFETY: each call is passed to the system's allocator as it came.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let (held, most) = HELD.get();
        HELD.set((held + layout.size() as i64, most.max(held + layout.size() as i64)));
        // SAFETY: the caller keeps the contract, which is the same.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        let (held, most) = HELD.get();
        HELD.set((held - layout.size() as i64, most));
        // SAFETY: as above.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Counting = Counting;

fn peak_bytes_of<T>(work: impl FnOnce() -> T) -> (T, u64) {
    HELD.set((0, 0));
    (work(), HELD.get().1 as u64)
}

/// A state at genesis, with every node of its trees.
struct Whole {
    genesis: Genesis,
    states: Vec<TreeState>,
    leaves: Vec<Vec<Leaf>>,
    rows: Vec<Vec<Vec<Field>>>,
}

impl Whole {
    /// Its keys are 0 and the multiples of 10, so that others fit between them.
    fn new(height: u8, size: u64) -> Self {
        Self::hashed_with(HashFunction::Poseidon2, height, size)
    }

    fn hashed_with(hash: HashFunction, height: u8, size: u64) -> Self {
        let kinds = [TreeKind::AppendOnly, TreeKind::IndexedSet, TreeKind::IndexedMap];
        let spec = |kind: TreeKind| {
            let value = |n| Field::from(if kind == TreeKind::IndexedMap { n + 7 } else { 0 });
            let leaves = (1..size).map(|n| Item { key: Field::from(10 * n), value: value(n) });
            let (name, leaves) = (format!("{kind:?}"), leaves.collect());
            let (node_separator, leaf_separator) = (kind.is_indexed().then_some(3), None);
            TreeSpec {
                name,
                kind,
                height,
                hash,
                node_separator,
                leaf_separator,
                prefill: size,
                leaves,
            }
        };
        let genesis =
            Genesis { name: "small".into(), trees: kinds.map(spec).into(), ..Genesis::default() };
        let leaves = Vec::from_iter(genesis.trees.iter().map(TreeSpec::prefilled_leaves));
        let rows_of = |(spec, leaves): (&TreeSpec, &Vec<Leaf>)| {
            let hasher = TreeHasher::new(spec);
            let mut rows = vec![hasher.leaves(leaves)];
            for level in 0..height {
                let row = rows.last_mut().unwrap();
                row.resize(row.len().next_multiple_of(2), hasher.zero(level));
                let above = hasher.nodes(row.as_chunks().0);
                rows.push(above);
            }
            rows
        };
        let rows = Vec::from_iter(genesis.trees.iter().zip(&leaves).map(rows_of));
        let state = |rows: &Vec<Vec<Field>>| TreeState { root: rows[height as usize][0], size };
        Self { states: rows.iter().map(state).collect(), genesis, leaves, rows }
    }

    /// A witness of the leaves at `indices`, and of these runs of items and padding in every tree.
    fn witness(&self, indices: &[u64], runs: &[(Vec<u64>, u32)]) -> Vec<u8> {
        let (mut proofs, mut steps) = (Vec::new(), Vec::new());
        for (tree, spec) in self.genesis.iter() {
            let indices = indices.iter().filter(|_| spec.kind.is_indexed());
            let leaves = indices.map(|&at| (at, self.leaves[tree.at()][at as usize])).collect();
            let (mut proof, mut siblings) = (TreeProof { leaves, siblings: vec![] }, Vec::new());
            proof.wanted_siblings(spec.height, spec.prefill, |level, position| {
                siblings.push(self.rows[tree.at()][level as usize][position as usize]);
            });
            proof.siblings = siblings;
            proofs.push(proof);
            steps.extend((runs.len() as u32).to_le_bytes());
            for (keys, padding) in runs {
                steps.extend((keys.len() as u32).to_le_bytes());
                let fields = if spec.kind == TreeKind::IndexedMap { 2 } else { 1 };
                steps.extend(
                    keys.iter().flat_map(|key| Field::from(*key).to_bytes().repeat(fields)),
                );
                steps.extend(padding.to_le_bytes());
            }
        }
        let encode =
            |after: &[_]| encode(&self.genesis, [&self.states, after], &proofs, Some(&steps));
        let unknown = encode(&self.states);
        if runs.iter().any(|(_, padding)| *padding > 0) {
            return unknown;
        }
        let mut state = PartialState::verify(&unknown, &self.genesis, &self.states).unwrap();
        for (tree, spec) in self.genesis.iter() {
            for key in runs.iter().flat_map(|(keys, _)| keys).map(|key| Field::from(*key)) {
                let value = if spec.kind == TreeKind::IndexedMap { key } else { Field::ZERO };
                state.write(tree, Item { key, value }).unwrap();
            }
        }
        encode(&state.roots().unwrap())
    }

    /// Panics if the witness is taken and then says anything false of this state.
    fn check_is_truthful(&self, witness: &[u8]) -> bool {
        let Ok(state) = PartialState::verify(witness, &self.genesis, &self.states) else {
            return false;
        };
        for (tree, key) in (1..3).flat_map(|tree| (0..400).step_by(5).map(move |key| (tree, key))) {
            let truth = self.leaves[tree].iter().find(|leaf| leaf.key == Field::from(key));
            match state.get(TreeId(tree as u8), Field::from(key)) {
                Ok(value) => assert_eq!(value, truth.map(|leaf| leaf.value)),
                Err(error) => assert_eq!(error.code, Code::Unavailable),
            }
        }
        true
    }
}

/// Checks the witness against its own claim.
fn check_within_its_memory(witness: &[u8]) -> Option<Vec<TreeState>> {
    let (claim, peak_bytes) = peak_bytes_of(|| Claim::read(witness));
    assert!(peak_bytes <= witness.len() as u64 + (16 << 10));
    let (genesis, claim) = claim.map(|claim| (claim.genesis(), claim)).ok()?;
    let replay = || Replay::start(witness, &genesis, &claim.before)?.finish();
    let (after, peak_bytes) = peak_bytes_of(replay);
    assert!(peak_bytes <= claim.memory_bytes.min(MAX_MEMORY_BYTES), "{peak_bytes}: {claim:?}");
    after.inspect_err(|error| assert!(!error.code.is_about_content(), "{error}")).ok()
}

fn mutate(body: &mut Vec<u8>, other: &[u8], rng: &mut StdRng) {
    let (at, from) = (rng.random_range(0..body.len()), rng.random_range(0..other.len()));
    let length = [1, 4, 32, 66, 98, rng.random_range(1..300)][rng.random_range(0..6)];
    let (end, piece) = (body.len().min(at + length), &other[from..other.len().min(from + length)]);
    match rng.random_range(0..8) {
        0 | 1 => body[at] ^= 1 << rng.random_range(0..8),
        2 => body[at] = body[at].wrapping_add([1, 255][rng.random_range(0..2)]),
        3 => body[at..end].fill([0, 255][rng.random_range(0..2)]),
        4 if end - at < body.len() => drop(body.drain(at..end)),
        5 => drop(body.splice(at..at, piece.iter().copied())),
        6 => drop(body.splice(at..end, piece.iter().copied())),
        _ => body[at] = rng.random(),
    }
}

fn sealed(mut body: Vec<u8>) -> Vec<u8> {
    let checksum = blake3::hash(&body);
    body.extend(checksum.as_bytes());
    body
}

fn setting(name: &str, usual: u64) -> u64 {
    std::env::var(name).map_or(usual, |text| text.parse().unwrap())
}

#[test]
fn a_changed_witness_with_a_good_checksum_is_refused_or_tells_the_truth() {
    let mut rng = StdRng::seed_from_u64(setting("FORKWOOD_FUZZ_SEED", 1));
    let runs = [(vec![11, 12], 0), (vec![155], 0)];
    let cases = [
        (Whole::new(6, 37), &[0, 1, 15, 16, 36][..], &runs[..]),
        (Whole::new(6, 32), &[1, 15, 31], &[(vec![11], 5), (vec![12], 20)]),
        (Whole::new(5, 32), &[3], &[]),
        (Whole::new(4, 16), &[], &[]),
    ];
    let cases = cases.map(|(whole, indices, runs)| (whole.witness(indices, runs), whole));
    assert!(cases.iter().all(|(witness, whole)| whole.check_is_truthful(witness)));
    assert!(check_within_its_memory(&cases[0].0).is_some());
    let (mut taken, count) = (0, setting("FORKWOOD_FUZZ_CASES", 20_000));
    for _ in 0..count {
        let (witness, whole) = &cases[rng.random_range(0..cases.len())];
        let mut body = witness[..witness.len() - 32].to_vec();
        for _ in 0..rng.random_range(1..4) {
            mutate(&mut body, witness, &mut rng);
        }
        let changed = sealed(body);
        taken += u64::from(whole.check_is_truthful(&changed));
        check_within_its_memory(&changed);
    }
    // Changes to the writes and to the last roots get past the proof, so the replay is reached.
    assert!(taken > count / 100, "only {taken} got past the proof");
}

#[test]
fn any_flipped_bit_and_any_cut_is_refused() {
    let witness = Whole::new(6, 37).witness(&[1, 15], &[(vec![11, 155], 0)]);
    for at in 0..witness.len() {
        let mut flipped = witness.clone();
        flipped[at] ^= 1 << (at % 8);
        assert_eq!(Claim::read(&flipped).unwrap_err().code, Code::Corrupt);
        assert_eq!(Claim::read(&witness[..at]).unwrap_err().code, Code::Corrupt);
    }
}

#[test]
fn a_key_that_the_witness_lacks_is_an_error_and_never_absent() {
    let whole = Whole::new(6, 37);
    let witness = whole.witness(&[2], &[]);
    let mut state = PartialState::verify(&witness, &whole.genesis, &whole.states).unwrap();
    let get = |key: u64| state.get(TreeId(2), key.into()).map_err(|error| error.code);
    assert_eq!([20, 29].map(get), [Ok(Some(Field::from(9))), Ok(None)]);
    assert_eq!([0, 19, 30, 31, 9999].map(get), [Err(Code::Unavailable); 5]);
    assert_eq!(state.write(TreeId(1), Field::from(31).into()).unwrap_err().code, Code::Unavailable);
    assert_eq!(state.roots().unwrap(), whole.states);

    // Such a write does no harm if it is reverted, and cannot be kept.
    let item = Item { key: Field::from(31), value: Field::from(1) };
    assert_eq!([state.checkpoint(), state.checkpoint()], [1, 2]);
    state.write(TreeId(2), item).unwrap();
    assert_eq!((state.keep(), state.get(TreeId(2), item.key)), (Ok(1), Ok(Some(item.value))));
    assert_eq!(state.roots().unwrap_err().code, Code::Unavailable);
    assert_eq!(state.keep().unwrap_err().code, Code::Unavailable);
    assert_eq!((state.revert(), state.roots()), (Ok(0), Ok(whole.states)));
    assert_eq!(state.get(TreeId(2), item.key).unwrap_err().code, Code::Unavailable);
}

#[test]
fn the_costliest_shapes_stay_within_their_claims() {
    let whole = Whole::new(40, 4096);
    let new_keys = |count: u64| (0..count).map(|n| 100_000 + n);
    let apart = |count, padding| Vec::from_iter(new_keys(count).map(|key| (vec![key], padding)));
    for (indices, runs) in [
        (Vec::from_iter(0..4096), vec![]),
        (Vec::from_iter((15..4096).step_by(16)), vec![]),
        (vec![4095], vec![(new_keys(8200).collect(), 1)]),
        (vec![4095], apart(4100, 1)),
        (vec![4095], apart(1030, 1 << 14)),
    ] {
        let (witness, genesis) = (whole.witness(&indices, &runs), &whole.genesis);
        // Each tree is replayed to its end, though its last root is not the one claimed.
        let (_, peak_bytes) = peak_bytes_of(|| {
            let mut replay = Replay::start(&witness, genesis, &whole.states).unwrap();
            for tree in [1, 2].map(TreeId) {
                while !replay.insert(tree, 64).unwrap().low_leaves.is_empty() {}
            }
            replay.finish()
        });
        assert!(peak_bytes <= Claim::read(&witness).unwrap().memory_bytes, "{peak_bytes}");
        check_within_its_memory(&witness);
    }
}

#[test]
fn a_witness_that_could_take_too_much_memory_is_refused_before_it_takes_any() {
    let whole = Whole::new(40, 2);
    let runs = Vec::from_iter((0..1 << 17).map(|n| (vec![100 + n], 254)));
    let witness = whole.witness(&[1], &runs);
    let (refusal, peak_bytes) = peak_bytes_of(|| {
        Replay::start(&witness, &whole.genesis, &whole.states).map(drop).unwrap_err()
    });
    assert!(refusal.message.contains("memory") && peak_bytes < 16 << 10, "{refusal}");
}

#[test]
fn a_witness_is_taken_just_if_its_verifier_allows_its_memory() {
    let whole = Whole::new(40, 2);
    let witness = whole.witness(&[1], &Vec::from_iter((0..1 << 17).map(|n| (vec![100 + n], 254))));
    let bytes = Claim::read(&witness).unwrap().memory_bytes;
    assert!(bytes > MAX_MEMORY_BYTES);
    let within = |bytes| {
        let (genesis, parent) = (&whole.genesis, &whole.states);
        let verified = PartialState::verify_within(&witness, genesis, parent, bytes).map(drop);
        assert_eq!(verified, Replay::start_within(&witness, genesis, parent, bytes).map(drop));
        verified.map_err(|error| error.code)
    };
    assert_eq!([bytes - 1, bytes].map(within), [Err(Code::Overloaded), Ok(())]);
}

#[test]
fn a_witness_holds_only_with_the_hash_of_the_trusted_trees() {
    for hash in HashFunction::ALL {
        let whole = Whole::hashed_with(hash, 6, 20);
        let witness = whole.witness(&[1, 2], &[(vec![15], 0)]);
        assert!(whole.check_is_truthful(&witness) && check_within_its_memory(&witness).is_some());
        assert_eq!(witness[8], if hash == HashFunction::Poseidon2 { 1 } else { 2 });
        for other in HashFunction::ALL.into_iter().filter(|other| *other != hash) {
            let trusted = whole.genesis.clone().with_hash(other);
            let refusal = PartialState::verify(&witness, &trusted, &whole.states).err().unwrap();
            assert!(refusal.message.contains(&format!("hashed with {hash}")), "{refusal}");
        }
    }
}

#[test]
fn no_word_plus_the_modulus_passes_for_that_word() {
    let whole = Whole::new(6, 20);
    let witness = whole.witness(&[1], &[(vec![15], 0)]);
    let body = &witness[..witness.len() - 32];
    let plus_p = |n: u64| {
        let head = "0x30644e72e131a029b85045b68181585d2833e84879b97091";
        format!("{head}{:016x}", 0x43e1f593f0000001 + n).parse::<Field>().unwrap()
    };
    // The low leaf's key, its value and its next key, and what is written.
    for word in [10, 8, 20, 15] {
        let is_there = |at: &usize| body[*at..].starts_with(Field::from(word).as_bytes());
        let places = Vec::from_iter((0..body.len()).filter(is_there));
        assert!(!places.is_empty());
        for at in places {
            let mut forged = body.to_vec();
            forged[at..at + 32].copy_from_slice(plus_p(word).as_bytes());
            let refusal = PartialState::verify(&sealed(forged), &whole.genesis, &whole.states);
            assert_eq!(refusal.err().map(|it| it.code), Some(Code::Corrupt), "{word} at {at}");
        }
    }
    // The last leaf's link passes over every larger number.
    let witness = whole.witness(&[19], &[]);
    let mut state = PartialState::verify(&witness, &whole.genesis, &whole.states).unwrap();
    assert_eq!(state.get(TreeId(1), Field::from(999)), Ok(None));
    assert_eq!(state.get(TreeId(1), plus_p(20)).unwrap_err().code, Code::InvalidArgument);
    assert_eq!(state.write(TreeId(1), plus_p(20).into()).unwrap_err().code, Code::InvalidArgument);
}
