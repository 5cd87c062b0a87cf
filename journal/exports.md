# An export's tree is verified, and its proof is sealed

## The problem

A fleet was the only home of a quarter's answers, and `forget` was for good. A job should be able to leave as a file, and come back:
to the same fleet, or to a new one after a disaster.

But `optimal` is a promise. If any file that says so became an optimal job, the promise would rest on whoever last had the file.

## Options

| | |
|---|---|
| Copy a data directory | Its records name the old fleet's keepers, and a forgotten job's tombstone beats them |
| Submit the file again, with its tree as a start | Always right, and may take thirty hours |
| Take the file's word | Instant, and one edit makes a false `optimal` |
| Put the certificate in, and check it | Right and independent. Most jobs have none, and one may be gigabytes |
| **Seal it with the fleet's secret** | Instant in the fleet that proved it. Anywhere else it falls back to the second, unless an admin vouches for it by name |

The seal is a keyed BLAKE3 hash of the record and the instance. Every machine has that key, so a stolen one and an admin's token together could forge it.
The tree is checked against the instance in every case, and all that follows from the file is worked out again.

**A restored job has a new id.** Its old one may be a tombstone, which must stay (rule 7), or may live on under other keepers on a disk that has yet to return.
So restoring is a submission whose verdict starts further along, and no message or record changed.

**The time of submission is in the ticket.** `status` lists the newest first, but the protocol compares no clocks, and a restarted peer had
forgotten how old its ended jobs were. The time could not be read at submission, since a retry at another peer must make the same job.
