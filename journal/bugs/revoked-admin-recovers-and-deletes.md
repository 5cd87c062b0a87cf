# In a fleet of one site, a revoked admin ran `recover` at a peer that was cut off, and then deleted a job everywhere

Class 3. Fixed.

**Seen.** The deletion got 503, `recover` got 200, and the deletion then got 200. After the heal the job was forgotten at all three peers.

**Cause.** One site that has lost its quorum can hear of no revocation, so `recover` was excused from that check. Afterwards the peer was its own quorum.

**Fix.** Such a peer makes up a name, from a random number and its epoch, and its refusal says to add an admin of that name. Only the authority can, and only after the refusal. With a quorum any admin will do, and nothing changes.

**Test.** `one_site_without_a_quorum_recovers_only_on_the_authoritys_word` in `crates/cli/tests/end_to_end/access.rs`.

**Cost.** In a fleet of one site, a named admin needs the authority to recover. The user `shared` does not, since a trial has nothing else.

**Tried.** A new kind of signed statement would do the same, with a route, a flag and a format more.
