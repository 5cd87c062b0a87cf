# Three kinds of upload took far more memory to read than their room

Class 4. Fixed.

**Seen.** At a peer of 256M, an export whose settings named a technique 8 million times took 881 MiB to restore. A file of 880,000 prizes took 429 MiB to read. One line of 15 million words took 317 MiB once the job began.

**Cause.** A restore read its lists with room for their text alone. A prize becomes several vertices and edges, and was counted as one line. The checker kept all the words of a line, even of one that it skips.

**Fix.** A restore refuses settings of over 64 KiB, and takes room for each item of the answer before it reads that. `TP` lines are counted apart. The checker keeps five words of a line.

**Test.** `an_export_of_long_lists_is_not_read_into_memory`, `a_file_of_prizes_is_read_only_if_it_fits` and `a_line_of_very_many_words_costs_the_checker_nothing`, in `crates/cli/tests/end_to_end/requests.rs`.

**Cost.** A file with prizes needs 340 bytes more for each to be read, which is less than its presolve needs. That figure goes into a job's id, so it stays as it was for the files that 0.2 reads.

**Tried.** On paper only: measuring the parse in a child process. A job's needs must come out the same at every peer, or a retried submission would make a second job.
