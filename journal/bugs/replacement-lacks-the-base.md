# A voter could be replaced by a server that had no base

**Found by** an independent model tester of the tools.

**How it showed.** After a `grow` that was never finished, new servers were given a spread base of which nobody held a part. Three `replace-voter` succeeded, and the state was gone. On a spread base
the command also ended while the newcomer still fetched its parts.

**Cause.** The leader asked only whether the newcomer had applied the log.

**Fix.** It asks which parts the newcomer lacks. One that for 5 s cannot read parts which only whole bases have is refused. A replacement waits until the newcomer has its own parts.

**Test.** `a_server_that_cannot_read_the_base_becomes_no_voter` and `a_voter_is_replaced_only_once_the_newcomer_has_its_parts`, in the command line's `spread.rs`.

**Cost.** `replace-voter` takes as long as the parts do, and does not end while one has no source. `add-voter` and `remove` do not wait for that.

**Left.** Nothing compares the newcomer's `holds` with the old voter's. `status` shows the parts that a copy is then without, and [the last copy stays](replace-voter-drops-last-holder.md).
