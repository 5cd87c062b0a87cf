# Release 0.3 called itself 0.2.0

Class 5. Fixed.

**Seen.** `gridwise --version` and `gridwise peers` could not tell the two releases apart in an upgrade.

**Cause.** The version in `Cargo.toml` had not been raised.

**Fix.** It is 0.3.0.

**Test.** `the_program_has_the_changelogs_latest_version`, in `crates/cli/tests/end_to_end/upgrades.rs`.

**Cost.** None.
