# A part that was moved to an older server was never fetched

**Found by** an independent model tester of the spread base.

**How it showed.** A part was added to `holds` of an older server and taken out of its holder's, and the older server was restarted first. It never fetched the part, and
`missing_parts` was empty everywhere. After each former holder had lost its disk, one at a time, no server had the part.

**Cause.** Two mistakes. At its restart the older server saw a higher id that still claimed the part, and wrote `part-N.handed-over`. That file ended only when the taker left
the cluster, so a claim of a few seconds became permanent. And `missing_parts` spoke only of a server's own settings, so a copy that had no holder for a part was nobody's to report.

**Fix.** The file stands only while the taker's last report claims the part (`spread/rebuild.rs`). Silence changes nothing, or a taker's restart would have the lower id fetch the
part each time. And a holder that has heard from every member adds to `missing_parts` the parts that some copy neither has nor is to fetch (`PeerTable::unassigned`). That also shows a voter that was replaced
without its `--holds`, and a holder that was removed.

**Considered.** Reporting only the gaps of a server's own copy. A copy whose only holder is removed would then have no reporter. Servers without parts cannot report, because they do not hear from each other.

**Tests.** The store's `faults`, `spread::moves`: `a_part_moves_to_an_older_server_that_is_restarted_first` and `a_part_that_a_copy_has_no_holder_for_is_reported`.

**Cost.** A cluster that runs with fewer copies than its `copies` says now shows missing parts for as long as it does. A `handed-over` file of 0.2.0 that is wrong goes at the first report.
