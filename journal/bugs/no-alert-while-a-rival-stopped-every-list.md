# No alert fired while an old machine's return stopped every list

Class 5. Fixed. Found by the outside test of the operator's tools.

**Seen.** Empty peers were recovered, and so founded a fleet. One old machine then returned. Lists and names were refused until the next `recover`, but `gridwise_keepers_quorum` was 1.

**Cause.** A list needs a quorum of every founding, and the metrics, the log and `status` went by the best one.

**Fix.** They go by the worst. The second `recover` is still needed, since an operator's word holds only for the keepers that were known then.

**Test.** `a_fleet_that_can_list_nothing_reports_no_quorum` in the end-to-end `recovering.rs`.

**Cost.** None.
