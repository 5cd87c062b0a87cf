# An upload that broke off after a change of keepers stayed on the list

Class 4. Fixed.

**Seen.** In three sites of one, b1 restarted while a large file was crossing from a1. Then a1 was lost. The job, which no client had been shown, stayed on the list and could not be read, so `status` and `export --all` exited with 4 until `gridwise recover`.
A blackout during the upload did the same. So did keepers that were too small for the file, with no restart at all.

**Cause.** a1 answered for the job as soon as its own disk had it. The handover could not rule out that a1 and b1 had acknowledged it, and that a snapshot had then rolled b1 back. So the new keepers took a floor for it, and nothing that was left could reach that.
Small keepers listed any job whose name they had heard.

**Fix.** Nothing is acknowledged until two sites have the file. So a keeper neither votes for a job nor lists it until its record says that a second site has had the file (`truth/upload.rs`). It learns that from an offer from abroad, or from a summary, a vote or a floor.
Votes and lists go by the same synced record, so to a poll or a handover such a keeper is one that has yet to store the job. `answers::model` covers the rest as it stands.

**Test.** `an_upload_that_breaks_off_after_a_change_of_keepers_is_on_no_list` and `keepers_that_are_too_small_for_a_file_list_no_upload_that_broke_off`, in the simulator. For slow disks, `a_slow_disk_is_not_kept_busy_with_a_record_that_no_vote_can_rest_on` and the test after it.
`answers::model::uploads` plays the real `Job` of two or three keepers through every interleaving of one upload with syncs, up to three restarts and torn files: 54,000 states in 2 s.
No keeper lists the job until two sites have had the file, one that has voted lists it from then on, and all vote in the end. It catches a keeper that answers at one site, and one that answers before its record is synced.
It has no clock, so the wait of a slow disk is left to the simulator, as are version 9 and resumed jobs.

**Cost.** In the uploader's site, one more write of the record and one more summary. A disk whose small writes have lately taken over 0.4 s is spared the first write: it gets nothing of a new job until a second site has the file, or 0.4 s have passed.
If the file takes longer to cross, and that site's vote is needed, as in a fleet of two sites, the submission waits for both writes. On slow disks it may then be refused once, and must be repeated. A job that ends at once waits for two writes too, as it always has.
Records and summaries of version 10 have one more field, and records without it are read as before.
While the fleet speaks version 9, keepers answer as they did. A job whose file has reached two sites and is then lost in both stays on the list, since it may have been shown.

**Tried.** At first every uploader wrote its record twice. In two sites with syncs of 1 s a submission took 4 s and not 2, and with 1.7 s it was refused.
Holding only the record back, for as long as a client waited, left ledgers with no record after a crash, which a boot takes for damage.
Holding all writes back on every disk failed `one_healthy_peer_finishes_what_is_submitted_to_sick_ones`: the uploader died of one job after 0.17 s, with the only copy of the next in its memory. That had not been acknowledged, but a fast disk would have kept it.
On paper: dropping a floor that nobody has reached for a while lets one snapshot take a job off the list, if its holder is only cut off. A second round of votes before each acknowledgement would cost every submission a round trip and a sync.
