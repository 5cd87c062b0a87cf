# With a second file of sites, the first could become exchanges

Class 1. Fixed. It was a lead of an outside test of the fixes to imports.

**Seen.** One file was given for both `--sites` and `--exchanges`. That is refused, but with a second `--sites` all customers of the first were exchanges.

**Cause.** The guard asked whether any customer was left at all.

**Fix.** It asks that of each file that is given for both.

**Test.** `a_second_file_of_sites_does_not_let_the_first_pass_for_exchanges` in `maps`.

**Cost.** A file of exchanges that is also among the `--sites`, as by a pattern, needs `source` 1.
