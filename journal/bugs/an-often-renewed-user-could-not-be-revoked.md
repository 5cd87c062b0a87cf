# A user who had had 115 tokens could not be revoked

Class 3. Fixed.

**Seen.** By the outside test of operators' tools. `user revoke` failed with "length limit exceeded", however often it was repeated, and the last token still deleted a job.

**Cause.** A revocation named every credential that the name had ever had, for peers of 0.2, and a peer takes 16 KiB.

**Fix.** It has two lines at most: a number that ends the whole name, and the number before it. Machines' files no longer get a line for each credential either. Numbers run out after about 32,000 revocations of one name, so a name gets no new credential shortly before that.

**Test.** `a_revocation_is_short_and_ends_every_credential_whatever_the_history_of_its_name` and `a_name_gets_no_credential_that_no_number_is_left_to_revoke`, in `peer/access/revocations/tests.rs`.

**Cost.** None. Each revocation still adds three lines to every peer's set for good.
