# Recovered peers were never ready, and could not retire the site that was lost

Class 4. Fixed. Found by the outside test of the operator's tools.

**Seen.** All disks were lost, and one site for good. After `recover` the others took jobs, but failed `/readyz`, and `site retire` exited with 4 for ever. So it went in a new fleet whose third site never came, and when a fleet's first site was lost while the next were still copying.

**Cause.** Disks that had never been filled waited for every site in use. The retirement that would end that wait needs keepers that have caught up.

**Fix.** The peer at which a recovery succeeds counts as filled, as after a blackout, [unless it was refilling from a healthy fleet](a-needless-recovery-ended-a-refill.md). It is ready once it holds what its neighbours do, and they follow.

**Test.** `empty_peers_that_were_recovered_get_ready_and_can_retire_the_lost_site` in the end-to-end `recovering.rs`.

**Cost.** If that peer restarts before it has caught up, `recover` may have to be repeated.
