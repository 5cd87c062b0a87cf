# A job whose every record is torn may drop out of the list of lost jobs

Class 5. Open.

**Seen.** Seed 7100386665, at a2b56a41. The only two records of an acknowledged job were torn at 4.07 s, and deleted at the next boot. The fleet still listed the job as lost at 21.9 s. Then all three disks were torn at least twice more, and at 38.95 s the list was empty.

**Cause.** No disk had the job's record after 5.2 s. Whether an intact record of the keepers still named the job is not known, so the fault may be the fleet's or the check's.
