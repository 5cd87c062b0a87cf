# After `site add`, an answer that only one site held was labelled `by_quorum`

Class 5. Fixed.

**Seen.** A fleet of one peer proved a job, `by_one_site`. A second site was added, whose peer never stored it. The job then read `by_quorum`.

**Cause.** A job's record says that it is settled, but not by how many sites. The label came from the present number of sites.

**Fix.** A peer restarts when the sites change. If the keepers on its disk are those of one site while the fleet has more, it takes none of its jobs for settled. The first gateways then poll each again, as for any job that has just ended.

**Test.** `an_answer_of_one_site_is_acknowledged_again_when_the_fleet_grows` in `crates/sim/src/tests/quorum.rs`.

**Cost.** Those answers are refused from the restart until a second site has stored them, and each job's record is written twice more.

**Tried.** A count of sites in each record would change its format, and the records that exist would still lack it.
