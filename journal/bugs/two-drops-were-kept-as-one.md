# Where drops overlapped, the metres of `compare` did not add up

Class 1. Fixed. Found by the last check of 0.6.

**Seen.** In the guide's first example, the old drops with those added and less those dropped were 95 m more than the new ones, of 13,116.

**Cause.** A cable was kept wherever any cable of the other plan lay within 3 m. So two drops side by side were both kept, where the other plan had one.

**Fix.** Stretches are paired off, the nearest first, and each stands for one other (`plan/surplus.rs`). What is left over is added or dropped, in the table and on the map.
To put the difference into the table, as for costs, would have been shorter. But the map would then have disagreed with it, and a road that only changed its class would have counted as dug.

**Cost.** One more search of the cables that are not the very same. Between two imports, up to 3 m at a road's corner still counts as kept.

**Test.** `two_drops_along_one_are_not_both_kept` in `crates/maps/tests/imports/gate.rs`.
