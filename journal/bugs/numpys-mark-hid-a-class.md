# numpy's mark hid a class

Class 1. Fixed. Found by the outside test of the clients' fixes.

**Seen.** Tariffs under `# class` were refused, and so was a sheet whose title had a comma. Roads under `# class` lost their classes, and with them their prices.

**Cause.** The mark was dropped only once the headings had been found, and only before a column of a fixed name.

**Fix.** Headings are found with or without it, and it is no part of a line's attribute. A comment above commented headings is a title.

**Test.** `numpys_mark_is_no_part_of_an_attribute` and `numpys_title_may_have_a_comma` in `crates/maps/tests/imports/exports.rs`.

**Cost.** An attribute that a road lacks is looked for twice.
