# The check for a renewal ended the user's process

See [renewal-to-other-identity](renewal-to-other-identity.md), which has the same cause.
