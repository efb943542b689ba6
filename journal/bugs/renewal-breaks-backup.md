# A renewal ended a running backup

See [renewal-to-other-identity](renewal-to-other-identity.md), which has the same cause.
