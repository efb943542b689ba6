# An upload whose packets were lost was given the time of a slow one

**Found by** the author of [sick-links](../sick-links.md), and measured by an independent model tester.

**Cause.** A client excused a silence for as long as its upload would take at 128 kB/s: 2 s for a full window. If the server then greeted a new connection, the link was taken for slower still, the server was forgiven, and the time was doubled, up to 32 s.
A greeting is small, so it can cross a link that loses large packets.

**Fix.** An upload explains a silence only while TCP is not retransmitting in vain, which `TCP_INFO` tells. A proxy that reads slowly shuts its window and loses nothing, so it keeps its time. `TCP_USER_TIMEOUT` cannot tell the two apart.
A connection that ends this way doubles nothing, and its server stays last in the order for 10 s.

**Test.** `an_upload_whose_packets_are_lost_explains_no_silence` has the kernel drop a connection's packets. `a_slow_upload_is_not_taken_for_a_dead_connection` still holds.

Node.js cannot read `TCP_INFO`, so the TypeScript client finds the same count in `/proc/net/tcp`, once a tick while an upload is being excused. Its test loses twelve uploads in a row.

**What stands.** Off Linux, both keep the old rule. A frozen server's kernel acknowledges what its buffer holds, and looks like a slow proxy.
