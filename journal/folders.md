# Folders by job, and the tools apart

## Problem

`replica` had 58 modules at its top and `server` 51, nearly all loose files. A comment in each `lib.rs` gave their order, but a list of the files showed no design. The command line's crate also held the Aztec socket and the timings, and the test tools stood among the product's crates.

## How the folders were chosen

A script gave each module's depth in the graph of imports: 17 levels in `replica` and 14 in `server`.

| Option | Verdict |
|---|---|
| A folder for each feature, such as backups or revocation | Each feature has plain data near the bottom and a task near the top, so the folders would import each other |
| **A folder for each run of levels that has one job** | Kept. Six new folders in each crate, and no logic had to move |
| Crates, as for the store | Several higher modules add methods to the server's `Node`, which another crate cannot |

`peer`, `raft`, `admission` and `monitor` each already had one job and one place in the order, so they stay at the top.

The `imports` test compared only the modules at the top, so the move would have hidden most imports from it. It now also checks the inside of each folder whose `mod.rs` only lists modules.

## The socket and the timings

Both ran on the command line's `Target`, which is an embedded store or a cluster behind one set of calls. It needs the code that opens and upgrades a store, and that needs the progress bars. Those became the crate `access`, in place of a second `Target` for each. The socket is handed the future that stops it, since signals belong to the program.

`bench`, `chaos` and `timings` are under `tools/`, and remain subcommands of the one program.

## Cost

The sources had 1,453 test functions before and after. No public name changed, and the manual names only whole crates as log targets. A log line's target now includes its folder.
