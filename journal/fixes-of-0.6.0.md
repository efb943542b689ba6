# What the fixes of rank 1 cost, and what they bred

Release 0.5.0 left 24 known bugs of rank 1. The plan was to fix each by a rule that refuses, since about half of the last release's new bugs had been siblings of fixes.

## It happened again

Independent model testers attacked the fixes within the hour, and then the fixes of their finds.

| Attack on | Finds | Of rank 1 |
|---|---|---|
| Slot 0, scripts, publishes and holds | 6 | 1 |
| Readiness, histories, mirrors and `verify` | 7 | 3 |
| Certificates and removed keys | 7 | 5 |
| The fixes of those 20 | 3 | 2 |
| Waiting for a block, large blocks, and hashing in the round | 2 | 0 |

The [drill](operator-generator.md) found two more. The fixes that followed from the last two rows and from the drill have not been attacked.

Three kinds stand out:

- **A rule that is written twice.** Rust's match by digests got the check for the empty item, and TypeScript's did not. A fork's record of its publishes was asked everywhere but in scripts.
- **A word that got a stricter meaning.** "Ready" had also meant "serves", to `cluster up`, to tests and to operators' scripts. Each of them had to be told which it meant.
- **A refusal at a start.** A holder that waits for the revocations [deadlocked](bugs/replaced-voters-deadlock-a-restart.md) with a leader that needed its leaves. A rule that refuses is safe only if what it waits for does not wait for it.

## What users pay

A refusal is not free. These four break something that worked, and each has a step in the changelog:

| Refusal | Who meets it |
|---|---|
| A config without `cluster` that lists a removed server | Clients that 0.3.0 set up, perhaps long after the upgrade. Three of our own tests did, one of them only when the removed server had just stopped answering |
| `put(0, 0)` | Whoever sent Aztec's padding item by item, as the independent checker did |
| A nameless peer of a foreign authority, to an empty server | Operators with their own authority, until they renew |
| State for a follower, from a server that has just started | Followers, until there is a leader |

## Wrong guesses about the work itself

- That eight builders could share 32 cores. The workspace and its tests take about 110 minutes of CPU to compile, and one rebuild took up to half an hour. Compiling `replica` and the crates above it unoptimised cut the rebuild of the program and its tests to four minutes. Such a build needs `RUST_MIN_STACK=33554432`, or `admin remove` overflows a stack.
- That each builder's nearby tests would do. The first full run after the merge failed eight Rust tests and three client suites. Nearly all came from two changes that had each passed alone.
