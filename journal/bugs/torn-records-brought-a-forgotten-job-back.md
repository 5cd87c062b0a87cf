# One site's torn records brought a forgotten job back

Class 2. Fixed.

**Seen.** By the outside test of histories. A proved job was forgotten while site c was down. After a blackout site b stayed dark, and the record was torn at site a. A quorum showed the job as `optimal` again.

**Cause.** A seal excused a damaged record if any disk had the job's proof. But `forgotten` beats a proof.

**Fix.** It is excused only if the job is forgotten elsewhere, if every keeper is heard, or if the disks that still have the record meet every quorum (`answers/seal.rs`).

**Test.** `no_harm_to_any_record_of_a_site_takes_back_what_the_dark_site_holds`, in the simulator's `tests::spoilt_disks`. The next test there holds the cost down.

**Cost.** In that scene no job is answered until the dark keepers return or an operator runs `recover`, as was already so for a running job's records.

**Tried.** On paper, to refuse only that job. Its floor would have to name the unheard keepers, and be lifted once they have returned without a deletion. Only `recover` lifts floors today.
