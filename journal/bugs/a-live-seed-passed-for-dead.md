# Empty peers said that there were no jobs, beside a live seed that held them

Class 2. Fixed. Found by the outside test of the operator's tools.

**Seen.** New machines started with a new release before the old ones were restarted. They founded a fleet, and listed nothing. So did wiped peers beside one that had missed a machine's revocation, and `export --all` exited with 0.

**Cause.** A founding passes over one dead entry of `--join`, or a dead minority. The host drops such a seed's messages, so to the protocol it was dead.

**Fix.** The host reports each address that refuses its call, or whose message it turns away. Such an entry is not passed over.

**Cost.** A new fleet whose `--join` names a peer of another fleet waits for `recover`.

**Test.** `empty_peers_found_no_fleet_beside_a_seed_of_another_release` in the end-to-end `upgrades.rs`, and `empty_peers_found_no_fleet_beside_a_late_seed` in `late.rs`.
