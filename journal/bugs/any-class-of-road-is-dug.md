# A line was dug whatever its `class` said

Class 1. Fixed.

**Seen.** Lines with `class=Vehicle Ferry`, `class=transit`, or imposm's `class=route` and `type=ferry`, were dug with no question: 2,020 for 4,020. So was `highway=ferry`, and cable with `class=geplant` was free.

**Cause.** `class` is our own column, so it counted as read. But its values are the planner's words, and only those of rivers, railways and a few more were known to be no roads.

**Fix.** A column is read only as far as its values are. A class that is neither one of ours nor named by a tariff is asked about, as under `type` before. `highway` says by itself that a line is a road, so only a value that says otherwise is asked about there.
Roads that all have one class are not: whoever gives them as roads has said what they are. Cable is, since a file of only planned cable has one class too.

**Options that lost.** To add `street`, `lane` and their like to the known classes would have spared most of the thirty tests whose fixtures now answer `--dig all`. That is how the lists of 0.5 began.
To pass a class that contains a known word passes `Winter road`.

**Test.** `a_class_that_is_neither_known_nor_priced_is_asked_about`, in maps.
