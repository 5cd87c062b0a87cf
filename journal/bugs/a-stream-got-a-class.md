# A stream got a class, and was dug

Class 1. Fixed. Found by the outside test of files.

**Seen.** That happened with `type` `way` beside nested tags, and with `NA` or `\N` for a blank `highway`.

**Cause.** Any class beat the tags, and there were several lists of blanks.

**Fix.** In a layer with highways, the tags come before a `type`. One function knows a blank tag, class or status. The classes are printed, the rarest first. See [the design](../reading-files.md).

**Test.** `a_stream_is_no_road_whatever_stands_for_its_class` in `crates/maps/tests/imports/statuses.rs`.

**Cost.** A blank that is written as some other word is still a class, and shows in that list.
