# An export's tree is verified, and its proof is not believed

## The problem

A fleet was the only home of a quarter's answers, and `forget` was for good. A job should be able to leave as a file, and come back:
to the same fleet, or to a new one after a disaster.

But `optimal` is a promise. If any file that says so became an optimal job, the promise would rest on whoever last had the file.

## Options

| | |
|---|---|
| Copy a data directory | Its records name the old fleet's keepers, and a forgotten job's tombstone beats them |
| **Submit the file again, with its tree as a start** | Always right, and may take thirty hours. An admin who cannot wait vouches for the file by name |
| Take the file's word | Instant, and one edit makes a false `optimal` |
| Put the certificate in, and check it | Right and independent. Most jobs have none, and one may be gigabytes |
| Seal it with the fleet's secret | Instant in the fleet that proved it. But every machine has that key, and keeps it when it is revoked |
| Sign it with the exporting machine's key | Revoking one machine would void its honest exports, and a theft that nobody has noticed would still forge |

The seal was built first (9720499). An attack from outside forged one with a revoked machine's file, and got `optimal` at cost 10 where
the optimum is 2. It got the same with no key at all: a restore kept every setting of the record, and one of them makes the workers search a plan that
comes with the file. So there is no seal now, and settings are taken from a list of those that a submitter could have chosen.
The tree is checked against the instance in every case, and all that follows from the file is worked out again.

**A restored job has a new id.** Its old one may be a tombstone, which must stay (rule 7), or may live on under other keepers on a disk that has yet to return.
So restoring is a submission whose verdict starts further along, and no message or record changed.

**The time of submission is in the ticket.** `status` lists the newest first, but the protocol compares no clocks, and a restarted peer had
forgotten how old its ended jobs were. The time could not be read at submission, since a retry at another peer must make the same job.
