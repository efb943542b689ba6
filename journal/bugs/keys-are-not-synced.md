# A power cut emptied new keys and certificates

**Found by** an independent model tester of the operator's tools.

**How it showed.** Power failed within seconds of `init`, `issue` or `cluster up`. Every key was empty, the authority's too.

**Cause.** The authority wrote its files past `Disk`, and synced neither them nor their directories.

**Fix.** It writes them atomically through `Disk`.

**Test.** `authority::keys_and_certificates_outlast_a_power_cut`.

**Cost.** Two syncs a file.
