# Looking ahead to queued requests

## The problem

A client that sends all its requests at once gained almost nothing on a spread base. Its server still made one round to the holders for each: 265 in a row, and a slot of 6.8 s against
7.6 on separate machines. What a request needs of the base does not depend on the requests before it, so those rounds need not be in a row.

## What was chosen

| Question | Choice | The other way, and why not |
|---|---|---|
| Where queued requests wait | In the stream's queue, as before. The session decodes copies | A queue of decoded requests decodes once. But it holds memory that it cannot give back while an earlier request waits for memory, and a bad message, an unknown digest and a resume each need a rule |
| Whether to merge requests | No | One long request already shares its rounds. But its first answer waits for its last, and so does its failure |
| A request whose look-ahead is still out | Makes its own round too, and takes the first that has everything | To wait saves those rounds. But a holder that hangs for the fiftieth request would hold up the first, until some timer |
| How many | Two: the one in use, and the next | With one, the chain stops for a round after each. With one at each request's start, a client that is barely ahead gets a round a request again |
| Their size | One round of up to 2,048 queries or 64 requests | Rounds of 512 that leave together put the same bytes before a holder, in four times the messages. A builder's 27,000 queries would be 53 |
| What a request is spared | The queries that its own fork's look-ahead has settled | To skip whatever is at hand would show a rival which keys a builder has queued |
| Memory | Only while the account is under half full and nobody waits, and within the fork's budget. It is given back before the fork waits for any | A charge like a write's could end a fork for the sake of a request that has not run |

None of the other ways was built. A look-ahead's round counts in `holder_rounds`, and so does a request's own round that it overtakes.

**Two things outdate a look-ahead,** and both have it made again. Answers expire when the server deletes a layer, which happens in every slot. And a validator's look-ahead has no keys, so it is
of little use once the validator leaves the published block. One that has failed is not repeated: with a dead holder, every request would then send 2,048 queries.

**Validators arrive before the block.** Judged by the trails alone their writes are new, and each would ask for 4,000 keys. So the announcement's sample decides too.

## Measured

32 cores of an AMD EPYC that ran nothing else, with three voters, twelve holders in three copies, and 2 million leaves. A delay line before each holder added 3.5 ms to a round trip. The load was a third
of the peak: `pipeline=0 pace=flat builders=10 validators=134 hold_share=0`. Three runs of four slots each, in turn. No answer was wrong.

| | Before | With the look-ahead |
|---|---|---|
| The proposer's rounds | 264; 264; 264 | **16; 16; 17** |
| The slowest validators' rounds | 276; 276; 271 | **12; 15; 13** |
| Slot p50, s | 5.98; 6.21; 6.08 | **3.26; 2.82; 2.79** |
| The worst slot, s | 6.15; 6.28; 6.38 | 3.47; 2.97; 2.82 |
| Servers' CPU, s a slot | 61; 63; 62 | 64; 60; 57 |
| Keys searched, millions | 4.6; 4.5; 4.5 | 4.8; 5.1; 5.0 |
| Three whole bases: slot p50, s | 2.46; 2.36; 2.40 | 2.48; 2.36; 2.36 |
| Their worst slot, s | 2.57; 2.70; 2.51 | 2.55; 2.42; 3.08 |
| Their CPU, s | 50; 49; 50 | 51; 48; 50 |

In the first run with the look-ahead, the host kept the machine's cores waiting for 106 s in all, against 5 to 31 in the others. The slot is now bound by this machine's cores, as a whole base's is.

The cost is a tenth more searches. A look-ahead cannot tell which reads the writes before them will answer, and requests that overtake it ask again.

In these runs a publication still made its writes known to the validators' servers, and a stream's window could not grow. Not measured: separate machines, the full peak, and a cold whole base. There the same list, cut to 512, goes to the disk, and only while the process meets thousands of cold pages a second.

## What it leaves

- Inserts with witnesses are not prefetched, so each still makes its own round.
- Forks that share an unpublished trail get no keys ahead, since only one of them will look them up.
- A validator that outruns the publication looks up its keys a request at a time, until that arrives.

## A wrong guess

That secrecy needed only the rule above. An insert reads whatever searches are at hand, whoever fetched them: [bugs/fetched-keys-show](bugs/fetched-keys-show.md).
