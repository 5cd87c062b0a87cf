# A name led to an earlier job, and `export --all` left jobs out, if the first peer was cut off or empty

Class 1. Fixed.

**Seen.** With the first peer of `--peer` cut off, `submit q3.stp && result q3 --wait` printed last week's q3, with exit code 0. `result NAME` went back from an optimum to the stopped job
that it had resumed (`name-gives-stale-answer`, `stale-list-shows-a-worse-tree`). `export --all` saved some jobs or none, and exited with 0 (`export-all-misses-jobs`, `empty-peer-lists-no-jobs`).

**Cause.** A read by id asked a quorum, but the list of jobs was whatever one peer had heard of. Every command that takes a name looks it up in that list, and a client fails over only on a refusal.

**Fix.** The list is a *canvass*: one round of questions to the keepers, who answer with the marks of their jobs, as in a handover. At each keeper a job is absent, stored or forgotten. It is at a stage for the fleet
if a quorum has come that far, and every quorum has a keeper that has come no further (`answers/listing.rs`). A job between two stages is asked about again, and only that job, so a busy fleet cannot starve the list.
A peer that has no quorum, or has yet to hear the name of a listed job, refuses, and the client asks the next. A new fleet chooses its keepers for its first list, since nobody else can vouch that it is empty.

**Test.** `a_peer_that_is_cut_off_or_empty_lists_nothing` in `crates/sim/src/tests/quorum.rs`. The simulator's check `changes` and the history's `lists` hold every list against all earlier replies, and the simulator catches the planted `ListsOwnCopy`.

**Cost.** A list takes a round trip to the keepers. Without a quorum no name can be used, even with `--without-quorum`: the refusal gives the ids that one peer has heard of. While two foundings are unmerged, the list needs a quorum of both.

**Tried.** To list whatever any keeper of a quorum holds is simpler. But it shows a job that only one disk has, which a later list may lack. To trust a peer that is ready is no fix: it stays ready for seconds after it is cut off.
