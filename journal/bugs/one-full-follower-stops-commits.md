# One follower's full disk stopped all commits

See [pin-on-larger-server-stops-commits](pin-on-larger-server-stops-commits.md), which has the same cause.
