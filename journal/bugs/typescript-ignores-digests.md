# The TypeScript client ignored `digests = false`

**Found by** an independent model tester.

**How it showed.** A validator whose `client.toml` said `digests = false` still named a published block by its digests.

**Cause.** The client read the key only to allow it, from the time when it had no digests. When it gained them, nothing sent their author to the config.

**Fix.** `digests` is one of its settings, and `load` asks it before it holds writes back.

**Test.** `with digests = false a validator uploads a published block too`, in `digests.test.ts`.

**Cost.** None.
