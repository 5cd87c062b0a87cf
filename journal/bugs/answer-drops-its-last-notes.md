# An answer lost its last notes without a word

Class 5. Fixed.

**Seen.** Of 11 notes an answer had 8. It lacked a route that was left out, and the attribution.

**Cause.** Notes travelled only in the job's settings, which hold 1 kB.

**Fix.** An answer with its edges takes all its notes from the parsed file. One without has the first few, and says if there may be more.

**Test.** `an_answer_has_all_its_notes_or_says_that_it_may_not` in `cli/tests/end_to_end/planning.rs`.

**Cost.** One more pass over a file's lines as it is read.

**Tried.** Putting the weightiest notes first would change the settings, which go into a job's id. A retry at a peer of the other release would then make a second job.
