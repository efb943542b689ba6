# A publish was refused for ever behind a cancelled write

**Found by** an independent model tester.

**How it showed.** In Rust and Python, a write was refused after its call was dropped. Every later `publish` was `invalid_argument`.

**Cause.** A commit's refusal marked the earlier ones as heard, but a publish's did not.

**Fix.** It does, where the client itself refuses it.

**Test.** "a publish that has told of a refusal can be repeated" in `call-rules.txt`.

**Cost.** A publish that overtook the write's answer is refused by the server, and then once more. A branch tells of nothing, so it fails until a publish, seal or commit has.
