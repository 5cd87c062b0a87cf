# A fleet that might go back took files whose new lines changed nothing

Class 2. Fixed.

**Seen.** Under `--protocol previous`, a file with `Groups 0`, with a prize on a terminal, or with "prize" in its `Problem` line was taken, and 0.2 cannot read it. So was one with a `#toll` comment that 0.2 takes off the costs.

**Cause.** [The check](new-files-break-the-way-back.md) asked whether the problem was a plain one. But 0.2 refuses the words, whatever they amount to.

**Fix.** The reader says whether it has met such a line, or tolls that 0.2 would read otherwise (`Instance::is_new_kind`).

**Test.** `a_fleet_that_may_go_back_takes_no_job_that_the_previous_release_cannot_read`, end to end.

**Cost.** Those files too wait until the upgrade is complete.
