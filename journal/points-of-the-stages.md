# Why the stages slowed the default slot

## Problem

[Opening a block in stages](opening-a-block.md) made the default slot [10% slower on one machine](slot-after-the-stages.md), with the quorum 0.4 s later. The suspect was the checkers' shares, which are wasted where every server hashes the block anyway.

**They were the smaller cause.** Each stage is a segment, and each segment had hashed points of its own. Validators start a few milliseconds apart, and each joins the newest stage. So a server hashed the block's first requests once for each stage, and its validators waited for that each time. Counting the hashes showed it: a quarter of all those between the announcement and the commit were repeats.

## The change

All stages of one opening have one table of points, and so does the whole block that follows them. A stage that is freed hands the charge for its points to the next. Only the run that opened a stage goes on with its table, since a fork that publishes from there may have other steps next. No message changed, and nothing is trusted that was not before.

| Other ways | Verdict |
|---|---|
| Hand over more points when a fork moves on | On paper. The repeats are made by forks that start on the later stage, before any has moved |
| Each stage keeps the one before it alive | On paper. It needs no handing on, but keeps 0.6 of the block's steps and siblings for as long as the publication |

## Each switch alone

One build took [six variants](results/stages-switches.patch) in turn, slot by slot, with two slots of each in a run. f2ffe7c2, which has no stages, ran six slots between those runs. The load is [the default at the peak](slot-after-the-chains.md), on 32 cores without IFMA and in builds without LTO. No answer was wrong.

Cells are the three runs' means. **In the first pair the host held back 16% of the old commit's CPU and 4% of the new one's,** so the last column is of the other two.

| | Slot, ms | Quorum, ms | Servers' CPU, s | Hashes until the commit, millions | Slot against f2ffe7c2 |
|---|---|---|---|---|---|
| f2ffe7c2 | 9,858; 6,759; 6,625 | 4,014; 2,732; 2,731 | 197; 168; 165 | Not counted | 1 |
| Stages with their own points | 7,592; 7,428; 7,521 | 3,209; 3,051; 3,346 | 185; 192; 189 | 5.0; 5.3; 5.3 | 1.12 |
| **Points in common, which is kept** | 7,222; 7,103; 7,162 | 3,010; 2,954; 2,962 | 174; 178; 185 | 3.9; 4.1; 4.1 | **1.07** |
| That, and the origin waits 500 ms for its checkers and not 20 | 7,575; 7,175; 6,895 | 3,000; 3,008; 2,798 | 185; 182; 174 | 3.8; 3.9; 3.8 | 1.05 |
| That, with the origin's reading as urgent as the opening, and three own checks at once | 7,359; 7,208; 6,852 | 3,090; 2,963; 2,958 | 179; 180; 173 | 4.1; 4.0; 4.3 | 1.05 |
| That, and no shares | 7,396; 6,874; 7,098 | 3,147; 2,807; 2,846 | 179; 171; 177 | 3.5; 3.7; 3.5 | 1.04 |
| Shares, but no stages | 8,673; 6,853; 7,010 | 3,496; 2,788; 2,887 | 197; 170; 177 | 4.2; 3.8; 4.0 | 1.04 |

**Half of the loss is won back, and the rest stands.** The quorum is 0.24 s sooner, and still 0.23 s later than before the stages. A validator's hashing fell from 172 and 179 ms to 64 and 85, where f2ffe7c2 has 61 and 55.

Four quiet slots a variant are few, and the last five rows overlap. The old commit's shorter runs [flatter it](slot-after-the-stages.md#which-change-slowed-the-default). Its build is also 0.2 s quicker, which no switch here touches and which was not traced.

| Not kept | Why |
|---|---|
| No shares where all servers hash | About 0.13 s of the quorum. But the origin cannot tell: at the full peak 38 of 62 servers only take the layer, and each would have to hash the block. Nobody would hash the new roots again before a commit, either |
| No stages | About 0.12 s here. On separate machines a validator's waits fell from [625 ms to 375](where-the-time-goes-3.md#the-regression) with them |
| A longer wait for the checkers | The origin repeated at most one of a block's shares on average, so there was little to save |
| An urgent reading | The origin had read its groups at 245 ms and not 299, and the layers were staged no sooner |

## On separate machines

Nothing here was measured on them. There the origin [read its groups at 799 ms and not 110](where-the-time-goes-3.md#the-regression). By the code, the reading queues behind the opening, which hashes all old paths on the same four cores and which validators are waiting for.
That order is right for the default. In that run the slowest server had its layer at 2.2 s and the commit came at 3.8, so no slot waited for it. It would matter for a block that some servers hash and whose validators are as quick as those of transfers.

## Late shares

The origin began a check for every share that some server found late, all at once. It now checks three at a time, in the order asked, as a checker does. **That bounds its memory and its jobs, and not the total:** it is each share's last source, so a refusal could stall a server. A second relay could check the share itself only with another message.
[At the full peak](where-the-time-goes-3.md#the-regression) this bound gave the same mean, and a worst of 1,836 ms for 2,341.

Transfers on twelve fork servers were timed again with both changes, and with the fix that asks elsewhere for all stalled slices together. They neither gain nor lose.

| Each run of six slots | Slot p50, ms | Worst | Quorum | Servers' CPU, s | Sent, MB |
|---|---|---|---|---|---|
| f83f9fdd | 3,225; 3,079; 2,987 | 4,361; 3,751; 3,468 | 630; 645; 687 | 95; 92; 84 | 1,720; 1,731; 1,760 |
| After | 3,062; 2,761; 3,069 | 3,687; 3,797; 3,402 | 581; 661; 610 | 88; 87; 83 | 1,705; 1,752; 1,769 |

## The generator's validators

The guide tells validators to call `expect_no_building`, and the generator's do so only if they race or are over 1,000. In two of the runs above, six more slots followed in which all did. The mean quorum was 3,070 ms against 3,159 in one, and 3,042 against 2,966 in the other.
They have the role of readers, so they already wait for the block. With no gain shown the generator stays as it is, and its figures stay comparable. The call also keeps connections warm, which only separate machines could show.

## Whether this way to publish should stay

**Yes, for its safety and not for its speed.** The shares are what keeps [a flipped bit](bugs/flipped-bit-reaches-other-servers.md) from other servers, and what spares the origin's link. The stages cost about 2% where all servers share their cores, and start validators sooner where they do not. Neither has been shown to shorten a default slot.

## Wrong guesses

- That the shares were the cause. They are a tenth of the hashes, and the repeats were a quarter.
- That a profile would show more. It has nothing above 3% but hashing and switching tasks, on a small load. The comparison of both commits' profiles on the quiet machine gave no output.

## Tests

`a_point_is_hashed_and_charged_once_whichever_stage_its_forks_are_on` and `the_origin_s_checks_wait_for_a_turn_and_one_that_is_given_up_keeps_none` in `forks`. The first was seen to fail without its change.
`faults::extents::checkers` again bounds what the origin sends: 87 KB to six servers, for a layer of 522.
