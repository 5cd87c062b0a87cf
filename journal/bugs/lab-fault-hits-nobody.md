# A scenario passed though its fault had found no victim

Class 5. Fixed.

**Seen.** `pick 1 of leaves` and `kill`, in a fleet with no leaves, ended with exit code 0 and no death. So a scenario that aims at a role would test nothing once the roles changed.

**Cause.** A draw took as many peers as there were, and a harm did nothing for none.

**Fix.** A step that draws peers, or harms those that are picked, fails the run if it has none in any play of its script. One play of many may find none, since scripts take each other's victims.

**Test.** `a_fault_that_finds_nobody_fails_its_scenario_unless_that_is_expected`, in `crates/cli/tests/lab.rs`.

**Cost.** None.

**Tried.** Failing a kill whose victims were picked but dead already. Two scripts can draw the same peer at once, so that would have failed `random-kills` now and then.
