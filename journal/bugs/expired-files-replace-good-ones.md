# An expired certificate replaced a good one

**Found by** an independent model tester.

**How it showed.** After an old copy of its files was put back, nobody could connect to a server, and it gave no warning.

**Cause.** Only the fit of the key was checked.

**Fix.** `TlsFiles::follow` refuses a change to an expired certificate, for listeners, diallers and the Rust client alike. A certificate of another host or authority, or one that is not valid yet, is still taken: only the other end knows what it trusts, and files are tried once.

**Test.** `server::own_authority::an_expired_file_takes_the_place_of_no_good_certificate`.

**Cost.** None.
