# An upload that breaks off after a change of keepers can stay on the list

Class 4. Open.

**Seen.** In three sites of one, b1 restarted while a large file was crossing from a1. Then a1 was lost. The job, which no client had been shown, stayed on the list and could not be read, so `status` and `export --all` exited with 4 until `gridwise recover`. A blackout during the upload does the same. No other job is affected.

**Cause.** The handover could not rule out that a1 and b1 had acknowledged the job, and that a snapshot had then rolled b1 back. So the new keepers took a floor for it, and nothing that is left can reach that.

**Fix.** None. The refusal names `recover`, which lifts the floor and changes nothing else.

**Test.** `an_upload_that_breaks_off_after_a_change_of_keepers_is_on_no_list` in the simulator is expected to fail.

**Cost.** None.

**Tried.** On paper. Dropping a floor that nobody has reached for a while lets one snapshot take a job off the list, if its holder is only cut off. What would do is that the uploader's site stores, with the job,
that it has not yet voted on it, and lists it in no seal until then. That costs a sync before the first vote, and every way in which a keeper comes by a job must clear the mark.
Nor do the sealed answers show that the job was never acknowledged. A handover already gives up on those for which they do (`give_up_on_the_unacknowledged`). Here a1 holds the job, and the only other member of the quorum {a1, b1} is a restarted disk.
