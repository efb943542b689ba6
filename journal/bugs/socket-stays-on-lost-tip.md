# A socket node stayed on a lost tip until a new block came

Found by an independent model tester of the fixes. [socket-wedged-after-lossy-override](socket-wedged-after-lossy-override.md) has the cause, the fix and the test.
