# One start of an earlier program set the voters' logs aside

**Found by** an independent model tester, before 0.5.0 was released.

**How it showed.** After an upgrade, the old program was started once more, as when a package is rolled back. 0.2.0 and 0.3.0 did not refuse the data, nor did 0.4.0 after an `admin lost`. Each moved its log to `damaged-log`, and the cluster never served again. If the servers had been killed, a restore lacked the last acknowledged block.

**Cause.** The rule for formats let a stored type gain a variant with no new version. That keeps old data readable, but an old program calls an unknown variant damage, and repairs it.

**Fix.** The chain, the log and a followed backup's journal are of version 2, which every release refuses. `Journal` opens version 1 as it is, and syncs the new version before its first append. Raising it at the opening would have needed room on a full disk that copies on write.

**Tests.** `cli::earlier_programs`, and `an_earlier_program_never_meets_…` in the disk's tests, which cuts the power. The tester's script runs the released programs themselves.

**Cost.** One sync for each old journal, once. An embedded store that 0.5.0 has written no longer opens in 0.4.0.
