# `grow` refused the configs that 0.1.0's `init` wrote

**Found by** an independent model tester of the tools.

**How it showed.** "unknown field `all_keys`".

**Cause.** [The fix of `issue`](issue-fails-after-upgrade.md) missed `grow`'s own reading of the configs.

**Fix.** It reads them as `issue` does. **Test.** `growing::a_growth_takes_the_configs_of_the_first_release`. **Cost.** None.
