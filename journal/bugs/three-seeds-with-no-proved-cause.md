# Three rare seeds of the simulator break a promise, with no proved cause

Class 2. Open.

Each cause is read from the transcript, and is not confirmed by a fix.

| Seed | At | Seen | Likely cause |
|---|---|---|---|
| 7100576922 | d47904fd | A job is cancelled, though no client asked for that | A revoked user or machine did. The only keeper was restored from a backup that lacked the revocation. `Intruders::damaged` does not revoke again while any other machine has it |
| 7100574447 | d47904fd | A sound job is set aside as failed | Two peers of three kept panicking on it, and the third was cut off. They are a quorum (rule 14). Their sickness had ended 7 s before |
| 7100478965 | d47904fd | A peer writes less progress over more | Not known. It is a resumed job, just after a boot from a torn disk. The peer had lost the predecessor's record, and stored the job's record, plan and file again |
