# A tariff for a street that the map lacks was refused

Class 5. Fixed. Found by a comparison with 0.4. It was in no release.

**Seen.** `track,High Street,never` under `class,name,price` was refused on each map without that street, though one sheet serves many maps.

**Cause.** [The fix for a rate card's labels](a-tariffs-label-turned-it-off.md) asked only whether some road here has the value.

**Fix.** The sheet decides (`price/labels.rs`). A card labels all its rows, and few roads have a price of their own. So `name`, `ref`, `id` or `code` picks out roads if no row for drops has one, and some row is an exception to a plain one,
or the values are few and look like streets or roads' numbers. [It is not enough that they are few](a-cards-few-labels-turned-their-rows-off.md).

**Test.** `a_tariff_for_a_road_that_this_map_lacks_prices_nothing` in `crates/maps/tests/imports/pasted.rs`.

**Cost.** A sheet that a card could not be told from is still refused: [see what is left](a-label-like-a-street-turns-a-tariff-off.md).
