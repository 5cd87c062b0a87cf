# Two drops that met on a road were one cable

Class 1. Fixed.

**Seen.** Where two sites' drops met on a road that was not laid, the plan had one drop of both lengths, and gave it to the farther site. The outside fuzzer's check of whose a drop is showed it, among false alarms.

**Cause.** A run went on while its class and its price stayed the same.

**Fix.** A run of drops ends with its stretch. Each keeps its site, also once that road is banned.

**Test.** `two_drops_that_meet_on_a_road_are_two_cables` in `crates/maps/tests/imports/laws/drops.rs`.

**Cost.** None.
