# A fleet refused to restore its own export

Class 2. Fixed.

**Seen.** A job with four notes and 22 techniques switched off was proved and exported. Its restore got 409.

**Cause.** A job's settings may take 1,024 bytes, and a restored job adds its origin to them. The job that searches the gaps of a proof adds a field too, and was refused alike.
`export --all` also saved such a gap job if one was left over, and `restore` takes none.

**Fix.** A job that is made from another drops notes, and then switches, until its settings fit. The notes are in the file too, and no answer depends on the switches. `export --all` passes over gap jobs, which the list now marks with `gaps_of`.

**Test.** `a_job_with_the_longest_settings_that_a_fleet_takes_can_be_restored`, in `crates/cli/tests/end_to_end/exporting.rs`.

**Cost.** In that rare case, an answer without its edges shows fewer notes.
