# A forgotten job's plan was still served

Class 5. Fixed.

**Seen.** 15 s after a peer had said `forgotten`, it gave any reader the job's plan and timeline under `/v1/watch/`.

**Cause.** Those routes, and `compare` and `variants`, served from a cache that only `/v1/watch` pruned.

**Fix.** All of them begin by asking this peer whether the job is forgotten, and answer 409 if so.

**Test.** end to end, `certificates`: `a_forgotten_jobs_plan_is_served_no_more`.

**Cost.** One question within the process for each such request.
