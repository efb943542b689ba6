# The journal

The journal says why Forkwood is built as it is. There is one file for each decision, with the
options, their numbers and the wrong guesses. Its figures and its words are those of the code at
that time: for example, older entries call the folded state "the base". [The
manual](../README.md#documentation) describes the product as it is today.

## The ten decisions that matter most

1. **[Forks share one execution.](trails.md)** Executing each validator's block separately would
   cost 520 s of CPU a slot. Forks that make the same writes share the work instead, however they
   cut their requests.
2. **[The hash has a kernel of its own.](hash-kernel.md)** With the existing libraries, one block's
   440,000 hashes took five seconds.
3. **[A block is one file, the same on every server.](layers-and-links.md)** Any peer can then
   supply it, and a read still follows one path through 256 of them. Old ones are [folded in
   place](base-layout.md).
4. **[The log carries writes, and not hashes.](delivering-blocks.md)** Three ways of getting a
   block's hashes to every server were built and timed.
5. **[Dependent reads are cached in the client.](executor-view.md)** No server can answer 30,000
   reads in a row within a slot, so a dry run fetches them in two round trips.
6. **[A voter catches up at every start.](catching-up.md)** An old disk looks like a good one. A
   model checker lost blocks under each simpler rule.
7. **[Every commit is proved.](proving-commits.md)** One lost write on one follower once made all
   the voters accept a double spend.
8. **[Clients' memory is one account.](one-account.md)** Nine separate budgets were each bounded,
   and together still let one client stall another.
9. **[The log says who holds what.](planner.md)** In [the first spread design](spread-base.md) each
   server judged for itself, which caused 50 bugs. One pure function on the leader replaced that.
10. **[The promises are checked from outside.](chaos.md)** A checker that knows only what clients
    saw holds each run under faults against them.

## Every entry

| Area | File | Question |
|---|---|---|
| Hashing | [hash-kernel](hash-kernel.md) | How to make 440,000 Poseidon2 hashes a block cheap |
| | [builders](builders.md) | What a builder's hashing must cost, and what is done while its client is away |
| | [hashing-in-the-round](hashing-in-the-round.md) | What a builder's server does while it waits for the holders, and a design for the rest |
| | [reply-by-reply](reply-by-reply.md) | How a builder's write is hashed as each holder replies, and why it is not answered early |
| | [a-write-behind](a-write-behind.md) | How a builder's writes are hashed during its next round |
| | [wake-ups](wake-ups.md) | Why polls, one thread and awake cores gain a builder nothing on shared hosts |
| | [choice-of-hash](choice-of-hash.md) | Where a state's hash lives, who refuses x + p, and each hash's speed |
| | [many-moments](many-moments.md) | How a prover's witnesses fill the vector lanes |
| | [stored-levels](stored-levels.md) | Which levels to store, and which to recompute |
| | [padding](padding.md) | How to make Aztec's empty leaves nearly free |
| Forks | [trails](trails.md) | How validators share one execution |
| | [batched-reads](batched-reads.md) | What a validator's ten reads cost, and why |
| | [previews](previews.md), [publishing](publishing.md) | How a server runs a block before its validators do, and nobody learns of it sooner |
| | [proposals](proposals.md) | How a chain builds on blocks that are not committed |
| | [proposers](proposers.md) | How a builder publishes without the right to commit |
| | [silence-of-a-proposals-server](silence-of-a-proposals-server.md) | Who judges that a proposal's server is waited for no longer |
| | [who-has-a-proposal](who-has-a-proposal.md) | How the log, and not a search, decides that a proposal is lost |
| | [sub-blocks](sub-blocks.md) | How proposals are squashed into one block, and a fork is published again in part |
| | [early-seals](early-seals.md) | A sub-block's round trips, and how a seal shares that of its writes |
| | [proving-commits](proving-commits.md) | How one server's bad disk is kept out of the chain |
| | [witnesses](witnesses.md) | How a block is checked with no trust in a server, and where the order of its writes is kept |
| | [wallet-calls](wallet-calls.md) | How a wallet gets its proofs, and finds its block |
| | [commit-path](commit-path.md) | Why a commit sends no steps, and what it still waits for |
| | [scheduling](scheduling.md) | How bulk work gives way to reads |
| | [a-server-to-itself](a-server-to-itself.md) | When bulk work takes every core, and every round trip of a short slot |
| | [memory-budgets](memory-budgets.md), [one-account](one-account.md) | How no client can run a server out of memory, or hold up another |
| | [request-time](request-time.md) | How a server tells where a request's time went |
| Storage | [layers-and-links](layers-and-links.md) | How a layer is the same bytes on every server |
| | [links-that-are-astray](links-that-are-astray.md) | Why every start works the maps' links out again |
| | [only-an-operator-ends-a-history](only-an-operator-ends-a-history.md) | What may end a history, and who owns a superblock |
| | [shortcuts](shortcuts.md) | How to find a node's layer without following links |
| | [base-layout](base-layout.md) | How to lay out the base, and fold into it in place |
| | [folded-key-index](folded-key-index.md), [window-key-index](window-key-index.md) | How to find a low leaf in the base, and in 256 layers |
| | [fast-chains](fast-chains.md) | What five blocks a second do to folds and memory, how long the window can be, and how short a slot |
| | [chain-archive](chain-archive.md) | Where headers and verdicts are kept for good |
| Replication | [delivering-blocks](delivering-blocks.md) | How a block's hashes reach every server |
| | [mirrors](mirrors.md) | How another company runs a fork server, with no trust either way |
| | [catching-up](catching-up.md) | When a restarted voter may vote |
| | [lost-voters](lost-voters.md) | How a sound majority goes on without the voters that it waits for |
| | [whether-voters-can-go-on](whether-voters-can-go-on.md) | What a removal, a drain and a hand-over must leave, and why a trial write is no entry |
| | [evidence-of-old-voters](evidence-of-old-voters.md) | How holders, backups and untrusted mirrors show that the voters have gone back |
| | [leaping-numbers](leaping-numbers.md) | Why block numbers leap after `admin lost`, and how the term carries that |
| | [chosen-entries](chosen-entries.md) | Why a commit has two rounds again, and what `admin lost` drops |
| | [earlier-voters](earlier-voters.md) | How no minority can lead a second chain |
| | [restoring-from-survivors](restoring-from-survivors.md) | How a lost cluster's servers found a new one |
| | [continuous-backups](continuous-backups.md) | How a backup stays current, and how several machines write one |
| | [last-copies](last-copies.md), [lasting-copies](lasting-copies.md) | When a server that has data may be removed |
| | [what-will-last](what-will-last.md) | One rule for readiness, drains and removals, and what reading a history costs |
| | [what-a-success-leaves-out](what-a-success-leaves-out.md) | What a restore, `verify` and a followed backup are measured against |
| | [refusing-and-freeing](refusing-and-freeing.md) | How no refusal of a block waits for what only a block would bring |
| | [long-copies](long-copies.md) | What a copy keeps while it lasts |
| | [inventories](inventories.md) | How removals, backups and restores know who has old blocks and witnesses |
| | [limits-in-the-log](limits-in-the-log.md) | How a limit changes everywhere with no restart, and what becomes of the configs' own |
| | [one-config](one-config.md) | How all servers of a kind share one read-only config, and how the voters file moves |
| | [revocation-in-the-log](revocation-in-the-log.md) | How a revocation reaches a server that was down |
| | [operators-commands](operators-commands.md) | How an operator's command takes effect once |
| | [replica-self-checks](replica-self-checks.md) | How a replica finds that it has diverged, is damaged, is full or cannot be called |
| | [sick-links](sick-links.md) | How a link that loses large packets becomes a dead one |
| | [safe-stop](safe-stop.md) | What SIGTERM waits for |
| | [returning](returning.md) | Who counts as having been away, and how it catches up |
| | [rolling-upgrades](rolling-upgrades.md) | The cluster's version, what fences an old program, and generated golden bytes |
| | [blocks-left](blocks-left.md) | How a server tells when the window will outgrow it |
| | [archive](archive.md) | How every old block stays readable, at no cost in memory |
| | [following-the-chain](following-the-chain.md) | How an indexer learns what happened, and what each block changed |
| | [state-copy](state-copy.md) | How to copy a state from a peer that keeps folding |
| | [proved-pieces](proved-pieces.md) | How repairs and copies trust no donor and destroy nothing, and how a state grows |
| | [migration](migration.md) | How a strided base becomes extents, and what went with it |
| | [tests-of-the-strided-base](tests-of-the-strided-base.md) | What became of each test of the first spread design |
| | [second-look-at-changed-tests](second-look-at-changed-tests.md) | Whether the tests that migration, restoring and slow machines changed are as strict |
| | [spread-base](spread-base.md) | How several servers share one copy of the base |
| | [all-keys](all-keys.md), [one-round](one-round.md) | How a request waits for the holders once and not twice |
| | [look-ahead](look-ahead.md) | How queued requests share a round that none of them waits for |
| | [quickest-copy](quickest-copy.md) | When a server leaves its own copy, and when it asks two |
| | [cheaper-messages](cheaper-messages.md) | When rounds leave, what a message and a search cost, and what a one-core holder needs |
| | [one-encoding](one-encoding.md) | What is left in a message to a holder, and what each step saved |
| | [holders-and-their-disks](holders-and-their-disks.md) | How many threads a holder's read wakes, and how folds and scrubs give way |
| | [the-beat](the-beat.md) | When rounds leave, when a reply is late, and how holders with a tail are avoided |
| | [slow-holders](slow-holders.md) | How overload stays stable, and what does not shorten a round |
| | [sliced-delivery](sliced-delivery.md) | How a published block reaches 48 servers, and what those without validators skip |
| | [hashing-a-block-once](hashing-a-block-once.md) | Who hashes and checks a published block, how its layer is streamed, and why its bytes were not halved |
| | [opening-a-block](opening-a-block.md) | How checkers make and send the layer, and how a block opens in stages |
| | [testing-the-opening](testing-the-opening.md) | What held when that was attacked |
| | [last-write-to-commit](last-write-to-commit.md) | What is in series between a builder's last write and the commit, and how a slot is timed |
| | [validators-before-the-block](validators-before-the-block.md) | Why validators asked the holders, and uploaded what was published |
| | [waiting-for-the-block](waiting-for-the-block.md) | Which forks wait for a published block, for how long, and why it opens before its roots |
| | [large-blocks](large-blocks.md) | Which fixed limits made large blocks slow on the servers, and what sizes them now |
| | [slot-after-the-cliffs](slot-after-the-cliffs.md) | What those changes gained together, run by run, and what limits the slot on one machine |
| | [slot-after-the-chains](slot-after-the-chains.md) | Both releases in turn on a quiet machine, and what the phases say of each change |
| | [slot-after-the-stages](slot-after-the-stages.md) | Why the default slot on one machine got slower, and transfers quicker |
| | [points-of-the-stages](points-of-the-stages.md) | Why the stages slowed the default, and what won half of that back |
| | [slot-of-0.6.0](slot-of-0.6.0.md) | The release's slot on one machine, against 0.5.0 and the baseline |
| | [slot-after-the-fixes](slot-after-the-fixes.md) | The same after the fixes and the later changes for speed, against f2ffe7c2 and 0.5.0 |
| | [figures-of-0.5.0](figures-of-0.5.0.md) | What the manual measured before, and was not all measured again |
| | [around-unwell-servers](around-unwell-servers.md) | How published blocks and holders' slices avoid slow and silent servers |
| | [lazy-layers](lazy-layers.md) | How a new follower serves before it has the layers |
| Extents | [extents](extents.md), [slices](slices.md) | How to cut a base so that growth moves nothing, and what a holder gets of a block |
| | [holders](holders.md) | How a store with no chain proves what it holds |
| | [overview](overview.md), [leaving](leaving.md) | How an operator sees a thousand servers, and when one may stop or go |
| | [relayed-pieces](relayed-pieces.md) | How a backup, an archive or a new server gets a state that is on holders |
| | [keeping-holders](keeping-holders.md) | How extents outlive their cluster |
| | [planner](planner.md) | Who decides where a spread state's data is |
| | [trials-of-the-holders](trials-of-the-holders.md) | Whether the spread base meets its targets on one machine, and what it costs a whole one |
| | [holders-as-servers](holders-as-servers.md) | How the planner and the holders became processes, and what became of `grow` and its tests |
| | [seeding-by-the-holders](seeding-by-the-holders.md) | Where the roots of 20 billion leaves come from, and which machines they fit |
| | [growing-under-load](growing-under-load.md) | Why healing was quadratic, and how days of room are counted |
| | [wide-copies](wide-copies.md) | What makes a width of 130 cheaper, and what did not |
| Clients | [transport](transport.md), [typescript-transport](typescript-transport.md) | How forks travel over gRPC, and survive a broken connection |
| | [client-failover](client-failover.md) | How a client rides out a silent server |
| | [fate-of-a-call](fate-of-a-call.md) | When a client may say that a call did not happen |
| | [saying-what-is-meant](saying-what-is-meant.md) | How no request is misread, and Aztec nodes share a chain |
| | [typescript-verifier](typescript-verifier.md) | How TypeScript verifies a block with the Rust code |
| | [typescript-execution](typescript-execution.md) | How TypeScript executors and Aztec's callers avoid round trips |
| | [python-package](python-package.md) | How Python gets blocking and asyncio calls from the Rust client |
| | [executor-view](executor-view.md) | How an executor's dependent reads take two round trips a block |
| | [building-through-a-view](building-through-a-view.md) | How a builder fetches once, names its key list, and waits for a late block |
| | [building-in-parts](building-in-parts.md) | A builder's timeline, dry runs in parts, and why 200 ms slots still miss |
| | [hashing-on-idle-cores](hashing-on-idle-cores.md) | What a builder of transfers hashes, against what it must, and the builds of 20 s |
| | [one-block-at-a-time](one-block-at-a-time.md) | How overload ends after a long stall |
| | [overlapping-slots](overlapping-slots.md) | What is dearer when slots overlap, and when a builder stops |
| | [large-and-deep-blocks-in-views](large-and-deep-blocks-in-views.md) | How a view's cache, key list and dry run are sized by need |
| | [branches](branches.md) | How a builder tries many ways on from a half-built block for the traffic of one |
| | [round-trips](round-trips.md) | Where a distant slot's round trips went, and how windows grow with the link |
| | [lone-requests](lone-requests.md) | What the client spends on a request that comes alone |
| | [aztec-socket](aztec-socket.md) | How Aztec's own node and VM run on Forkwood |
| | [aztec-held-heads](aztec-held-heads.md) | How no Aztec node drops another's blocks, or lands a change late |
| | [holds-in-the-log](holds-in-the-log.md) | Why no timer or change of leader ends a hold |
| | [write-digests](write-digests.md), [readers-secrets](readers-secrets.md) | How validators avoid uploading the same block, and learn nothing of other readers' writes |
| | [tree-digests](tree-digests.md) | How a validator names a published block, whatever its cuts and encoding |
| | [second-half-of-a-slot](second-half-of-a-slot.md) | Fingerprints for validators, a second hashing by a peer, and the round trips from `publish` to the commit |
| | [placement](placement.md) | Which server takes a fork |
| | [moves](moves.md) | Which moves of forks between servers pay |
| | [stolen-servers](stolen-servers.md) | Who the last validators are, and why twin forks, no beat and second copies lost |
| | [slow-machines](slow-machines.md) | How a slow machine is told from a busy one, and why load reports are not in the heartbeat |
| Format 2 | [fresh-pages](fresh-pages.md) | How a read knows that a page is not stale, and mapping against reading |
| | [cold-base](cold-base.md) | What a read from disk costs, and how to keep the index in memory |
| | [direct-reads](direct-reads.md) | Reading cold leaves past the page cache, and where a busy server's memory goes |
| | [batched-folds](batched-folds.md) | How to fold a large base with half the writes |
| | [format-2](format-2.md) | Stored leaf hashes, pages for cold reads, and how to upgrade |
| Checking | [conformance](conformance.md), [model-tests](model-tests.md) | Whether the answers are Aztec's, and a naive model's |
| | [promises-of-0.6.0](promises-of-0.6.0.md) | What checks each promise, and what nothing does |
| | [scripts-of-0.6.0](scripts-of-0.6.0.md) | Whether any old bug has returned, and what 320 seeds of the drill found |
| | [changed-tests-of-0.6.0](changed-tests-of-0.6.0.md) | Which tests were replaced, and whether each replacement is as strict |
| | [fixes-of-0.6.0](fixes-of-0.6.0.md) | What the fixes of rank 1 cost users, and which bugs they bred |
| | [certificates-name-their-cluster](certificates-name-their-cluster.md) | Why a server's certificate must name its cluster, and how an upgraded cluster pins its members' keys |
| | [chaos](chaos.md) | Whether the guarantees hold under faults, and the bugs found |
| | [operator-generator](operator-generator.md) | How operators' actions are generated and judged, which known bugs that found, and how it was tuned |
| | [long-faults](long-faults.md) | Full and hung disks, lost zones and holders, on real processes |
| | [library-assumptions](library-assumptions.md) | Whether the libraries do what we assume |
| | [local-clusters](local-clusters.md) | How tests start and stop real servers |
| | [tests-without-retries](tests-without-retries.md) | How four tests wait for a condition again, and idle cores are forced on and off |
| | [changed-tests-of-the-fixes](changed-tests-of-the-fixes.md) | Whether the tests that the later fixes of 0.6.0 changed are as strict |
| | [standing-scripts](standing-scripts.md) | Which scripts of standing bugs CI runs, and what each gave |
| | [quick-ci](quick-ci.md) | How the checks share the cores |
| Code | [one-way-imports](one-way-imports.md) | How the modules were untangled and renamed |
| | [six-crates](six-crates.md) | Where the store was cut into crates, and which words were kept |
| | [folders](folders.md) | How the replica, the server and the tools were laid out |
| Measuring | [load-generator](load-generator.md) | How to load a cluster and check its answers |
| | [auditing-fast-runs](auditing-fast-runs.md) | How to check blocks that are pruned before the run ends, and whose clock a history keeps |
| | [live-servers](live-servers.md) | Whether a slot waits for a server that is still copying |
| | [where-the-time-goes](where-the-time-goes.md) | The full peak on 500 machines beside its limit: who waits, and for what |
| | [where-the-time-goes-2](where-the-time-goes-2.md) | The programs before and after on the same 500 machines, and what stands between the slot and its limit |
| | [failures-at-the-peak](failures-at-the-peak.md) | The fixed schedule of failures, and its rehearsal |
| | [where-the-time-goes-3](where-the-time-goes-3.md) | The third run at the full peak |
| | [where-the-time-goes-4](where-the-time-goes-4.md) | The fourth run at the full peak |
| | [the-default-chains](the-default-chains.md) | What a new profile of the default found, and why stages still triple |
| | [apart-and-wide](apart-and-wide.md) | Clients apart from their servers, and 20 billion leaves |
| | [figures-of-the-first-large-run](figures-of-the-first-large-run.md) | What the layout of one-core holders gave |
| | [beside-nomt](beside-nomt.md) | The embedded store against a peer, and transfers a second with BLAKE3 |
| | [baseline](baseline.md), [figures-0.1.0](figures-0.1.0.md), [figures-before-0.4.0](figures-before-0.4.0.md) | What the first version did, and the releases |
| | [slot-on-separate-machines](slot-on-separate-machines.md), [scaling-out](scaling-out.md), [its figures](figures-of-the-strided-base.md), [rehearsals](rehearsals.md), [large-run](large-run.md), [cost-of-the-last-features](cost-of-the-last-features.md) | Where a slot's time goes on five machines, and on many |
| | [ways-in](ways-in.md) | What the same work costs through each client, and beside Aztec |
| | [overload](overload.md) | What slows the slots during and after a fault or an overrun |
| Bugs | [cost-of-the-fixes](cost-of-the-fixes.md) | What the fixes of 0.3.0 cost the default slot |
| | [cost-of-the-fixes-of-0.5.0](cost-of-the-fixes-of-0.5.0.md) | The same for those of 0.5.0 |
| | [changed-tests-of-0.5.0](changed-tests-of-0.5.0.md) | Whether the tests that those fixes changed are as strict |
| | [open-bugs](open-bugs.md) | Which finds and leads stand, and how to show each |
| | [check-of-the-safety-fixes](check-of-the-safety-fixes.md) | Whether the safety fixes of 0.4.0 kept their tests as strict, and which attacks they withstood |
| | [check-of-the-distant-slot](check-of-the-distant-slot.md) | Whether look-ahead, digests, placement and windows keep their promises, and why chaos counts thousands of repairs |
| | [last-check-of-0.3.0](last-check-of-0.3.0.md) | What the last check of 0.3.0 covered, and the leads that it left |
| | [last-check](last-check.md) | Every promise of 0.4.0 and how it was checked, what that found, and what it did not cover |
| | [tests-and-pages-of-0.2.0](tests-and-pages-of-0.2.0.md) | Five fixes that had no test, and where the documents disagreed |
| | [documents-against-the-product](documents-against-the-product.md) | What became of the manual's contradictions, warnings and dropped promises |
| | [bugs/](bugs/) | One file for each bug that testers found since 0.2.0: how it showed, its cause, its fix and what that cost |
| | [what-a-directory-is](what-a-directory-is.md) | How every command decides what it may create, resume or replace |
| | [superblock](superblock.md) | What replaced the marker files, and why the log has no id of a data directory |
| | [steps-and-roots](steps-and-roots.md) | Why forks with equal roots share hashes, but never steps |
| | [certificates-and-membership](certificates-and-membership.md) | How removals and restores end the rights of old keys |
| | [inherited-authorities](inherited-authorities.md) | How a restored cluster tells old certificates from new ones with the same names |
| | [whose-files](whose-files.md) | How a store keeps off other stores' files |
