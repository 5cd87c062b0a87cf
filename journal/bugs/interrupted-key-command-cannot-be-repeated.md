# A key command that failed half way could not be repeated

Class 5. Fixed.

**Seen.** After a full disk, `site add c` said that the site was listed twice, while `fleet.toml` lacked it. A rekeying could leave no key file at all. `init` could leave an authority with no credentials, and then refuse to run again.

**Cause.** Each of these writes several files that must agree, one after another.

**Fix.** `access/key_folder.rs` writes all of a change into a folder, and one rename makes it binding. Whoever opens the keys next finishes it. Adding a site that is in use changes nothing, and is no error.

**Test.** `whichever_step_of_a_key_command_fails_it_can_be_repeated`, in `crates/cli/tests/end_to_end/writing.rs`.

**Cost.** A few more syncs. A crash may leave `.change` among the keys until the next command.
