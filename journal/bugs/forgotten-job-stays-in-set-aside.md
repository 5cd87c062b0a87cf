# A forgotten job's file stayed in a folder of records that had been set aside

Class 5. Fixed.

**Seen.** A peer that had once set its records aside still held a job's whole file there, 15 s after `forget`.

**Cause.** Nothing ever deleted from that folder.

**Fix.** When the store deletes a job's file, it deletes the job's records from every such folder. Each boot repeats that for the jobs that were forgotten earlier.

**Test.** peer, `store`: `a_forgotten_jobs_file_goes_from_what_an_earlier_build_set_aside`.

**Cost.** None.
