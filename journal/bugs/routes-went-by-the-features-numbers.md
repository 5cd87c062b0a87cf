# Routes joined the wrong towns, if a layer's ids were not called `id`

Class 1. Fixed.

**Seen.** Towns with the property `town_id`, from 1 to 3 but not in that order, and a sheet of routes that named them so: "optimal" at 300, for 700.
With ids that start at 0, or have gaps, a sheet of a few existing cables made the wrong routes free.

**Cause.** A feature with no `id` goes by its number, and those were the same numbers. A sheet with no such column is refused.

**Fix.** A sheet of routes or of existing cable is refused if some property numbers the towns, has every id that the sheet names, and has one of them for another town (`table/rivals.rs`).
At first only a property with just the features' numbers counted, and a sheet that names few towns slipped through.

**Test.** `routes_name_no_towns_by_their_numbers_if_a_property_has_those_in_another_order` and `a_few_routes_name_no_towns_by_their_numbers_if_a_property_has_those_for_others`, in `crates/maps/tests/imports/readers.rs`.

**Cost.** Towns that really go by their numbers, and have such a property, need a property `id`. At first that hit every layer with a `rank` or a `priority`. Those, an `order` and a `phase` name no town, and are let through.

**Tried.** A rule with no list of words. To refuse every sheet that names towns with no `id` would refuse files that were read rightly, and nothing but its name tells a rank from an id.
