# Forgetting a resumed job deleted what a leaf had searched while it was cut off

Class 2. Fixed. Found by the outside test of the core.

**Seen.** A leaf searched 18,000 nodes alone, while the rest cancelled, resumed and forgot the job. It restarted and came back. The successor never got those nodes, and the leaf deleted them.

**Cause.** A leaf hands no codes to a running successor, since its parents fetch the stopped job's ledgers and hand them on. But they fetch none of a job whose progress they have deleted.

**Fix.** Once a forgotten job's ledgers have come to rest, a leaf hands on their codes too, unless a neighbour has offered the same ledgers (`truth/lineage.rs`). It then reports them like its own.

**Test.** `what_only_a_leaf_has_finished_of_a_forgotten_job_reaches_the_running_successor` in the simulator's `tests::heirs`.

**Cost.** Such a leaf reports a whole ledger to its relay until those paths are finished. So does one that restarted between the stop and the deletion, since it remembers no offer. That traffic stays within a site, and was not measured.

**Tried.** On paper, to keep the ledgers at every leaf until the successor stops. That would not have them while it runs, and a forgotten job's plan would stay on hundreds of disks.
