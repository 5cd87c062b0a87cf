# Adding a user again left a token that only looked expired

Class 3. Fixed.

**Seen.** By the outside test of operators' tools. `user add ann --role reader --peer` succeeded, and her admin's token still deleted a job. The keys came from a backup that lacked her renewal, or the operator's clock was fast.

**Cause.** The command revoked the name only if a token in its own list was valid by its own clock.

**Fix.** With `--peer` it revokes any name that is listed.

**Test.** `adding_a_user_again_ends_a_token_that_only_the_authority_takes_for_expired`, end to end.

**Cost.** To renew an expired token with `--peer` takes a quorum. Without it no peer is asked, and nothing is revoked.
