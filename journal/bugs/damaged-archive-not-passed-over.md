# A read that met damage on one archive was not taken to the other

Found by an independent model tester of the core. [read-pruned-midway-skips-archive](read-pruned-midway-skips-archive.md) has the cause and the fix.
