# A lone survivor may lack a job that had just been acknowledged

Class 2. Cannot be fixed.

**Seen.** In one run of `one-leaf-survives`, 59 of 60 peers were wiped 1.2 s after a job was acknowledged. The machine's disk was busy, and the last leaf did not have the file yet. The promise is that every search ends if one peer survives.

**Cause.** A job is acknowledged once a quorum of keepers has synced it, which may be two disks in two sites. The other peers fetch it meanwhile, usually within a second.

**Fix.** None is possible. To outlive all but *any* one peer, a job must be on every disk before it is acknowledged. A peer that is cut off looks just like one that is dead, and may be the survivor. So the fleet could take no job while one machine is away, and it also promises to take jobs while a whole site is. What is promised instead can be seen from outside: a peer that passes `/readyz` holds all that its neighbours held a few seconds before.

**Test.** sim, `storing`: `a_job_outlives_all_peers_but_any_one`, which is expected to fail.

**Cost.** A client that sends the same submission again makes the same job, so nothing else is needed to bring it back.

**Tried.** Waiting only for the peers that look alive would mend that one run and not the promise. It would also make every submission as slow as the slowest of 900 disks.
