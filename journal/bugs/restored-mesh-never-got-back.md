# A fine mesh whose root was restored did not get back to its bound

Class 4. Fixed.

**Seen.** On [nine machines with deaths](../runs/eight-core-machines.md), `optional-demanding` stayed at a gap of 0.05% for 60 s. That run was not traced, so this is only its likely cause.
A small mesh that was saved within 20 of its optimum came back 18,000 short, and was still over 100 short when its sweeps ran out. A cold root does better than that in three rounds.

**Cause.** Saved cuts lack the arcs that had been ruled out. A new LP has those again, so most cuts leak and are dropped. Its values were saved too, and its steps were as small as they had been at the end.

**Fix.** A root that is swept is not saved, and ignores one that was. A death costs its rounds, but not the reductions or the best tree.

**Test.** `a_root_that_was_saved_late_gets_as_far_as_a_cold_one`, in `steiner/src/lp/cut_lp/sweeping/tests.rs`.

**Cost.** Up to a whole root after a death or `--resume`: about 30 s on one thread for 200,000 edges, and more on a larger mesh.
