# A peer that had lost the added sites asked for them at one start only

Class 4. Fixed. Found by the outside test of the fixes to copies.

**Seen.** After a blackout it came up first, [asked in vain](torn-revocations-lost-an-added-site.md), and exited with code 4. Each later start exited with 2, which no supervisor retries.
So did the first, if only a wiped peer with the old fleet file answered.

**Cause.** It asked only if its revocations were damaged, and the first start clears the evidence of that. Any answer passed for the whole list.

**Fix.** It asks while its disk has the mark of a copy, which stays until the protocol has run. It exits with 4 for as long as sites are missing.

**Cost.** A copied disk whose keys really lack a site exits with 4, and not with 2.

**Test.** `a_peer_that_has_lost_the_sites_asks_at_each_start_until_one_answers_that_knows_them`, in `end_to_end/sites.rs`.
