# A renewal failed the calls in flight

See [renewal-to-other-identity](renewal-to-other-identity.md), which has the same cause.
