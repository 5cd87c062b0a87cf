# A fleet stopped a job at a wider gap than was asked for

Class 5. Fixed.

**Seen.** With `gap=0.0000006` a job ended at a gap of 0.00000098.

**Cause.** The API rounded the gap to the nearest millionth, and `solve` had a conversion of its own.

**Fix.** Both use `gap_ppm` (`peer/src/loader.rs`), which rounds down and keeps a whole millionth whole. Less than one asks for the proof.

**Test.** `a_gap_is_never_rounded_up_and_a_whole_millionth_is_kept` there.

**Cost.** The gap goes into a job's id. So if 0.2 would round it up, a submission that is retried across the upgrade makes a second job.
