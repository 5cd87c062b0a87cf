# A scrap of road beside an exchange made an island of the whole town

Class 1. Fixed.

**Seen.** With a loose path 5 m from the exchange, the plan laid drops across country to it: 1,397 in place of 840. With no exchange, a loose cable beside most sites did the same.

**Cause.** Islands were found before any drop, from each exchange's one nearest piece.

**Fix.** `roads/islands.rs` makes the exchanges' drops first, and keeps every part that they reach. Drops are counted for each part apart, so scraps cannot crowd out the street, and a scrap that no site is nearest to does not make the drop to the street too long. With no exchange, the part that the roads alone would give is kept beside the one that cable gives.

**Test.** `scraps_beside_an_exchange_do_not_make_an_island_of_the_street` and `loose_cable_beside_most_sites_does_not_make_an_island_of_the_street` in `crates/maps/tests/imports/drops.rs`.

**Cost.** A site between two usable parts may have more drops than `--drops`.
