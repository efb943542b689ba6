# When may a server stop, or go?

**The problem.** A holder's data had to be moved by editing two configs, and `admin drain` [approved outages](bugs/drain-approves-an-outage.md). With a
[planner](planner.md), a removal is one entry in the log, but it can take hours, or never end.

| Choice | Options | Taken, and why |
|---|---|---|
| How a removal waits | One call that returns when the data has moved. Or `retire`, polling, and then the removal | The second. A call that takes hours shows no progress and outlives every timeout. The removal itself is refused while the map counts on the server, so no client can skip the wait |
| A retirement with no room | Accept it and wait for machines. Or refuse it | Refuse. A retiring holder gets no new extents, so with three holders and three copies each new extent would start with two, which nobody had confirmed. Room can still vanish later, so status counts *stranded* extents, and `--cancel` takes a retirement back |
| How to know that there is room | Add up bytes. Or run the planner's own placement on a copy of the map, with no limit on takers | The placement. Bytes had already misled the warning about room, and they know nothing of zones, or of a spare that another removal needs |
| A dead voter that also holds | Let it go if a majority of the copies answers, as for parts. Or treat it as a live one | As a live one. It may only be stopped, and its copy is now made up for with no operator. `--drop-parts` is there when the vote cannot wait |
| Whom a drain counts on | The heartbeats. Or asking the voters and the other holders of those extents | Asking. A heartbeat counts for 5 s after a crash, and a script that stops one server and drains the next is quicker than that |
| Two drains at once | Ignore it; a mark on the leader; an entry in the log; a mark in the holder's process | The process, as on a fork server. It outlasts a leader, and ends by itself at the restart. A fork server is checked before and after it is marked, so of two at once at least one sees the other |

Two mistakes were caught in reading, and have tests:

- `--drop-parts` on three live holders in a row passed each time, since the ones that had been let go still answered. Retiring holders now count as gone for that check.
- One holder that was started by mistake beside whole bases could never leave, since an extent is released only when all three copies exist. Until the base is spread, it needs no successor.

**Cost.** A refusal takes 5 s, in which a server that has just started may still become ready. A bad setting is refused at once.
