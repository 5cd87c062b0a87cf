# A key at the top of a config beat the command's own table, or stopped the command

Class 5. Fixed.

**Seen.** With `verify = true` at the top, `no-verify = true` under `[solve]` did nothing. `runs = 2` at the top and `transcript = true` under `[sim]` had worked, and became an error with [the config's fix](config-beats-the-command-line.md).

**Cause.** A table replaced only the key of the same name. Each of the file's flags was tried beside what was typed, and never beside the file's other flags.

**Fix.** The tables are applied one by one, the closest first. What one has added counts against the next as if it had been typed (`cli/src/flags.rs`).

**Test.** `a_commands_own_table_beats_a_key_at_the_top_that_goes_against_it` in `cli/tests/end_to_end/solve.rs`.

**Cost.** None.
