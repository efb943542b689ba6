# The last check of every promise

An independent model tester, who wrote none of the product, listed what the brief and the manual promise, and tried to break each promise.
It worked on one machine of 32 cores, at a load of 40 to 200 from other work.

## The promises, and how each was checked

The *record* is every request and answer of about 25 clients, nine of them TypeScript's and the rest Rust's or bare HTTP/2. Meanwhile servers are killed, stopped, paused, cut off, emptied, given old disks and lost.
A checker that shares no code with the product or with `forkwood chaos` replays the record on plain lists, with its own hash. The layouts are five whole voters, holders, and archives beside either base.

| Promise | Check |
|---|---|
| An acknowledged block survives any minority, and its roots never change | Every header and the tip's leaves are read from each server at the end. The tip is hashed from the model's leaves, and `verify` runs on each disk |
| A fork's operations take effect in order, and it reads only its base and its writes | Each fork is replayed, and each answer compared |
| Only a fork of the tip commits, and an attempt has one verdict | One order of tips must explain all commits, rewinds and refusals. Attempts are sent to several servers at once |
| A read at a block never changes | Reads at blocks in the window, under pins and on archives are compared |
| A lost fork says so, and never diverges | No answer may follow its `fork_not_found` |
| No answer is stale; events and changes leave nothing out; finality and the window hold | Each answer must fit a moment within its call |
| Proposals are secret until published, commit once, and are lost for good | Strangers ask for secrets. A proposal that was called lost may never answer or become a block |
| A squash makes one block, and what it absorbs stays stale | The record has squashes. A second script compares them with single forks of an embedded store, on a mirror, an archive and a refilled server, in witnesses, and after two kinds of restore |
| Views and branches answer as a plain fork would | Random trees of branches in TypeScript and in Python, with little awaited, under cuts, kills and cancellations |
| Wallets' proofs and headers are true | The record has notes' proofs and multiproofs, of which a sample is hashed. `find_header` is compared over 2,500 blocks whose roots repeat |
| Servers recover by themselves, a lost holder is made up for, and no call fails without a fault | All must be ready, with no extent short, within 60 s of each fault. Each error needs a fault that explains it |
| What a release stored opens whole | Loaded clusters of 0.1.0, 0.2.0 and 0.3.0, whole and spread, are killed and upgraded. A backup of each is restored onto whole bases and onto holders |
| Access, memory, full and hung disks, the tools, and Aztec's nodes | Only by `forkwood chaos` and the scripts of earlier bugs |

## Results

| Run | Build | Result |
|---|---|---|
| The record, on four layouts | a0824fd9 | No violation in 701,000 answers under 66 faults |
| `forkwood chaos`, three new seeds | a0824fd9 | None in 1.6 million answers |
| Six upgrades, and twelve restores | a0824fd9 | Every acknowledged block was there. The command lines of 0.2.0 and 0.3.0 still commit |
| The record, with proposals in the log and four clients of 0.3.0 | Just before 95d233b9 | None in 116,000 |
| The record, with the wallets' calls | Just before 6a802f9e | The crash below, and no wrong answer in 39,000 |
| The record, with squashes | Just before 315d7f98 | None in 78,000, but only 11 squashes won. The second script compared 260 |
| The record, with all three, on holders and archives | With every feature landed | None in 201,000, with 47 squashes |
| Branches | As they landed, and with squashes | No wrong answer in 25,000 of TypeScript's and 49,000 of Python's, and the panic below |
| The record, on four layouts, with all features | c21e7f65 | None in 694,000 answers, under 59 faults and with 171 squashes. The checker once took a full page of events for the last, and was mended |
| `forkwood chaos`, three new seeds | c21e7f65 | None in 2.35 million answers |
| Six upgrades, and twelve restores | c21e7f65 | Every acknowledged block was there |

Two fixes came straight after that: [an overtaken squash broke a followed backup](bugs/overtaken-squash-breaks-a-backup.md), and [`restore` refused a restored voter](bugs/restored-voter-without-layers.md). The test suite found both.

The checker needed mending first: it counted through the cursors, which now have 53 bits, and knew no holders, shortcuts or squashes. It once blamed the product for refusing an absorbed proposal after a rewind, which is the rule.

## Finds

| Rank | Find | State |
|---|---|---|
| 1 | [An archive that is restored with a cluster that has holders is refused](bugs/archive-founded-beside-holders.md), and its blocks pass for pruned | Fixed |
| 2 | [A command that has succeeded can end with SIGSEGV](bugs/command-crashes-at-exit.md) | Fixed |
| 2 | [A Rust call that is set aside blocks all later calls to its server](bugs/call-set-aside-blocks-a-link.md) | Fixed |
| 2 | `branch()` panics outside tokio's threads, and so in Python, whenever the list of servers is due: once in 30 s. No short test meets that | Fixed, with `a_view_is_branched_outside_the_runtime_…` |
| 2 | With over 4,096 published proposals, one that is not listed is given up when its server dies, though two others have it | Fixed by its author before it landed |
| 3 | `found` of a new archive beside holders fails as `corrupt` | Fixed with the first |
| 3 | From reading: each absorbed sub-block would have been given up in the log, and two features took the same table of the chain's index | Fixed by their authors before they met |

Rank 1 is lost data or a wrong answer, 2 a crash or a needless loss, and 3 any other broken promise.

One cost breaks no promise. A fork server that the holders have folded past was not ready for about 24 s, since it waited 15 s for a repair in place before it copied the state. That was [mended later](bugs/passed-server-waits-for-a-repair.md).

## A second tester, on what the first left out

Another independent model tester read the later fixes and changes, and searched where the record does not go. The load was 80 to 450. The *mixed build* had all changes up to c468ecf4 as they stood on their branches.

| Search | Build | Result |
|---|---|---|
| Racing commits and squashes, rewinds, settings and holders' moves, with two mirrors and a followed backup, all under kills and pauses. An embedded store repeats each block. Wallets' calls on members, archives and mirrors are compared with it, and so are restores at drawn blocks | c21e7f65 | It found the overtaken squash in the backup in both runs, and a lost sub-block that was read again |
| The same, on archives and on holders | The first four fixes below | Nothing in 392 blocks, 38 faults and 16 restores |
| The same, with ten new clusters whose later hosts name the first voter's data | Mixed | Nothing in 260 blocks, 17 faults and 16 more restores |
| Aztec's socket against Aztec's own server, on holders | c21e7f65 | 9,878 equal replies under 38 faults. With a window of 8 blocks the replies that carry a status differed, since they give the oldest block that can be read |
| The adapter's comparison with Aztec's world state | Mixed | It passed under 31 faults that spared the leader. When leaders died every few seconds, an unwind was `outcome_unknown`, since each new one allows no such rewind for 10 s |
| Seals right behind writes and refusals, under cuts and lost replies | The clients, just before 6274148e | Nothing in 574 of TypeScript's seals, nor in 4,700 answers of its branches and 7,900 of Python's. Python's met kills and pauses only in a run without seals |
| The record on four layouts, six upgrades and twelve restores | Mixed | No violation in 70,000 answers under 25 faults, and every block was there |
| `forkwood chaos`, three seeds | Mixed | No wrong answer in 1.9 million, but **one run had three needless errors** |

That run had eleven servers at a load of about 330, where one entry took up to 1.7 s. Two calls about a proposal that had just ended waited their 3 s for the log's verdict, and were `unavailable`. The third was offered a proposal whose parent was gone by the time that it was asked for, about as their leases ended. Neither is fixed, and either could fail a test of random faults on such a machine.

| Rank | Find | State |
|---|---|---|
| 1 | [One lost order took all older witnesses with it](bugs/one-lost-order-loses-the-older.md) when an archive was replaced. A hung disk would have too | Fixed |
| 2 | [An overtaken squash stopped every mirror for good](bugs/overtaken-squash-stops-mirrors.md) | Fixed |
| 2 | [A search for archives that was set aside hung other reads](bugs/call-set-aside-blocks-a-link.md) | Fixed |
| 2 | [A server could crash as it stopped](bugs/command-crashes-at-exit.md) | Fixed |
| 3 | [A proposal that was called lost could be read again](bugs/lost-proposal-is-read-again.md) | Fixed |

## After the last fix

A third independent model tester repeated the check on f2946b89. No code of the product has changed since.

| Run | Result |
|---|---|
| The record, on four layouts | No violation in 263,000 answers, under 27 faults and with 80 squashes |
| `forkwood chaos` | None in 1.5 million answers |
| Six upgrades, twelve restores, and nine scripts of the second tester | All passed |
| The scripts of earlier bugs | 113 of 135 passed, two of them only when run by hand. The others failed as they did before, and are listed below. The 24 that compile something were not run |

It found one bug of rank 3, which stands. On a mirror, a fork of a proposal ends once no member keeps that proposal, even while the fork is read, and its error blames servers that cannot be reached.
That was so before, and now also holds for absorbed sub-blocks, since those are given up too. A mirror may not write to the log, so it cannot keep a proposal alive. It would have to let open forks read on, and refuse only new ones.

It judged the store's test of absorbed proposals a little weaker, since nothing checked the other forks after the proposal was given up. The test now requires that they cannot commit then.
It also found one more restart that did not [wait for the lock](bugs/restart-in-one-process.md). TypeScript's tests keep their assertions, but a file of them may now take ten minutes in place of three.

## The scripts of earlier bugs

They ran on a0824fd9. Of 159, 128 passed at once. Five more passed later on a quieter machine. Three of those had run out of time, one had not built up its backlog, and `describe-large-genesis` had waited 12 s against its 6, [as it has before](bugs/describe-large-genesis.md). Apart from the first find, none of the others shows a bug that stands.

| Scripts | Why they do not pass | The repository's test |
|---|---|---|
| `holder-exits-for-donors-cut` | The first find. It passes now | `cli::archive::an_archive_is_restored_with_…` |
| `revocation-is-per-server`, `revoked-letter-case` | They edit running servers' configs. They pass with `admin revoke` | `server::revocation::a_server_that_was_down_…`, `an_entry_is_one_whole_name` |
| `revoked-voter-keeps-replicating` | The same, and `admin revoke` refuses a member | `cli::certificates::a_revoked_server_gets_no_block_…` |
| `returned-zone-cannot-read-the-tip` | It prints `missing_parts`. It passes without | `faults::lost_holders::a_zone_that_returns_…` |
| `found-killed-before-intact` | It founds a voter that has run. It passes on a new one | `cli::cut_short::a_founding` |
| `verify-passes-backup-without-a-part` | It deletes a part that a backup no longer has. It passes with another | `cli::backup::a_backup_of_a_spread_base_…` |
| `stock-digests-miss` | Single writes are no longer named by digests | Python's `test_stock_grpc.py` |
| `dead-holder-is-not-missing`, `replace-voter-sheds-copies`, `moved-part-is-never-fetched` | Parts are gone | `cli::last_copies`, `replica::holders::a_retired_holders_successor_…` |
| `grow-ignores-a-pin`, `grow-killed-in-a-restart-hangs`, `restored-cluster-cannot-grow` | `grow` is gone | `a_new_holder_serves_a_pin_…`, `faults::growth`, `cli::growing` |
| `two-overrides-share-numbers`, `override-reuses-number`, `override-poisons-chain`, `archive-after-override` | `skip-catch-up` is gone | `cli::lost_voters`, `store::faults::outlived_stores` |
| `new-machine-founds-second-chain`, `lone-voters-old-disk`, `first-voter-forgets-the-others`, `two-first-voters-old-disks` | The growth that they set up is refused | `replica::former_voters`, `cli::former_voters` |
| `known-6-remove-leader`, `known-17-layers-pile-up`, `old-client-admin-twice` | Their fixes refuse their set-up, as in 0.3.0 | `replica::lag`, `cli::spread::commits_are_refused_…`, `server::misread_input` |
| `rewind-old-verdict` | It needs a checkout's release libraries, and was not run | The rewinds in `call-rules.txt` |

## Are the changed tests as strict?

| Test | Verdict |
|---|---|
| The server's `timing.rs` | As strict. One assertion is reversed with the behaviour: a fork that was opened before the first question is timed too |
| The unit test of a stream's window | As strict, with one more step |
| `an_extent_that_does_not_open_…` | The same assertions. It writes the true byte, where a second flip raced with the repair |
| `metrics.test.ts` | As strict in sum. It excuses one metric by name, which `cli::followed_backup` requires |
| `spans` in `past_blocks.rs` | As strict: `orders` is no span |
| `a_new_archive_stops_when_a_volume_is_mounted_…` | **Weaker than the manual, and mended.** It left `orders` behind. It now moves them, and gets every witness |
| The unit tests of proofs and staged reads | The same assertions, on a test chain in place of a store |
| `no_module_imports_from_a_later_group` | **Weaker, and mended.** The split of the store had dropped that crate from its list |
| The store's `proposal_rules.rs`, and a deleted test of the roster | The same assertions, with a stand-in for the log. [Each is listed](who-has-a-proposal.md#tests) |
| The model tests and scripts, for wallets and squashes | As strict. The model makes its multiproofs with the product's function, so only the verifiers' tests and the record check their siblings |
| The simulation of routes, in `routes/tests.rs` | **Looser, with the design.** A lone round may send 26 messages in place of 13.5. Every bound on time stands, and so do those on messages for a busy server. Only a busy server is now shown to leave a distant copy |
| The soak's check of its layers | A fixed bound replaces a ratio. It counts files and not bytes. We did not run it |
| `forks spread over the servers`, `an_archive_that_has_become_a_voter_…` | The same assertions, after a wait for what they assume |
| `directories.rs`, the checker's tests | Only moved |
| `stale::a_write_that_a_fold_loses_…` | As strict. A header may be `corrupt` for a while, as the manual allows, and must then be right |
| `a_committer_whose_share_is_full_…`, `a_pipeline_whose_layers_…` | Stricter: the share must be full, and the refusal must be for that |
| `handover::a_leader_has_a_successor_…` | As strict. It waits for a status, but with the two voters cut apart, so no later election counts |
| `an_archive_is_removed_only_once_…`, `a_restore_from_a_gathered_state_…`, `hung_reads.rs` | The same assertions, with steps moved into functions |
| Three tests that now give `--new-zone`, and `two_archives_that_missed_…` | The same assertions. The last waits for what it assumes |
| The harnesses' `stop`, for servers that share a process | Stricter: the server must let go of its directory |
| Python's call rules | As strict, with more cases. The one that it skips never ran there |
| `large_blocks::the_leader_stays_…`, and the other tests whose servers share a process | **Weaker.** Those servers never count as slow. So no test shows that a large block does not make its leader seem slow, and hand over. The change was taken back |
| The store's test of absorbed proposals | One assertion is reversed with the rule: such a proposal can be given up. Its commit must still be `stale_base`. The second tester changed this one itself |

## What it did not cover

- Several machines, real power cuts, cgroups, systemd and Docker.
- Speed and size: no state had over 50,000 leaves in the record, and no slot was timed. Nor was the promise that forks do not stall each other.
- Python, the Aztec connectors, mirrors and embedded stores are not in the record, and have only the searches above.
- Changes of voters, and damaged or failing disks, were left to `forkwood chaos`.
- Each tester made its fixes itself, and nobody else has attacked the second one's.
- Of the scripts of earlier bugs, only the 17 about proposals ran again on the new log of proposals. All passed.
