# Features, attributes and names of layers were passed over without a word

Class 1. Fixed.

**Seen.** A line with `kind=cable` among sites was skipped. A layer's `revenu` was not named, and its `serve ` with a space not read. `FILE:LAYER` was ignored for GeoJSON. Costs in € and $ were added up. A twin was renamed to an id that another site had. Strays among routes, and two layers of one name, had been mended already.

**Cause.** A `kind` alone marked a feature as a plan's, and layers lacked checks that sheets had.

**Fix.** A plan's feature is known by its other attributes too. A layer's unread attributes are named as a sheet's are, and names are compared without their spaces. An unknown layer and a second currency are refused. New ids are made unique, and control characters are taken out of a feature's name.

**Test.** `no_feature_attribute_or_layer_is_passed_over_without_a_word` in `crates/maps/tests/imports/formats.rs`.

**Cost.** None.
