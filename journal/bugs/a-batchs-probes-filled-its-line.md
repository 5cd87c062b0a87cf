# On a slow line a batch's probes took the place of its files, and an upload that broke late was not sent again

Class 5. Fixed.

**Seen.** By the outside test of the clients' fixes. At 1 Mbit/s, 200 files that pack to 8.5 MB took 121 s and 15.1 MB.
On busy cores `test_a_batch_does_not_starve_its_own_uploads` lost up to 7 files of 40 to a connection that broke.

**Cause.** Each upload asked `/healthz` once a second, also while it waited for its turn. And patience ran from the start of a call, so a slow upload had used it up before it first failed.
It failed since it was sent again on a connection whose upload the peer had refused, and which was closing.

**Fix.** All calls to an address share one probe a second, and any good reply from it is a sign of life (`api/src/race.rs`). That batch now takes 91 s and 11.4 MB.
An upload's patience runs from its first failed round, as in Python (`client.rs`). Such a connection is not used again, and an upload that stalls in its turn gets two more (`connection.rs`).

**Test.** `test_the_uploads_of_a_batch_share_their_probes` and the test after it, in `tests/test_lines.py`.

**Cost.** An upload that meets an outage is given up one round later.
