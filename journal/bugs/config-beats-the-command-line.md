# A default in `--config` beat the command line

Class 1. Fixed.

**Seen.** With `roads` in the file, `import --towns` imported the roads. `verify = true` beat `--no-verify`, `all = true` beat `export JOB`, and `tls-cert` without `tls-key` was ignored.

**Cause.** The file's values became clap's defaults, to which it applies no conflict and no requirement.

**Fix.** They are now added to the command line (`cli/src/flags.rs`), so they meet every check. Each is first tried beside what was typed, and left out if clap finds a conflict. Three pairs that clap lets go together are listed as opposites, and there a typed flag silences a variable too. An empty `GRIDWISE_CONFIG` names no file.

**Test.** `what_is_typed_beats_any_default_that_goes_against_it` in `cli/tests/end_to_end/solve.rs`.

**Cost.** A file whose own flags conflict, or lack one that they require, is now an error.
