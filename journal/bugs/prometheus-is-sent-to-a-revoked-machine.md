# The fleet told Prometheus to scrape a revoked machine, and so to send it a token

Class 3. Fixed.

**Seen.** 15 s after the revocation `/v1/targets` still had the machine. The page linked to it too, with the token.

**Cause.** The list of machines did not know which credential each had.

**Fix.** Each machine puts its own into its entry, and no list gives the API of one that is revoked. A dead machine that never said, such as one of 0.2, is left out once any machine is revoked.

**Test.** `end_to_end/revoking.rs`: `no_list_sends_a_token_to_a_revoked_machine_until_it_has_a_new_credential`.

**Cost.** One more field in the list of machines, on disk and between peers. Older lists still open.
