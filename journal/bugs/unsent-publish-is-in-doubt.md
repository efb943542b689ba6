# A publish that never left was `outcome_unknown`

**Found by** an independent model tester, with `run --keep-going`.

**How it showed.** A script's `publish` said `outcome_unknown` on a fork that had been lost earlier. Its caller must then take a secret block for public.

**Cause.** An idle Rust fork does not read its stream, and so learns of the stream's end only behind its next request. Every unanswered publish counted as sent. Without `--keep-going`, a script waits for its writes first, which hid it. Python had the same, and TypeScript always reads the stream.

**Fix.** A publish is in doubt only if a stream has taken a copy of it. A stream that has ended takes none. If the client has not yet heard of that end, the doubt is real and stays.

**Test.** "a publish that never left is not in doubt" in `call-rules.txt`.

**Cost.** None.
