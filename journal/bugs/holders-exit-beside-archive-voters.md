# Holders exited if every voter had a history

**Found by** an independent model tester.

**How it showed.** All voters were restored from a backup with a history. Holders that were added fetched nothing, and exited at a change of leader with "the members include no voter".

**Cause.** A holder left archives out of the servers that it calls, and the planner took none as a donor.

**Fix, cost and test** are those of [its sibling](archive-voter-strands-the-others.md): whoever votes is a fork server.
