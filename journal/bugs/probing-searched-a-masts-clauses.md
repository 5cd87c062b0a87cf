# The check of probing took the square of the sites that share two places

Class 5. Fixed.

**Seen.** By the outside test of certificates. An honest certificate for 100,000 sites at two masts took 12 to 18 s.

**Cause.** To find or remove a clause, it passed a member's whole list.

**Fix.** Only the first 64 of a list are searched. The others are in hash tables (`probing/lists.rs`).

**Test.** `a_mast_that_is_required_drops_a_million_clauses` and `long_lists_find_what_a_map_does`.

**Cost.** Memory for those tables, where lists are that long.
