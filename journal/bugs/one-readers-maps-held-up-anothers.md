# One reader's maps held up another's

Class 5. Fixed. Found by the outside test of callers.

**Seen.** A reader asked for 60 maps of a country and left. The next reader waited until all were drawn.

**Cause.** All drawings waited in one line, and none asked whether it was still wanted.

**Fix.** Each credential has one place in that line. A map that nobody has asked for in 30 s is passed over, until it is asked for again.

**Cost.** None.

**Test.** `a_reader_waits_for_one_map_of_another_and_none_is_drawn_for_nobody` in `peer`.
