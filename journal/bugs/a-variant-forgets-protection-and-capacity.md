# A site that a variant brings in has lost its protection or its capacity

Class 1. Fixed.

**Seen.** By the design review and the outside test of bids. A protected town that was skipped and served again got a spur: 30 for 40. An exchange that was a town for one variant came back with no limit: 20 for 110. A new site under `--protect all` had one route.

**Cause.** A file's sections can state terms only for what is served, and they were the only record.

**Fix.** A typed record in the legend keeps the rest. See [Lifting a rule](../lifting-a-rule.md).
Where a file of 0.6 may have lost the term, the change is refused. One that lost its only protected town or its only capacity looks like a file that had none, and must be imported again.

**Tests.** `a_variant_costs_what_an_import_with_its_change_does` and `a_written_file_keeps_its_premises_and_its_last_capacity`, in `maps`.
