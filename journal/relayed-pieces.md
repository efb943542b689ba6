# Copying a state whose leaves are on holders

**Problem.** A copy asked its peers what they held, and fetched from those. Holders are nobody's peers: only the map lists them, an archive obeys no map, a new server has none yet, and a backup is a client, which holders do not admit.
So a backup or an archive of such a cluster found no donor.

## The way to the holders

| Option | For | Against |
|---|---|---|
| Holders admit admins for backups | One hop | A client service, its budgets and its access rules on a thousand more machines, each of which the operator's host must reach. The backup must follow the map while extents move |
| The asker gets the map, and a fork server only carries its requests | `Donors` stays as it is | The same stale map, and an archive still cannot repair itself (below) |
| **A fork server chooses the holder** | The asker knows of no holder but those that have failed it. The routes are those of reads, and so are current. No access rule changes | Each piece crosses one more server |

Every fork server is a relay, and the one with the fewest requests in flight is asked. A relay hashes nothing, so the asker's hashing should stay the limit. That was not measured on separate machines.
Several writers of one backup can use the same request, each for its own stripes. A relay forwards only a piece or a suspicion of one, and only to a holder that its routes give that extent.

## Holders trail an archive

An archive folds up to the window's oldest block, and holders only up to the floor, which is never further. So under load no holder ever has the block at which an archive needs a page, and waiting does not help.
The relay has the layers in between. It reads the stripe at the asked block from those and its top, and fills the gaps from the holder's piece. The asker proves the result as it does any piece.

## Catching up while the floor rises

A new follower is no member until it has caught up, so the floor did not wait for it. Once its copy takes longer than a window, the layers after its tip are gone, and with no leaves it cannot hash those blocks again.
A copy already asks the voters to keep their logs. The leader now keeps `drop_to` for the same request, within the budget for pins. A flag in the heartbeat would have needed its own rule for a copy that a full disk makes hopeless.

## Who takes only the top

The taker went by the newest roster. With relays, a roster that timed out would have had it fetch every leaf. So the donor's own cut counts too. A copy that began whole ends whole through the relays if its donor drops its base,
and the server then drops its own. A directory with a history always gets the leaves, whatever its config says.

## A wrong guess

We took a copied top for as good as its donor's. It [cut no slice below its window](bugs/restart-cuts-no-early-slice.md).
