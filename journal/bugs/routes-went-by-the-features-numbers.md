# Routes joined the wrong towns, if a layer's ids were not called `id`

Class 1. Fixed.

**Seen.** Towns with the property `town_id`, from 1 to 3 but not in that order, and a sheet of routes that named them so: "optimal" at 300, for 700.

**Cause.** A feature with no `id` goes by its number, and those were the same numbers. A sheet with no such column is refused.

**Fix.** If some property has the features' numbers in another order, a route or an existing cable with no line of its own is refused. With other numbers, it already failed at the first that no town has.

**Test.** `routes_name_no_towns_by_their_numbers_if_a_property_has_those_in_another_order`, in `crates/maps/tests/imports/readers.rs`.

**Cost.** Towns that really go by their numbers, and have such a property, need a property `id`. At first that hit every layer with a `rank` or a `priority`. Those, an `order` and a `phase` name no town, and are let through.
