# A client that had renewed its certificate was refused when the old one ran out

**Found by** an independent model tester of the core.

**How it showed.** For 5 s, every call and commit on a connection from before the renewal was `permission_denied`.

**Cause.** New files were used only for new connections.

**Fix.** Both clients close a connection a minute before its certificate ends, if they have a new one of the same name and its server has greeted that. Forks resume. The first version closed it at any change of the files,
and [caused three bugs](renewal-to-other-identity.md).

**Test.** `own_authority::a_client_that_has_renewed_in_time…`, and `an open connection gives way to a new certificate…` in `access.test.ts`.

**Cost.** The cut at a certificate's end comes a minute sooner. Generated clients must reconnect by themselves.

**Tried.** Having the server cut older connections 3 s before the certificate's end. That serves any client, but an idle fork of one that had not renewed then got `outcome_unknown` for its commit, in place of `permission_denied`. So a generated client must still reconnect by itself. Servers [replace their own links](links-cut-together.md).
