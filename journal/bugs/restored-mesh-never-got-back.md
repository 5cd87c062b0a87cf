# A fine mesh whose root was restored did not get back to its bound

Class 4. Fixed.

**Seen.** On [nine machines with deaths](../runs/eight-core-machines.md), `optional-demanding` stayed at a gap of 0.05% for 60 s. That run was not traced, so this is only its likely cause.
A small mesh that was saved within 20 of its optimum came back 18,000 short, and was still over 100 short when its sweeps ran out. A cold root does better than that in three rounds.

**Cause.** Saved cuts lack the arcs that had been ruled out. A new LP has those again, so most cuts leak and are dropped. Its values were saved too, and its steps were as small as they had been at the end.

**Fix.** A root that is swept is saved only until it rules out arcs. If one saved cut leaks all the same, as those of release 0.3 may, it starts cold.

**Tests.** `a_root_that_was_saved_late_gets_as_far_as_a_cold_one` and `a_root_that_was_saved_before_it_ruled_out_arcs_goes_on_from_its_bound`, in `steiner/src/lp/cut_lp/sweeping/tests.rs`.

**Cost.** A death or `--resume` still loses the rounds after the first that rules out arcs, which are [over half of a root](../mesh-rounds.md#saving-the-root).
