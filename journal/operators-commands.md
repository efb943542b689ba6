# One verdict for an operator's command

## Problem

A leader was cut off holding `admin history 2`. The client repeated the command elsewhere, and the operator then set 100. The old leader came
back and submitted its copy, and blocks were pruned for good. `remove` undid a later `add-voter` in the same way. Each command was idempotent,
and we had taken that for "safe to repeat". It is so only until someone gives the opposite command.

## Options

All were reasoned; only the last was built.

| Design | Verdict |
|---|---|
| Drop a command when its client hangs up | A server that is cut off does not learn of that |
| Make it conditional on the last command that its server had applied | Needs no client's help, but a request that is delayed before it reaches a server gets a fresh condition |
| An attempt id, with the verdict logged after the change | A change of voters is two to four entries. If the leader dies before the verdict, the retry is told "not a member" of a removal that worked |
| **An attempt id, with the verdict logged first, as an edit of a replicated goal** | Kept |

With a goal, commands compose in log order, and the leader is a loop that appends whichever step comes next. So nothing resumes a half-done
change: every leader simply does the same. A refusal is logged too, as a fence, or its late copy could succeed once the reason has gone. That is
also why `finalize` has an id: a block that did not exist at the refusal may exist later.

A hand-over is the exception. Its verdict is logged afterwards, by the new leader, because the old one may be handing over precisely because it
cannot write.

The goal follows the rest of the store's stamp and is left out while empty, so stamps of format 1 are read as they are.

A client of version 0.1.0 sends no id. The server draws one, which covers its own retries but not the client's.

## Room for proposals

A proposal's id needs no field in the header. Each header is already stored with its attempt's 128-bit id, and the chain's index finds a block
by it. "The tip is the block that was committed from this proposal" is a look-up of that verdict.
