# The manual's way to replace an archive's store failed the second time

**Found by** an independent model tester of the tools. `mv layers archive/window` made `archive/window/layers` if the window was there, and the server refused that. The step now moves the files, which also works from a mount point. It has [one account](advice-deletes-an-archives-window.md) with the wrong advice.
