# `bench` said "0 wrong" of an answer that it had held against nothing

Class 5. Fixed.

**Seen.** A table said 1 for a file whose optimum is 2. Under the heading `file, optimum` or `file,Optimum`, `bench` passed it. Likewise `records/check` passed a folder that did not exist,
and would have passed a row that is called optimal though its bounds differ.

**Cause.** Headings were read exactly, every column but `file` is optional, and unknown columns are left alone, since tables hold other figures too.

**Fix.** Headings are trimmed and folded. The last line counts the rows that have no optimum or bound, so a misspelt heading shows. `records/check` fails for a folder with none of its instances, and for such a row.

**Test.** `headings_are_read_whatever_their_case_and_spaces`, in `crates/lab/src/bench/table.rs`.

**Cost.** None. `bench --json` gains `compared`.
