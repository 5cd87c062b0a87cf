# Forgetting a resumed job deleted the search of a site that was away

Class 2. Fixed.

**Seen.** By the outside test of the core, in two ways. A site that was cut off searched a job on, while the rest cancelled and resumed it. They then forgot the middle job of a line of three. Or they forgot the first, and took 2,000 other jobs. After the heal the site deleted its ledgers, and the last job never got their nodes.

**Cause.** Progress was handed only to the very next job, and deleted once that one had none, even if it was merely forgotten. And a forgotten job passed for the last of its line if this peer knew of no successor, though catching up brings jobs in the order of their ids.

**Fix.** Progress goes to the first later job that is not forgotten (`truth/lineage.rs`). Where a line seems to end in a forgotten job, a peer that has anything to lose first asks the keepers whether it goes on (`answers/line_ends.rs`).

**Test.** `late_progress_passes_over_a_forgotten_job_in_the_middle_of_a_line` and `a_site_that_hears_of_a_deletion_before_the_successor_keeps_its_progress_for_that`, in the simulator's `tests::resuming`.

**Cost.** A stopped job's plan and ledgers go up to a beat and a round trip later, and stay while the keepers are out of reach. One canvass a beat serves all such jobs.

**Tried.** On paper, to wait until the peer has caught up with its neighbour. That one may be catching up too.
