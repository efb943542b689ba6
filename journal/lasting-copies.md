# Which copies count

**The problem.** Releases, drains and the health each counted an extent's ready holdings. Testers found five ways in which a ready holding was no safety: its holder was removed, given up, drained or unable to fold, or it shared its zone with the others.

**The rule.** `Situation::lasting` gives the copies that will stay, with their zones. The rest are only donors.

| Decision | Counts |
|---|---|
| A release | Lasting copies on the assigned holders, of which most are not draining |
| A drain, or a removal that drops copies | Lasting copies on the holders that are not stopping |
| The end of the whole bases, and the urgency of a fetch | Lasting copies |
| Short extents | Lasting copies, up to each zone's share |
| The floor | Ready copies, but for those of holders that are given up. A stuck one still has the blocks that it has folded |

**Options that were dropped.** They were judged by reading, and not measured.

- Not counting retiring holders. Their copies stay until successors have them, so every removal would show short extents, and the floor would halt when two of three retire.
- Not counting drained holders in the health. The manual drains before each removal, which would raise the alert for the whole move.
- Taking a zone's share among all zones for short extents. A cluster that has healed after the loss of a zone would be short for good, and hide the next loss. So the share is among the zones that are up, and the lost zone is named in a warning. The planner still counts all zones, so that the share goes back.

**The default.** Three copies covered one failure where five voters cover two. A new cluster now gets the largest odd number of copies that is at most its voters and its holders, and at least three. One that begins whole gets its voters' number, so it keeps its whole bases until there are as many holders. The zones stay three, since hosts are listed site by site. Five copies take two thirds more disk than three, and fewer holders share each. The chaos tool keeps three, so that its seeds draw the same runs.
