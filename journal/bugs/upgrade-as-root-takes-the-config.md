# A refused `upgrade` as root had already taken the config

**Found by** an independent model tester of the servers' fixes.

**Cause.** The config is rewritten before the data's [owner is checked](upgrade-as-root-locks-server-out.md), and the new file was root's. The advised command, and the old server, then could not read it.

**Fix.** The config keeps its owner. Checking first would not do, since the config must be upgraded to tell where the data is. **Test.** `old_data::an_upgraded_config_keeps_its_owner`. **Cost.** None.
