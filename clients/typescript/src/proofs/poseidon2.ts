// Poseidon2 over the BN254 scalar field, as docs/reference/trees.md defines it.
// It is not constant-time.
// It is only for where the addon cannot run, such as a browser.

export const MODULUS = 0x30644e72e131a029b85045b68181585d2833e84879b9709143e1f593f0000001n;

type State = [bigint, bigint, bigint, bigint];

const HALF_FULL_ROUNDS = 4;
const PARTIAL_ROUNDS = 56;
const DIAGONAL: State = [
  0x10dc6e9c006ea38b04b1e03b4bd9490c0d03f98929ca1d7fb56821fd19d3b6e7n,
  0x0c28145b6a44df3e0149b3d0a30b3bb599df9756d4dd9b84a86b38cfb45a740bn,
  0x00544b8338791518b2c7645a50392798b21f75bb60e3596170067d00141cac15n,
  0x222c01175718386f2e2e82eb122789e352e105a3b8fa852613bc534433ee428bn,
];

let roundConstants: bigint[] | undefined;

/** The sponge: three inputs for each permutation, and their number in the fourth word. */
export function hash(inputs: readonly bigint[]): bigint {
  let state: State = [0n, 0n, 0n, BigInt(inputs.length) << 64n];
  for (let at = 0; at < inputs.length; at += 3) {
    const [a = 0n, b = 0n, c = 0n] = inputs.slice(at, at + 3);
    state = permute([state[0] + a, state[1] + b, state[2] + c, state[3]]);
  }
  return state[0] % MODULUS;
}

/** The words are reduced only where they are multiplied. */
function permute(input: State): State {
  roundConstants ??= drawConstants(8 * HALF_FULL_ROUNDS + PARTIAL_ROUNDS);
  const constants = roundConstants.values();
  const sbox = (word: bigint) => {
    const base = word + (constants.next().value as bigint);
    const square = (base * base) % MODULUS;
    return (((square * square) % MODULUS) * base) % MODULUS;
  };
  let state = mix(input);
  for (let round = 0; round < HALF_FULL_ROUNDS; round++) state = mix(state.map(sbox) as State);
  for (let round = 0; round < PARTIAL_ROUNDS; round++) {
    state[0] = sbox(state[0]);
    const sum = state[0] + state[1] + state[2] + state[3];
    state = state.map((word, at) => (word * (DIAGONAL[at] as bigint) + sum) % MODULUS) as State;
  }
  for (let round = 0; round < HALF_FULL_ROUNDS; round++) state = mix(state.map(sbox) as State);
  return state;
}

function mix([a, b, c, d]: State): State {
  return [
    5n * a + 7n * b + c + 3n * d,
    4n * a + 6n * b + c + d,
    a + 3n * b + 5n * c + 7n * d,
    a + b + 4n * c + 6n * d,
  ];
}

/** From the Grain shift register, seeded with the permutation's parameters. */
function drawConstants(count: number): bigint[] {
  const seed = [
    [1, 2],
    [0, 4],
    [254, 12],
    [4, 12],
    [2 * HALF_FULL_ROUNDS, 10],
    [PARTIAL_ROUNDS, 10],
    [2 ** 30 - 1, 30],
  ] as const;
  const register = seed.flatMap(([value, bits]) =>
    Array.from(value.toString(2).padStart(bits, '0'), Number),
  );
  const step = () => {
    const bit = [0, 13, 23, 38, 51, 62].reduce((sum, tap) => sum ^ (register[tap] as number), 0);
    register.shift();
    register.push(bit);
    return bit;
  };
  for (let discarded = 0; discarded < 160; discarded++) step();
  const constants: bigint[] = [];
  while (constants.length < count) {
    let digits = '';
    while (digits.length < 254) {
      const [isKept, bit] = [step(), step()];
      if (isKept) digits += bit;
    }
    const candidate = BigInt(`0b${digits}`);
    if (candidate < MODULUS) constants.push(candidate);
  }
  return constants;
}
