# Some commands that cannot be undone did not ask first

**Found by** an independent model that read the manual, which promises a question. Rank 3.

**How it showed.** At a terminal, `admin revoke` with a mistyped name locked that identity out for good. So did `admin remove` and `replace-voter`, once they revoked. `upgrade` and `cluster add --replace` did not ask either.

**Cause.** Nobody had given them the question.

**Fix.** They ask if their input and their errors are a terminal, and take `--yes`.

**Not chosen.** To demand `--yes` everywhere, as `rewind` does. A script that revokes a stolen key would then fail after the upgrade.

**Cost.** A script that is run from a terminal stops to ask.

**Test.** `cli::questions::a_revocation_a_removal_and_an_upgrade_ask_first_at_a_terminal`.

## With errors in a pipe

**Found by** an independent model tester, as a lead. `admin revoke bob 2>&1 | tee log` revoked without a question.

**Fix.** These commands ask whenever their input is a terminal, and write the question to the terminal itself. The same test has both a pipe and a file.

**Cost.** A script at a terminal now stops to ask even if it captures the errors.
