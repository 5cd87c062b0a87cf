# An earlier plan's equipment stayed beside the new one

Class 5. Fixed. Found by the outside tests of callers and of formats.

**Seen.** `--layers DIR` left `equipment.geojson` of another map beside the new cables. `import --towns` left an earlier import's report.

**Cause.** A file that a run had nothing for was skipped.

**Fix.** It is removed, if it is sealed as an unchanged output.

**Test.** `no_file_of_an_earlier_run_stays_beside_a_success`, in `crates/cli/tests/end_to_end/writing.rs`.

**Cost.** None.
