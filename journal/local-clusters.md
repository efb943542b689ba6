# Local clusters: pid files, ports and orphans

`cluster down` must stop servers that were restarted by hand, so it has only their pid files to go by. The tests start dozens of
clusters at once on one machine. These choices were made by reasoning, not by measuring alternatives.

**A pid file is locked, and the lock names the pid.** Reading the number from the file would signal a stranger once a dead server's pid
is reused. Probing with `flock` would take the lock for a moment, and could fail a server that starts just then. `F_GETLK` takes nothing
and returns the holder. The number is still written, for shell scripts.

**Ports come from 12000 to 32000, and are held by a closed connection.** Port 0 gives a port from the range that outgoing connections use,
where it can be taken while a server is down. A random port outside that range could still be picked by two clusters before either
listens. So the picker binds without `SO_REUSEADDR` and leaves a connection in `TIME_WAIT`, which keeps other pickers off for a minute
and lets the server in.

**Temporary servers stop when their standard input ends.** A destructor does not run when the parent gets SIGKILL, and
`PR_SET_PDEATHSIG` needs `unsafe` and follows the thread, not the process. A pipe has neither fault.

**Seed once, then copy.** The store is made and copied in a staging directory before any port is picked, so the minute of reservation
is not spent on seeding.

## What went wrong

- The first "address in use" was not a race. An added server copied the newest server's config, and with it the monitoring port, a
  setting that had appeared since.
- The demo first ran its slots on a 2 s clock. In a development build, with a load average of 80 on 32 cores, every slot started on top of
  unfinished ones, and 5 of 8 never committed. It now starts a slot when the last has ended, so a busy machine is only slower.
- `target/` in `.gitignore` also hid the module `src/target/`, so one commit built only in its author's checkout. CI now installs from
  a git URL and from packaged crates, and either would catch that.
