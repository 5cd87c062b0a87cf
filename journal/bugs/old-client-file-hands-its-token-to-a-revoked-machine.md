# The command and Python sent their tokens to a revoked machine

Class 3. Fixed.

**Seen.** Three ways. A client that had been in touch with the fleet since the revocation sent an admin's token to the thief. So did a new file, if the machine had been revoked with `--unlisted`
(`new-client-file-trusts-a-revoked-machine`), and the thief could swallow the operator's next revocation too. Python did so with any file (`python-client-trusts-a-revoked-machine`).

**Cause.** The command went only by the serials in its file, and knew no revocation of a name. Python checked nothing.

**Fix.** Clients hold signed revocations, and use the peers' rule before every request. They get them from their file, from up to five peers before the first request, and whenever a reply's header says that the list has changed.
They keep them in one file for the next run. They check each signature, or a stolen machine could turn them away from all the others. An older file has no key for that, and takes the one that fits its own token.

**Test.** `end_to_end/revoking.rs`: `a_client_refuses_a_machine_that_its_file_or_a_peer_says_is_revoked`. `test_python_client.py`: `test_a_revoked_machine_is_shown_no_token`.

**Cost.** A command with several peers starts a round trip later, or 0.5 s later if one is silent. Anyone can read the names of revoked machines.
The Python package had its own Ed25519 and BLAKE3 for that (550fb3df), and now uses `cryptography` and `blake3`. curl, browsers and a `client.toml` from before 0.3 still cannot know.

**Tried.** Signing each request with a user's key would make a token that is seen worthless, but curl and Prometheus cannot do it.
