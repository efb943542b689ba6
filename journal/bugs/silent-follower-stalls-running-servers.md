# One silent follower made running servers fall behind

Found by an independent model tester of the core. [silent-follower-slows-catch-up](silent-follower-slows-catch-up.md) has the cause and the fix.
