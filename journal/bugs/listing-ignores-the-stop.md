# A listing ran on for over a minute past its time limit

Class 4. Fixed.

**Seen.** On a wheel of 700,000 edges, `--time-limit 5` took 88 s.

**Cause.** The listing's tasks all ran though one had given up, and each scanned the junction's edges before it asked whether to go on.

**Fix.** A listing is now one loop, which asks after each set and ends at the first no. Threads share tiles instead.

**Test.** `a_listing_that_may_not_go_on_spreads_no_second_set` in `steiner/src/components/tests.rs`.

**Cost.** None.
