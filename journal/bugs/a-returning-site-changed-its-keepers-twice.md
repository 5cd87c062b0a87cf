# While a large site returned, its relays were made keepers and then replaced again

Class 5. Fixed.

**Seen.** In `sites-wiped-in-turn`, one wipe was often followed by two or three changes of the keepers. Each made every poll begin again, so a busy fleet refused until the last was over.

**Cause.** The keepers of a large site are leaves. But a site of which only 16 peers had been heard yet passed for a small one, whose keepers are its first five. Once the rest were heard, those were gateways and relays, and gave way.

**Fix.** New keepers are drawn from the lower half of the site as it was lately, with the peers that have been silent for under 25 s (`upper_half` in `overlay/links.rs`).
A first gateway whose own disk was wiped may not know of those yet, and can still choose badly once.

In the simulator, a site of 18 was wiped eight times, with every message up to 1 s late. The epochs fell from 23 to 17, and the refused reads from 167 of 576 to 74.

**Test.** `a_large_site_that_looks_small_for_a_while_changes_its_keepers_once`, in `sim/src/tests/starved.rs`.

**Cost.** None. The choice of keepers is a hint.

**Tried.** In the same runs, proposing nothing until no peer had arrived for 1.5 s gave 13 epochs, but later ones, and 130 refusals. Waiting three times as long before a spare takes a place gave 21 and 136.
Either would also leave the keepers longer without their margin.
