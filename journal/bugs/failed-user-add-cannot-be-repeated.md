# A `user add` that failed half way could not be repeated

Class 5. Fixed.

**Seen.** The credential's file could not be written. The same command then said "bob has a token, which this would revoke", and wanted a running fleet, though nobody had that token.

**Cause.** A token is listed before its file is written, so that none is ever issued unlisted. Nothing told a listed token from a delivered one. [The test of the key commands](interrupted-key-command-cannot-be-repeated.md) left this one out.

**Fix.** An empty draft beside the output, named by the token's serial, is synced before the listing. It is then filled and renamed. A token whose draft is still there was never delivered, and is not in the way (`cli/src/commands/user.rs`).

**Test.** `whichever_step_of_a_key_command_fails_it_can_be_repeated` in `cli/tests/end_to_end/writing.rs`.

**Cost.** Three more syncs. The token that nobody got stays in the list, and goes with the user's others when the name is revoked.

**Tried.** A mark in `authority.toml` cannot be cleared in the same step as the file appears. After a crash between the two, a token that is in use would pass for one that nobody has.
