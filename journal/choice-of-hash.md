# The choice of hash

## Problem

A state could have only Aztec's Poseidon2, whose field has 254 bits. A study that built a rollup on
0.5.0 as a new user would found this the largest bar to adoption: 81% of Keccak hashes were refused
as keys, and its EVM had to cut keys to 224 bits and split each word over two leaves. A patch of two
lines to BLAKE3 ran, at 2.5 times the transactions a second. It also made `x + p` pass for `x`
wherever Poseidon2 stayed, and panicked on a key that began with 32 ones.

## Where the hash lives

| Option | Verdict |
|---|---|
| A type parameter on the trees | It reaches 150 files, and compiles the store four times. Not built |
| A global, set when a state is opened | One process may open two states, or verify for two chains. Not built |
| A field of `Genesis` | `TreeHasher::new(spec)` is in users' programs, and sees only the tree. They would go on with Poseidon2 in silence |
| **A field of `TreeSpec`,** written once with the genesis | Every path that hashes already holds a spec or a hasher. No signature in the forks, the holders or the copying changed but `StepReader::start` |

The choice is one `match` for each batch of 16.

## Who refuses a word outside the field

Until now the type did: no `Field` could be p or more, and a dozen decoders checked. With any 32 bytes
in the type, the check had to move.

- *Give each decoder the hash.* Serde has no room for it, and a decoder that is added later and
  forgets is a forged proof of absence. Not built.
- *Check in each verifier.* There are more than it seems: leaf proofs, multiproofs, witnesses, a
  donor's pieces, slices, crowns, and published proofs.
- **Make the hash itself refuse.** Poseidon2 gives all ones for an input outside the field. That is
  outside too, so it climbs to the top of the path, where it equals no root. Whatever is proved
  against a root is then sound with no code of its own.

That leaves words which are never hashed, and each has a check of its own: the root that a proof is
held to, the key of a proof of absence, the keys of a read, and a write's items, which must be
refused before a fork takes them. `Field::from_bytes` and TypeScript's `field` still refuse, since
programs may count on it. `Field::new` and `word` take anything.

One thing was missed. A client's view lists the keys of refused writes for the witness, and such a key
could not exist before. An independent model tester found that the list was then refused.

## What assumed that the top bits are clear

| Place | Assumed | Now |
|---|---|---|
| `trail/keys.rs` | A key's first 32 bits are never all ones, which marks a free place. It panicked | They are capped one below, and ties are settled by the whole key as before |
| `trail/gaps.rs` | 254 bits. A larger key passed the filter, so this cost only time | The filter spans the keys that were added |
| `seed.rs` | The prefill's largest key has a successor | It saturates |

The folded index, its filters and reaches, the window's index, records, layers and archives needed no
change. The indexes work on what follows a shared prefix, where all ones was always possible. The
model tests of each now also draw keys that crowd below the largest.

A seed's leaves are the same for every hash, and so lie in the lowest fifth of all words. So do the
generator's keys, which keeps a workload's requests the same whatever the hash. `chaos` uses all 32
bytes.

## Old programs

A genesis and a witness with Poseidon2 keep their bytes. Any other hash is a new last variant of the
stored genesis, a line in its file, and version 2 of the witness, which old verifiers refuse by its
number. Old Rust and Python clients refuse the line. Old TypeScript clients ignore what they do not
know, so a server refuses them by their user agent, which had no version. Refusing every client
that does not announce the hashes would have shut out stock gRPC tools too.

## Speed

Nanoseconds a hash in batches of 512, on one core of a busy Zen 5 virtual machine. Each is the range
of three runs' medians.

| | Node | Leaf of a set | Leaf of a map |
|---|---|---|---|
| Poseidon2 | 930 to 956 | 810 to 970 | 1,908 to 2,098 |
| BLAKE3, `blake3::hash` | 120 to 122 | 233 to 254 | |
| **BLAKE3, in lanes** | 11 to 14 | 93 to 100 | 22 to 27 |
| **SHA-256,** with its instructions | 90 to 96 | 100 to 104 | 137 to 142 |
| Keccak-256, the crate `sha3` | 414 to 542 | 402 to 532 | 402 to 526 |
| **Keccak-256, four lanes** of the crate `keccak` | 87 to 90 | 91 to 95 | 96 to 101 |

- BLAKE3's lanes are in a part of its crate that is public but not stable, so the version is held to
  1.8, and a test compares every lane with the plain call. They take only whole blocks. So a set's
  leaf, or a node with a separator, hashes its odd word alone, and costs eight times a plain node.
  Lanes of our own would mend that. A set's leaves are a small share of a block's hashes.
- The first version used `sha3`, and was only twice as quick as Poseidon2. It is in the commit "Let a
  genesis name its hash".
- Poseidon2's check moved from the decoders to the hash. Timed in turn with the old loop, a node took
  945, 960 and 939 ns before, and 948, 962 and 941 after. That 0.3% is about what the decoders did.
- In TypeScript, a page must be able to load the proofs' files with no bundler, so they cannot name a
  package. The build copies the three hashes of `@noble/hashes` beside them.
