# One publish of a pipeline lost its fork and its proposals

**Found by** an independent model tester, with the script `publish-of-a-pipeline-loses-it`.

**How it showed.** A sequencer's 53 proposals took 377 MiB of its share of 397. One publish of the 52nd took it to 754 MiB, and within 12 s the server had ended its fork and all its proposals.

**Cause.** The call checked that 32 KiB were free, and then kept a layer for each ancestor.

**Fix.** A publish is `overloaded`, and changes nothing, unless the share has room for the layers of the ancestors that it would open. That is what publishing them one by one would admit.

**Test.** `a_pipeline_whose_layers_would_pass_the_share_…` in the server's `small_server.rs`.

**Still so.** The named proposal's own layer is not counted beforehand, or a large block could never be published. So one layer can still pass the share. That was [fixed later](publish-passes-its-share.md).
