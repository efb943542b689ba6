# With few open files, one address's silent connections keep out all others (open)

**Found by** an independent model tester of the replica's and the server's fixes.

**How it showed.** Under a limit of 1,024 files, 3,000 silent connections made a client at another address give up. With 4,096 it waited 4.8 s, and with 16,384 not at all. The shipped units set 65,536.

**Cause.** From reading: a full lobby stops accepting until its oldest guest has had a second.

**Fix.** None has been tried, and it has no test.
