# `certify` or `certificate` in a config beat `--no-verify`

Class 5. Fixed.

**Seen.** With `certificate = "proof"` in the file, `solve --no-verify` verified, and overwrote that certificate.

**Cause.** They were missing from [the opposites](config-beats-the-command-line.md) of `--no-verify`.

**Fix.** They are listed (`cli/src/flags.rs`).

**Test.** `what_is_typed_beats_any_default_that_goes_against_it`, end to end.

**Cost.** None.
