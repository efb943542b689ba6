# The manual's contradictions, warnings and dropped promises

An independent model read the manual of 0.4.0, and listed contradictions (C), warnings behind which a default might go wrong (D), and weakened promises (W). This is what became of each. "Ran" means on real processes, for this page. The other rows rest on the named file or test, or on reading.

## Contradictions

| | About | What the product does | Outcome |
|---|---|---|---|
| C1 | `admin lost` keeps every block | [A recent disk](bugs/k4-recent-disk-and-admin-lost.md) is noticed after a clean stop, and numbers leap | Product fixed. One from just before a crash is a stated limit |
| C2 | No operator is needed | Ran: a voter heals with no data, and with no `chain`. Another chain or a foreign volume is refused | The refusals stay, and the guarantee names them |
| C3 | Progress needs only voters | Ran: with two of three holders dead, commits were refused at the budget, and went on at their return | Stated as an assumption. A migration's 40 minutes are the budget's and not its length, so its step now raises that first |
| C4 | Only a checked copy replaces data | On a short disk, all but the folded state goes first | Stated as a limit |
| C5 | A removal sheds nothing | Ran: the only archive is refused. So is [an emptied one](bugs/emptied-archive-is-believed-again.md) | Product fixed |
| C6 | No fork stalls another | See [frozen clients](bugs/frozen-costs-healthy-forks.md) | The guarantee stays, and the README lists what breaks it |
| C7 | Who makes a block in 6 s | Clients that pipeline do too | README was wrong |
| C8 | A missed slot | It counts only the commit | README says so |
| C9 | `fork_not_found` for a proposal | Ran: another server says it before the publish, and serves it after | Both texts now say when |
| C10 | A publish has copies | Ran: a proposal of 300,000 changes outlived its server, and was committed | The limit is only a fork's. Texts were wrong |
| C11 | Replayable forks move | Ran: after a kill, only with the option | Texts were wrong. Programs rely on Rust's default |
| C12 | A reader's publish | Ran: a fork's does nothing, and a proposal's is refused | Both are true: it takes a proposer to publish anything |
| C13 | Commands ask first | Ran: `admin revoke` did not | [Product fixed](bugs/revocation-does-not-ask.md) |
| C14 | No voter is founded twice | Ran: refused while its voters file is left, and accepted with nothing left | Stated as a limit |
| C15 | An archive's blocks | Ran: reads, changes and witnesses work, but for the first block's witness | Text was wrong |
| C16 | A backup has the history | Ran: `--share` has none, and names the blocks, as `--server` does | Text was wrong. To fail would leave such clusters with no backup |
| C17 | A tip that comes back | Ran: the commit wins | As specified: its base is the tip, so it is not stale. The protocol's page has `if_version` |
| C18 | macOS | It was never run there | Text was wrong |
| C19 | `hash_kernel` | It may be `Avx2` | Comment was wrong |
| C20 | Old data opens as it is | A spread cluster needs `upgrade` | Text was wrong |

## Warnings

| | Outcome |
|---|---|
| D1 | As C1 |
| D2, D3, D10, D16, D19, D24, D31, D32 | Inherent, and stated as limits |
| D4, D7 | Fixed: [emptying an archive](bugs/emptying-an-archive-loses-history.md), and [a late disk](bugs/late-data-directory-calls-blocks-pruned.md) |
| D5 | Ran: a rewind past the window is refused as `finalized`, and no answer is wrong. The window must be bounded. [The missing warning](bugs/stalled-finality-is-not-reported.md) is a bug of its own |
| D6 | Fixed. Ran: five voters get five copies |
| D8 | Ran: the export is the same after three holders have taken the state over. [One zone](bugs/whole-state-goes-to-one-zone.md) was a bug |
| D9 | Ran: a backup in shares and a restore without an archive both name the blocks that they leave out, and delete nothing. A follower's long pause was not run |
| D11 | Ran: a name that was once in a config stays revoked. That errs on the safe side |
| D12 | [Fixed](bugs/bench-buries-a-chain-on-loopback.md). Ran: it asks |
| D13, D14, D15 | Fixed: [roots and sizes](bugs/proposer-names-another-block.md), and [`witness check`](bugs/witness-check-passes-a-double-spend.md) |
| D17 | [Fixed](bugs/nameless-config-takes-either-cluster.md) |
| D18 | Read only. An unset `acked` refuses the commit, and only the same identity can resume a fork. A call that names no cluster cannot be checked against one, and to refuse it would lock out earlier clients |
| D20, D23 | Fixed: [the subtree path](bugs/misaligned-batch-gives-a-path.md), and [the header](bugs/socket-guesses-the-header.md) |
| D21 | Ran: after an early `outcome`, the commit is `not_committed`, its repeat wins under a new id, and the old id's verdict stays. No answer is wrong |
| D22 | Ran: longer metadata matches only as a whole, and 32 bytes give the newest that starts so, as documented. A shortcut was not run |
| D25, D26, D27 | Fixed: [a retired key](bugs/retired-server-keeps-its-role.md), [`load`](bugs/builder-load-publishes-keys.md), and [readers' writes](bugs/readers-writes-are-confirmed.md) |
| D28 | [Fixed as far as any program can](bugs/late-revocation-is-not-restored.md), and for [an import](bugs/import-drops-revocations.md) |
| D29 | [Fixed](bugs/listed-name-is-not-revoked.md). Ran: the name is refused with no restart |
| D30 | [Fixed](bugs/manual-spreads-the-authoritys-key.md) |

## Promises that are back

Tests with a star are new. Each passed at once, so the product had kept the promise.

| Promise | Test |
|---|---|
| W14: an outcome can always be learned | `server::commit_outcome`, `faults::lost_replies` |
| A write-protected backup is read | `a_write_protected_backup_is_verified_restored_and_read` |
| A view sends no reverted write; a bare revert fails alone | `a_reverted_write_is_never_sent_and_a_bare_revert_fails_alone` * |
| So do the wrong kind of tree, and a change after `commit` | `a_call_on_the_wrong_kind_of_tree_or_after_the_commit_changes_nothing` |
| A view reads past the window | `a_view_reads_on_when_its_base_has_left_the_window` |
| 4,000 validators fit six servers of 4 GiB | `four_thousand_validators_of_one_identity_fit_on_six_cores_of_4_gib`, by the account's arithmetic |
| SIGHUP ends no server | `a_server_outlives_a_log_that_cannot_be_written_and_a_hangup` |
| A `Read` ends | `a_read_whose_request_never_comes_is_ended_by_the_server` * |
| TypeScript follows its TLS files | `a new connection has the certificate that the files have by then…` |
| Dropping a fork stops its work | `a_dropped_fork_s_requests_stop_and_one_that_shares_them_goes_on` |
| An adapter's fork survives a crash; `aztec-5` is refused | `a fork outlives the crash of its server` *, `a cluster of the profile aztec-5 is refused` * |
| `proof check --cluster` needs a canonical block | `a_proof_is_valid_only_at_its_own_block_and_only_while_that_is_canonical` |
| A server needs no locked memory or `io_setup` | `a_server_goes_on_where_it_may_neither_lock_memory_nor_read_past_the_page_cache` * |
| A closed store's reads are `unavailable` | `a_proposals_snapshot_is_unavailable_once_the_store_is_closed` |
| `cluster up` refuses contradicting options | `a_reopened_cluster_has_its_blocks_and_its_settings` |
| `status` omits removed servers | `cli::membership` |
| An archive names damage that it cannot mend | `an_archive_with_a_damaged_block_is_not_counted_on` |

W6's two numbers are in the page on limits, and [frozen clients](bugs/frozen-costs-healthy-forks.md) has how far they hold. The other W rows are recorded costs of fixes and features.

## A second reading

Another independent model, which wrote none of it, then read the whole manual against the promises of 0.4.0. It ran nothing. No promise was wholly gone, and every dropped one was stated again. Twenty-six had been narrowed by a fix whose file records that cost. It also found these:

| Finding | Outcome |
|---|---|
| Ten narrowings that are no fix's cost. Two are C2's and C3's exceptions, and one is C13's terminal. The rest are old needs newly stated, or what a partial fix left | They stay, as limits. That a server which is emptied during a migration gets no parts back had no record before this one |
| Eight exceptions that only the journal had, such as the odds of two equal leaps, and a lagging builder's own commit | The manual states them. The product is unchanged. Two edges stay in [the journal](chosen-entries.md) alone: a voter that starts on a wholly full disk, and entries that 0.4.0 left in doubt |
| C2, C3, C4 and C17 were resolved only in part | The texts are completed. A long migration still stops commits by default |
| Sixteen new contradictions. The worst were a lost warning about an archive's history, and a retry of a publish that never ends | The texts are mended. The page on performance has not been measured again |

## A lead that was no bug

An adapter whose head is lost starts anew at the cluster's tip. So does every adapter at its start, the manual says so, and Aztec's synchronizer then unwinds what its source lacks. The cases of `lost-voters.ts` run that.
