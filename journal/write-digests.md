# The leaves that validators upload

## The problem

400 validators each send the same 1.5 MB block, which is 600 MB a slot. A small machine takes in 200 MB a second, so
with five servers the upload alone would take over half a second.

## Options

Both are in the product, since the second falls back to the first; `digests = false` in `client.toml` selects the first.

| Three servers, 400 validators, one builder, four slots | Received a slot | Server CPU a slot |
|---|---|---|
| Whole writes | 663 MB | 20.3 s |
| A digest in place of a write that the server is likely to know | 58 MB | 18.3 s |

One run each, on loopback, on a machine at a load average of 70 to 100. The bytes are exact; the difference in CPU is
within that machine's noise, and the gain in slot time on a real network was not measured here. With whole writes,
hashing them for the cache was 2.2% of the servers' CPU. What remains of the 58 MB is mostly the reads.

## Choices

**The server says when to use digests.** Always sending the digest first would cost a builder a round trip a write.
A flag on the fork would be one more thing to get wrong, and a validator that diverges would still pay. So a response
says whether the last write was known, and the client uses digests only while that holds. A test checks that a builder
is never asked twice. The validators at the front of the pack do miss: about 1% of writes were sent a second time.

**A miss goes back to that request.** Later requests are already on their way, and holding them until the missing write
arrived would need a second queue with its own bound. The server drops them instead, and the client resends from the
record that it keeps for resuming.

**The key is the whole write.** So validators share an upload only if they cut the block alike. With `batch_jitter` they
fall back to whole writes, though they still share the hashing in the store. Digests of content-defined chunks would lift
that limit, and were not built.

**Long writes miss.** With `transfers` all validators ask at once, before any has uploaded the block. So `publish` now [makes its writes known](validators-before-the-block.md#the-writes).
