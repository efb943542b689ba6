# An archive with a gap is not ready while its twin is dead

**Found by** an independent model tester. **The wait is meant.**

**How it showed.** The twin died at block 4, and the other later missed the blocks from 15 on. It stayed at 503 for block 15, and did not say why nobody gave it that.

**Why it waits.** The log cannot tell a dead archive from one that still gets blocks through other servers, and whose entries do not arrive. A wrong "ready" lets a rollout destroy the only copy, while a wrong wait ends with `admin remove`. It serves meanwhile.

**What changed.** Its reason names the silent server, and says to start or remove it. The test of [an unstarted twin](unstarted-restored-archive-is-not-awaited.md) checks that.
