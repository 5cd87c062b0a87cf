# The revoked shared token still read at a peer that missed the revocation and was cut off

Class 3. Fixed.

**Seen.** In the check of the promises, `revocations` with seed 522992089, the revoked user `shared` asked such a peer to forget a job that was forgotten already. It got 200, with the job's name and owner. It could also read final answers, files and the page there.

**Cause.** `shared` was excused from the rule that a peer must be sure of its revocations, so that a lone survivor would still tell the user of a simple fleet what it waits for.

**Fix.** That user needs only the refusal. So its request is handled, and any reply but a 503 is given out only if the peer is sure (`http/gate.rs`). A lone site still says `awaiting_second_site`. The same check now ends every user's
request, so a long poll that began before a cut gives nothing out after it. The special case for a repeated `forget` is gone.

Two siblings went with it. Taking a machine off the list was the one change that heard no quorum. And in a fleet of one site, `shared` could `recover` at a peer that was cut off, and then delete jobs. That now takes the authority's word,
except in a trial: at a peer that runs on `fleet.toml` and holds no revocation at all.

**Test.** `a_peer_that_missed_the_revocation_of_the_shared_token_tells_it_nothing` in `end_to_end/keys.rs`, and `no_machine_is_taken_off_the_list_without_a_quorum` and `one_site_without_a_quorum_recovers_only_on_the_authoritys_word` in `end_to_end/access.rs`.

**Cost.** A peer that is cut off shows `shared` no final answer either, unless `--stale-revocations` allows it.
