# Proposals

**Question.** A pipelined chain builds block N+1 before N is committed. Every such fork was `stale_base` once N won, and replaying two pending blocks of 8,000
transactions took 0.67 to 0.95 s. How can a chain build on uncommitted state, from any server?

| Choice | Taken | Against |
|---|---|---|
| What a proposal is | A `Block` whose reads go to the cursors at which its fork was sealed | A fork that carries a stack of sealed cursors. That needs second forms of sharing, publishing, proving and prefetching. Behind a block, a proposal's forks get all four as they are |
| When its parent commits | The new block takes over the proposal's trails and answers its reads | Moving each descendant to the new block, which means writing and hashing it again, or keeping the ancestors, which grows for ever |
| The rule | The log entry has the proposal's id and its parent's, and the chain maps ids to blocks | Roots, which let a child win on its parent's twin. A field in the header, which would change every header's form and tell a client nothing that `GetProposal` does not |
| Ids | Their own, starting with the sealing server | Attempt ids. An attempt has one verdict for good, but a proposal that is refused before its parent commits must be able to win later |
| `seal` on the wire | A request, like `commit` | An op among others. A seal has a commit's rule about unheard refusals, and changes the base of all behind it |
| Reaching other servers | A server fetches the description when an id is first named, and finds the content where the publication left it | Sending the proposal in the publication. A publication may be skipped or lost, so the fetch is needed anyway |
| Copies | Two peers fetch it in the background | Waiting for them in `publish`, which would put a block's proof and transfer before the next block's start |
| Leases | One for each identity on each server | One for the proposal. Then a reader could keep alive what its maker is charged for, or end what another relies on |

`leaf_block` on a fork of a proposal answers for the committed block that was under it when it was opened. Otherwise a parent's commit would change an answer.

A proposal pins the committed block under it, and has no deadline of its own: the pin's deadline and budget already keep anything from stalling pruning.

