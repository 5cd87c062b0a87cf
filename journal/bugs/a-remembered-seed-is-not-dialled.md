# After a blackout, peers at new addresses did not call the one seed that was up

Class 5. Fixed.

**Seen.** Of 29 peers that came back at new addresses, up to all refused every job for over 15 s, and some for 45. The peer that their `--join` named was up throughout.

**Cause.** A peer that is alone is its own gateway, and did not dial a seed that its roster remembered. It drew two of all the silent addresses at each beat, so the one that worked came up every 15 s on average.

**Fix.** It dials every seed that is not alive, remembered or not (`overlay/discovery.rs`).

**Test.** `a_peer_that_has_moved_finds_its_seed_among_any_number_of_dead_addresses`.

**Cost.** A few more calls to seeds that are dead.
