# A fork's block was logged with a published rival's writes

**Found by** an independent model tester.

**How it showed.** An empty fork's block listed a rival's set and reset of a slot.

**Cause.** A draft carried the encoded steps of its publication, and drafts are shared by roots.

**Fix.** [Only a digest names steps](../steps-and-roots.md).

**Test.** `store::model::equal_roots::a_fork_is_logged_with_its_own_writes_though_a_rival_has_published_its_roots`.

**Cost.** See that entry.
