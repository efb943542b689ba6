# A client that was called `node-2` could not be revoked

**Found by** an independent model tester.

**How it showed.** `admin revoke` refused the name as a member's, and the client went on committing.

**Cause.** Clients and servers shared one space of names.

**Fix.** `issue client` refuses `node-ID` in any letter case. Such a client that was issued earlier still goes only with that server, or with the authority.

**Test.** `cli::retired_keys::no_client_is_given_a_servers_name`.

**Cost.** None.
