# `--layers` overwrote the plan that `what-if` started from

Class 5. Fixed.

**Seen.** With `--geojson` the command was refused. With `--layers` it exited with 0, and the old cables were gone.

**Cause.** The four files of `--layers` were named only when they were written, so the check of outputs against inputs never saw them.

**Fix.** The flag is parsed into its four paths, which both the check and the writing use.

**Test.** `layers_overwrite_no_input`, in `crates/cli/tests/end_to_end/writing.rs`.

**Cost.** None.
