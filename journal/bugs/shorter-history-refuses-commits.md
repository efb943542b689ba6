# A shorter history had commits refused

See [pin-on-larger-server-stops-commits](pin-on-larger-server-stops-commits.md), which has the same cause.
