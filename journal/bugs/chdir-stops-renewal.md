# A client that changed its directory never took its renewed certificate

**Found by** an independent model tester of the clients.

**How it showed.** Its calls were `permission_denied` once the old certificate had ended.

**Cause.** Rust kept the files' paths relative, and read them again from wherever the process then was. Other files of the same names there replaced its credentials.

**Fix.** The paths are made absolute when they are first followed.

**Test.** `test_a_client_follows_its_own_files_from_another_directory` in `clients/python/tests/test_surroundings.py`.

**Cost.** None.
