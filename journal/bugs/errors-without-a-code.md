# Wrong arguments gave TypeScript errors with no protocol code

**Found by** an independent model tester of the clients.

**How it showed.** `servers` as a string and `watchTip({ signal })` threw a `TypeError`, and a separator given as a number had the code `BigintExpected`. `dryRun` without `execute` succeeded.

**Cause.** Those arguments were not checked, and the addon's conversion errors were passed on as they came.

**Fix.** Each is `invalid_argument`.

**Test.** The last test of `clients/typescript/test/arguments.test.ts`.

**Cost.** None.
