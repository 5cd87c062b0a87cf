# A line is dug whatever its `class` says

Class 1. Open.

**Seen.** Lines with `class=Vehicle Ferry`, `class=transit`, or imposm's `class=route` and `type=ferry`, are dug with no question: 2,020 for 4,020.

**Cause.** `class` is our own column, whose values are the planner's words. Only those of rivers, railways and a few more are known to be no roads.

**Meanwhile.** Give `--dig class!=VALUE`, or a tariff of `never`.

**Tried.** To ask about a `class` that is neither OpenStreetMap's nor priced, as is done for `type`. That mended these files, but 27 tests of imports then failed, on questions about words such as `street` and `lane`.
Planners' own layers would be asked about as often, so it needs an upgrade step too.

**Test.** The expected failure is in `a_class_that_is_neither_known_nor_priced_is_asked_about`, in maps.
