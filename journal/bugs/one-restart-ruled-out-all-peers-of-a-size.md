# A job that outgrew one machine before and after its restart was set aside

Class 2. Fixed.

**Seen.** By the outside test of the operator's tools. Another machine of the same size, which could solve it, was down for a minute and never tried.

**Cause.** Two peers' words rule out all that are no larger, and a peer was named by its boot.

**Fix.** It is named by its disk, and counts once even if its `--memory` has changed (`truth/fit.rs`).

**Test.** `two_boots_of_one_machine_do_not_speak_for_all_of_its_size`, in the simulator's `absences.rs`.

**Cost.** A restart with the same `--memory` no longer gives a machine another try at that job. `resume` does.
