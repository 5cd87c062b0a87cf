# An output replaced whatever the guard did not know

Class 2. Fixed. Found by the outside tests of callers and of formats.

**Seen.** With exit code 0, outputs replaced a sheet of sites that had a title or was in UTF-16, a plan that had been edited with SQL, a job's instance, and a fleet's `authority.toml`.

**Cause.** The guard listed what is foreign, by a first line or a date, and let the rest go. `--certificate` took any ending.

**Fix.** [A seal](../seals.md): only an empty file is replaced, or one whose kind and bytes are those that Gridwise wrote. The list is gone.

**Test.** `only_an_unchanged_output_of_the_same_kind_is_replaced`, in `crates/cli/tests/end_to_end/writing.rs`.

**Cost.** Each output is read once more, and so is the file that it replaces. Outputs of 0.6 have no seal, so they are refused once, until they are deleted or renamed.
