# A fleet of 54 can refuse reads for 20 to 26 s after a large blow

Class 5. Open.

**Seen.** In the check of the promises with seed 522992089. In `thin-links`, on 10 Mbit/s with 1% loss, reads were refused for 25 s after a pause of 18 peers and for 20 s after a blackout. In `sites-wiped-in-turn`, on saturated cores, it was 26 s. The promise is 15 s (P20). Nothing was lost, and no operator was needed.

**Cause.** Not traced. The keepers changed twice each time, and the reads that did succeed took nearly their 3 s, so the links or cores were probably full. The blackout is a cost of [the new seal](old-disk-takes-a-read-back.md): before it, that seed held there.

**Fix.** None yet.

**Test.** None in the test suite, since it takes 54 real peers. `scenarios/promises/thin-links.toml` and `sites-wiped-in-turn.toml` play like faults.

**Cost.** None.
