# The hash kernel

## Problem

One block takes about 440,000 Poseidon2 hashes. The three crates with this instance (`taceo-poseidon2` 0.3.1,
`bn254_blackbox_solver` 1.0.0, `pso-poseidon` 0.5.0) take 10.9 to 12.3 µs a permutation, or 5 s a block, and none has a batch
interface. The list came from a documentation search and may miss some.

## Choice

`crates/hash` is the project's own prototype kernel, adopted whole. Nanoseconds a two-input hash on one core of a Zen 5 virtual
machine, from and to bytes, median of 100 samples (`cargo run --release -p forkwood-hash --example kernels`):

| Kernel | Alone | 4 | 8 | 16 or more |
|---|---|---|---|---|
| Portable | 4,800 | 4,780 | 4,760 | 4,780 |
| `mulx`/`adx` | 4,690 | 4,540 | 4,580 | 4,560 |
| Scalar and IFMA together | 2,870 | 2,800 | 2,790 | 2,780 |
| One IFMA vector | 6,390 | 1,550 | 780 | 780 |
| Two IFMA vectors | 11,770 | 2,940 | 1,420 | 730 |

A batch is four times cheaper a hash than a lone one, which is why the store hashes a level at a time. Nothing was measured on
Intel or ARM. The rest of the figures here are the prototype's, and were not measured again.

**How near the floor it is.** Eight hashes take 35,760 IFMA instructions, and a bare loop of those takes 620 to 650 ns a hash.
Scalar code needs 12,500 multiplications, about 4,400 ns. With a busy sibling hyperthread both vector kernels take about 1,200 ns.

## What the prototype tried

Starred rows ran the right mix of instructions but were not checked for correct output. Differences under 3% are noise.

| Vector idea | 1 vector | 2 vectors | Kept |
|---|---|---|---|
| Textbook rounds, general Montgomery products, lazy reduction * | 1,121 | 996 | |
| + a dedicated squaring (30 IFMA, not 50) * | 1,024 | 918 | yes |
| + constants as tables of shifted multiples (60 IFMA, not 100) * | 870 | 760 | yes |
| + a scaled state, a shared last reduction step, software pipelining | 767 | 713 | yes |
| + separate low and high accumulators in the reduction | 750 | 717 | yes |
| The same split in the product too | 786 | 757 | no |
| Four parallel reduction rows | 753 | 720 | no |
| A linear recurrence for the partial rounds * | 810 | 728 | no |
| An extra scalar hash interleaved * | 873 | 803 | no |
| Letting LLVM hoist the table broadcasts | 758 | 753, at times 1,800 | no |
| Three or four vectors | | 742, 770 | no |
| No forced stack alignment (against 756 to 825 in the same runs) | | 806 to 888 | no |

| Scalar idea | `adx` | Portable | Kept |
|---|---|---|---|
| Three independent rows | 4,440 | 4,712 | yes |
| Word-by-word Montgomery | 4,962 | 6,251 | no |
| General products for the constants * | 5,273 | 5,750 | no |
| The linear recurrence * | 4,577 | 5,015 | no |

For a lone hash, a scalar S-box with the linear layer in vector lanes gave 3,050 to 3,200 ns, an assembly square 2,850, and empty
`asm!` statements that pin the order 2,650. Rejected on paper: Shoup or Barrett products (75 IFMA against 60), Karatsuba (52-bit
limbs leave no spare bit) and Winograd's inner product (13% fewer IFMA, but some 200 more additions a round).

## The review of its `unsafe`

Done by reading, by a model that did not write the kernel. Nothing unsound was found.

| Where | Why it holds |
|---|---|
| The dispatch in `Kernel::run` | It asserts the CPU's features first, and `Auto` picks only among supported kernels |
| The IFMA functions | They need only those features. They take no raw pointer, and all indexing is checked |
| Five `transmute`s | Each is between integer arrays of one size |
| Three `adx` assembly blocks | Every register written is declared. Two read the 32 bytes behind a reference, and one reads no memory |

The weak spot is that `Adx`'s methods are safe functions that need a CPU feature. The type is private, and is named only in two
functions that enable the feature. The limb bounds are argued in comments and checked against the real tables by unit tests; they
are not machine-proved.

Every kernel is compared with `taceo-poseidon2` on 100,000 random states, on all 104,976 combinations of 18 edge values, and on
sponges of 1 to 6 and 23 inputs at every batch length up to 50. The sponge of more than three inputs was added on adoption, hashes
every public-data leaf, and had no reference test until this review. It passed.

## A kernel for processors without IFMA

On a Zen 3, which has no AVX-512, the default slot took 238 CPU seconds with the scalar kernel. The first AVX2 kernel
held four states in nine 29-bit limbs. Best nanoseconds a hash in batches of 64:

| Version | Zen 5 (busy) | Zen 3 (quiet, three runs) |
|---|---|---|
| Scalar, `mulx` and `adx` | 4,660 | 6,870 |
| Products by column | 5,300 | |
| Products by row, with an empty `asm!` so that sums are not regrouped into one chain | 4,890 | |
| **The first seven reduction steps by `2^-29 mod p`, which halves their latency** (`761d5cc`) | 4,280 | 5,310 to 5,360 |

**Wrong guess:** 2.5 times faster, from counting 15,000 vector multiplications a hash at two a cycle. Each also needs an addition
and, with 16 registers, usually a load, so a hash is about 46,000 instructions. The gain is 1.29 times.

The first version passed 100,000 random states and failed the edge values: the inputs went through the matrix without being
normalized, which overflows a limb only when nearly all their bits are set.

## Products in double precision

With that kernel, hashing was still 80% of a Zen 3 server's CPU. It needed 58,000 products a permutation, where the IFMA kernel needs
17,880. A fused multiply-add can do the wide ones exactly (Emmart's method): one adds the product to a large constant, which rounds
off its low half, and a second recovers that half. The kernel that replaced it differs from the IFMA one in three ways:

- Its five limbs are signed and of 51 bits. Both halves of a column then sum exactly in doubles, so a product takes four
  instructions, and none of them is an integer one.
- That leaves no room for values of several `p`. So the last Montgomery step gives way to a quotient estimated from the top column,
  which brings every result to about `p` or less. The radix is `2^204`.
- The external matrix is done with products, since its rows would overflow a limb.

Best nanoseconds a hash on the Zen 3, in batches of 16, over three runs. Indented rows change the row above them, one at a time.

| Version | Zen 3 | Kept |
|---|---|---|
| Nine 29-bit limbs (`738d709` still has it) | 5,360 to 5,840 | no |
| Doubles, each column settled on its own (`47a6a40`) | 3,650 to 3,740 | no |
| Columns settled within a product: 11% fewer arithmetic instructions | 3,660 to 3,690 | yes |
| &emsp;A column at a time over two or four vectors | 3,880 to 3,950 | no |
| &emsp;Table rows read twice from memory, not copied | 3,670 to 3,690 | yes |
| &emsp;High products placed between the dependent low columns | 3,580 to 3,610 | yes |
| &emsp;The quotients of four sums estimated in step | 3,530 to 3,600 | yes |
| **The last three together** | **3,330 to 3,380** | yes |

That is 1.6 times the 29-bit kernel and twice the scalar one. A busy Zen 5 took about 2,700 ns with every row-wise version, so it was
no guide. Nothing was measured on Intel, where Skylake has two pipes for these instructions to Zen 3's four.

One to four vectors take 16.4, 28.0, 40.6 and 53.4 µs, and a scalar hash 6.9 µs. So batches of one or two go to the scalar kernel,
as does the odd one of 5, 9 or 13. The old kernel took 21.5 µs for four.

**Wrong guesses.** 2,400 ns, from four instructions a cycle: a bare loop of the four-instruction product reached only 2.1 to 2.4 on
the Zen 3. Fewer instructions alone gained nothing, and neither did moving additions to the multipliers to balance the pipes (1.5%
slower). Without an empty `asm!` after each addition, the compiler put them all off and spilled their terms.

**Exactness** is checked by machine, in `avx2/bounds.rs`. It compiles the kernel's source a second time, over upper bounds in place
of numbers, and asserts at every step that nothing can be rounded. What remains argued is the few column operations that it models.
The first draft passed every reference test, yet its fourth column could just overflow when eight limbs were all at their
extremes. The check fails if that fix is taken out. The kernel also matched the reference once on two million random
states, and on two million built from extreme limbs and from multiples of `p / 2`.

## Scalar hashes beside the doubles

The kernel in doubles leaves the integer multiplier idle. So the scalar permutation was made a coroutine that pauses after each product, and stepped between the vector kernel's
products, for one to eight more states a call. On paper that gains up to a quarter. On a busy Zen 5 nothing overlapped: 16 states took 3,390 ns each, 20 took 4,650 and 24 took
5,480, so each added state cost more than it does alone. The cause was not traced, and it was not tried on a quiet Zen 3. It was not committed.

Nothing was found on paper for the IFMA kernel either. A partial round has four independent constants, so no change of basis leaves fewer than four products. The direct form
of the recurrence saves 10 IFMA of 490 a round, and loses them in converting to it and back.

## Fewer products, more additions

On a Zen 5 at its quickest, a bare loop takes 154 ps an IFMA, which makes 688 ns for a hash's share of 35,760. The kernel took 700 in the same minutes. So only fewer products can help,
and the same loop kept its speed with one addition beside each product. Two ways to trade the one for the other were built together, and gave the old kernel's hashes on 64 inputs:

- The sum of the last three words follows a recurrence in its last three values and S-boxes. Winograd's filter F(2, 3) gives two rounds of that for eight products with constants, with one reduction a round.
- Each product then takes six 44-bit digits, which leaves room for Winograd's inner product: 36 IFMA in place of 50.

A partial round falls from 490 IFMA to 414, and a hash by 10%. Its other vector instructions rise from about 220 to 360. Each variant took turns with the old kernel 4,000 times on a busy machine:

| Median time, over the old kernel's | Two vectors | One |
|---|---|---|
| As intrinsics, which LLVM reordered and spilled | 1.44 | 1.28 |
| The inner products in assembly, in the best of seven orders | 1.02 | 0.98 |
| The old rounds, with bytes converted in vectors and no product for constant inputs | 0.99 | 0.99 |

None was committed. **Wrong guess:** that the adders' spare time was free. A round then needs all four vector pipes for over nine tenths of its cycles, which the compiled code did not reach.

## On a Xeon, additions are not free

On an Emerald Rapids Xeon, five additions beside twelve IFMA take 1.42 times as long as the IFMA alone, so each costs as much as a product. The kernel was tuned where they cost nothing. Two changes that remove additions took
turns with it, 1,500 times for batches of 16 and 300 times for the others, in each of two runs:

| Time over the old kernel's | 16 | 8 | Alone | Kept |
|---|---|---|---|---|
| No separate low and high sums in the reduction | 0.963 to 0.967 | 0.98 to 0.99 | 1.00 | yes |
| Each constant product starts from the shared sum, and not from zero | 0.987 | | | no |
| Both | 0.949 to 0.954 | 1.00 to 1.02 | | no |

On the Zen 5 the split had gained nothing with two vectors and 2% with one. That was not measured again, nor was a lone hash there. The second change lengthens a chain, for too little to risk on a processor that was not at hand.

AMX could do a partial round's constant products as matrices of bytes. On paper a round falls from about 650 vector instructions to 420, and a hash by a quarter before the cost of moving tiles. It was not built: it needs 32 or more
states in flight, and a permission from Linux that changes the signal stacks of the whole process, also in Node.js and Python.
