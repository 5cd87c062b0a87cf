# A job whose record was lost on every disk stopped the list

Class 2. Fixed.

**Seen.** In three sites of one, the record of one job was torn on all three disks during a blackout. Every other job could be read by its id, and new ones were taken.
But the list was refused, and with it names, `status`, `restore` and `export --all`, until `gridwise recover`.

**Cause.** The keepers know that they have lost a job, and keep a floor for it. An entry of the list has the job's name and what it resumes, and no disk has those any more.
The same came of a job that was handed over as a floor, if its holders were lost before its record had been copied.

**Fix.** The list names such jobs apart, by their ids (`Reply::PartialList`, and `lost` in the API). A keeper does the same for a floor that it has made no step towards in 10 s. `status` and `export --all` do their work for the others, name each lost job, and exit with 4.
A name is looked up with a warning. If it is that of a stopped job it is refused, with the id: the lost job may have resumed that one, and have shown a better answer.

**Test.** `a_job_whose_record_every_disk_has_lost_leaves_the_others_on_the_list` and `a_job_of_which_only_the_floor_is_left_is_named_apart_until_a_holder_returns` in the simulator, and `a_job_whose_record_is_torn_on_every_disk_is_named_as_lost_and_stops_no_command`, end to end.

**Cost.** A client must ask for such a list, with `?with_lost=true`. One that does not is refused as before, and told of the parameter: it would pass `lost` over, and `export --all` of 0.2 would report success.
A peer that is still catching up names no job as lost, and refuses as before. A job whose holders are only cut off is named as lost until they return.

**Tried.** On paper, an entry with no name, which any client would try to read. But an old client would then take the name for that of an older job, and say nothing.
