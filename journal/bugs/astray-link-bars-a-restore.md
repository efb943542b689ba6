# One source with a link astray made a whole restore fail

**Found by** an independent model tester, who attacked [the mending of links](mended-squash-gives-wrong-leaves.md). It came with that, and was in no release. The script is `astray-link-bars-a-restore`.

**How it showed.** A restore from six stopped servers failed with "a link in layer 2 leads to a wrong node", though two sound voters were among them. The release before restored from the same directories.

**Cause.** A store that is only read cannot mend its links, so it refused to open.

**Fix.** It mends copies in memory. That costs the memory of each layer that has such a link.

**Test.** `faults::unequal_layers::links_that_an_earlier_repair_has_left_astray_…` in the store, which used to expect the refusal.
