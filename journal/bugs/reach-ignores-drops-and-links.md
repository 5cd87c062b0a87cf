# With a reach, an exchange's drop and a link served nobody

Class 5. Fixed.

**Seen.** A site 10 m from the drop of the exchange "did not pay".

**Cause.** Only roads and existing cable were cut at the rims of circles.

**Fix.** Links, and the drops of exchanges and of sites that cable may pass through, are cut there too. The drops of other sites [have a tip](a-neighbours-drop-serves-nobody.md).

**Test.** `the_drop_of_an_exchange_serves_the_sites_within_its_reach` in `crates/maps/tests/imports/drops.rs`.

**Cost.** None.
