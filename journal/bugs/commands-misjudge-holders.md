# Four commands misjudged holders

**Found by** an independent model tester.

**How it showed.**

- After `admin remove 2 --drop-parts`, `admin drain 3` said that server 3 could be stopped too, which would halt the chain.
- `admin revoke node-2` then told the operator to remove server 2 first.
- An `admin remove` or `replace-voter` that was refused left its server emptied and retired, and `status` no longer listed it as a holder.
- On a whole base, `admin set copies=1` asked nothing. The first holder to start then took the place of three voters' bases.

**Cause.** The map did not tell a holder that may be destroyed from one that is being emptied. The move comes before the other checks. And only a map with holders was taken to have copies.

**Fix.** The map marks a holder as given up. A refusal takes the retirement back, though a mistyped command still moves the data first. Fewer copies than voters must be confirmed.

**Test.** In `cli::operating_holders`: `a_holder_whose_extents_were_given_up_…`, `a_server_whose_removal_is_refused_…` and `fewer_copies_than_the_whole_bases_…`.
