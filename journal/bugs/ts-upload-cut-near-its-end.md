# TypeScript: an upload over a shared uplink was cut when nearly all had arrived

**Found by** one failure of "so are those whose server has only its share of the client's uplink". Every write was answered, but 2.46 MB had been sent on connections that were then ended.

**Cause.** [An upload that is sent again](ts-uplink-shared-by-three-servers.md) was allowed its time once for each server, but only while more than 256 KiB were unanswered.
Node.js interleaves the writes of the forks whose resumes are answered together. If the last such group had four or five forks, none was answered for 2 s or more, which was just over the time of a whole uplink. The slow syncs of that run played no part.

**How we knew.** With the last four resumes held back by 300 ms, three of three runs failed, each with 2.46 MB. With the fix they pass.

**Fix.** The longer time applies until as much has arrived as was cut.

**Test.** `broken-connections.test.ts`: "the end of an upload that is sent again is given as much time as its start".

**Cost.** A server that falls silent in the last 256 KiB of such an upload is noticed up to 2 s later for each other server.
