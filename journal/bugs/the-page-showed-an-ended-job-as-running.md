# The page showed an ended job as running for a minute

Class 5. Fixed. Found by the outside test of overload.

**Seen.** With 900 unfinished jobs, `/v1/watch` showed cancelled ones as running after 63 s.

**Cause.** Running jobs were read by the clock alone, ten a second.

**Fix.** A job is due as soon as the peer hears of its end, even if a read of it is under way.

**Cost.** One more read for each job that ends while somebody watches.

**Test.** `one_of_many_running_jobs_is_read_as_soon_as_it_ends_even_during_a_read` in `peer`.
