# A region that fell into many pieces showed a bound of 0 for minutes

Class 4. Fixed.

**Seen.** A million premises with backhaul showed none at 148 s, though its largest pieces were nearly proved.

**Cause.** Among sites the whole has no bound until every piece has had one checked. Each thread kept its own queue of pieces, and took its newest task first. So some pieces waited long, and a check beside one waited until the pieces ran out.

**Fix.** One queue (`steiner/src/presolve/turns.rs`). A piece with no bound goes first, and then the one that has had the least work for each edge. Only a few plain pieces race at once, since at one pace 60 of them took three times the memory. A turn's checks and heuristics come before the next turn.

**Test.** None of its own. It was seen to be mended on that map.

**Cost.** On one thread, a small hard piece now waits for the large ones. Large pieces with sites all race at once. While small ones did too, 60 with a few prizes each took 826 MiB, and they now take 334.
`few_small_pieces_race_at_once_and_one_that_never_ends_starves_no_large_one` holds the order of the turns.
