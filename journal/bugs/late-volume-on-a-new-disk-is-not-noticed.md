# A server that had made a directory itself ran on when a volume was mounted there

**Found by** an independent model tester of the tools.

**How it showed.** An archive began on an empty disk, and its old volume was then mounted on `archive/`. It deleted layers from that volume, and stalled without stopping. With `base/` or `layers/` it wrote to the volume.

**Cause.** Only the directories that were there at the start were watched.

**Fix.** Each is watched from the first check that finds it, which comes before anything is written to it.

**Test.** `directories::a_server_stops_when_a_volume_is_mounted_on_a_directory_that_it_has_made`.

**Cost.** Ten failed openings a second on a server without `archive/`.
