# `saves --drop ""` deleted a saved run

Class 2. Fixed.

**Seen.** With a shell variable that was not set, the only saved run was deleted.

**Cause.** The start of a name will do, and every name starts with nothing.

**Fix.** An empty name is refused.

**Test.** `an_old_run_stays_until_its_user_drops_it`, in `crates/cli/tests/end_to_end/saves.rs`.

**Cost.** None.
