# An archive was removed before another had its blocks' orders

**Seen** by an independent model tester. `admin remove` let an archive go as soon as another had its history. The orders of the old blocks' writes come later, so their witnesses could be lost for good.

**Fix.** An archive tells the leader whether a round of gathering has ended since it started, and one that stays must say so. `--drop-history` overrides that. The test is in `cli::witnesses`.

**Not chosen.** To compare the two archives' files needs no flag, but lists millions of names within the check's 2 s.

**Its cost.** A round ends at a block that never had an order only when every peer has said that it lacks it. So on a restored or upgraded chain, a silent fork server holds the removal up if the staying archive has started since.

**Left open.** The flag does not cover an order that the scrub has removed since, until the next hourly round. [It missed more than that](archive-vouches-for-lost-orders.md), and has been replaced.
