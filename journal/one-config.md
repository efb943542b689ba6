# One config for all, and a read-only one

## The problem

Each server had a config of its own, for four facts: its id, address, role and zone. An image or a set of pods can hand out only one file, and hands it out read-only. With their voters files
unwritable or lost, five voters with good disks did not resume. Off loopback, `/ready` took a client certificate, which an HTTP probe lacks.

## Where the four facts come from

| Option | Fault |
|---|---|
| The host's name, as a stateful set gives it | It has an ordinal and nothing else. Two clusters on one host, and hosts that are named by their rack, need something else |
| Flags or variables | They are a config for each server by another name, and can disagree with its certificate |
| The cluster hands out ids | A voter must know its id before there is a leader, and a machine that has lost its disk would come back as a stranger |
| **The certificate** | Each machine needs one of its own anyway, which already has the id in its name and the host. Older ones lack the rest, so those servers keep their configs |

The port, role and zone are one URI among the alternative names, which other authorities can issue too. The subject stays as it was, so identities and revocation are untouched. An archive is a role there: without that, one that was
started on the shared config would have been a plain follower, with no word.

`init` still writes `node-K/server.toml`, since scripts read and edit it. A test checks that it comes to the same as the shared file for voters, followers, both roles, an archive and a holder.

## Moving the voters file

`voters_file` could be set before, but setting it lost the file: the voter found none at the new place, and caught up as an empty one. Done on all voters at once, that halts the cluster.

| Option | Fault |
|---|---|
| Fall back to the place beside the data directory | It is mostly on the data's volume, and would go back in time with it. That is the one thing that the file is for |
| If it is missing, look beside the config | A read-only directory keeps the old copy for good. If the new volume is then lost, that stale copy passes for the file |
| **Note in the data directory where it was last written** | Only that place or the configured one can show that it is not lost. If both have a file, the newer of each field counts |

The first draft of the note had an absolute path. A copy of a machine's directory would then have read the original's file, and deleted it. So the path is relative to the data directory, and the note has the server's id.

A voter that cannot write the file used to log an error and go on, with a file that grew stale. It is now refused at its start.

## Probes

`/live` and `/ready` answer anybody, with no reason, since a reason can name peers and their addresses. Reading the code showed a second trap: the port was bound before the data was opened and served only afterwards. A probe would
time out during a long upgrade or a build of the indexes, and restart the server for ever. The monitor now answers from the first moment.
