# Layers piled up without bound while a majority of a part's holders was down

**Found by** the project's own list of limits. An independent model tester of the spread base reproduced it.

**How it showed.** With two of a part's three holders killed and all voters up, commits went on, and every server kept 301 layers for a window of 4.

**Cause.** By design a layer stays until a majority of each part's copies has folded it. Nothing stopped new ones, so they would fill the disks, or pass the kernel's 65,530 mappings.

**Fix.** The leader refuses blocks with `storage`, and says why and what to do (`check_pile` in `store/pruning/pace.rs`). That begins when a part has no majority of live copies, and over 64 layers outside the window pass the budget for pins.
Whatever else holds folding back, such as a holder that answers and does not fold, it begins at 32,768 layers. Our first bound there [stopped sound clusters](pin-on-larger-server-stops-commits.md). Rewinds and operators' commands pass. It ends by itself.

**Tests.** `blocks_are_refused_while_layers_pile_up_…` in the store's `faults/spread.rs`, and `commits_are_refused_while_layers_pile_up_…` in the command line's `spread.rs`.

**Cost.** A cluster in that state now stops taking blocks, by default after 4 GiB or 16,384 layers. So does a very quick chain whose folding a lagging server holds back for 32,768 layers.

**Considered.** Making `apply` wait, as for a slow disk. Commits would hang with no word of why, and so would the commands that replace the holders.
