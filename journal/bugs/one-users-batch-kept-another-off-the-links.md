# One user's batch kept another off the links

Class 4. Fixed. Found by the outside test of overload.

**Seen.** Beside two batches of 250 files, another user's `submit --wait` of one file gave up after 20 s. Its job was made all the same, and it was told no id.

**Cause.** Files crossed in the order of their arrival, and [the deadline](a-well-fleet-refused-a-batch.md) knew nothing of the other peer's batch.

**Fix.** Owners take turns in each peer's queue of downloads (`share_among_owners`).

**Cost.** A second sort of that queue, only while files of several users wait.

**Test.** `another_users_file_does_not_wait_for_a_batch` in `sim`.
