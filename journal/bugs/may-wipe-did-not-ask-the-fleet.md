# `may-wipe` never freed a leaf, and a new peer denied that a machine existed

Class 5. Fixed. Found by the outside tests of the operator's tools and of clients' histories.

**Seen.** While one file was in one site, it said no for every leaf, even one without that file. A peer that had just started empty answered 400, "no machine is called", which no client repeats.

**Cause.** An inventory asked no leaf, and whoever was not heard might hold anything. Names were looked up in the peer's own list.

**Fix.** The named machines are asked too. A name is unknown only after a quorum has been heard and its lists taken in. Until then the answer is 503, or waits.

**Cost.** A misspelt name gets 503 from a peer without a quorum.

**Test.** `an_inventory_hears_the_leaves_that_it_is_about` in `crates/sim/src/tests/copies.rs`. `a_peer_that_has_yet_to_meet_the_fleet_denies_no_machine` in the end-to-end `wiping.rs`.
