# A rounded file took up to twice the memory that was predicted for it

Class 4. Fixed.

**Seen.** A peer makes room before it reads a file, and can bear a third more than that. Counted by the allocator, a grid whose every cost is rounded took 1.7 times the prediction, and 2.1 times with prizes or groups.

**Cause.** The file's own cost of each rounded edge was kept as a big decimal, of about 80 bytes. The parser's lists also kept up to twice their size, and a search for decimals that fit held two graphs at once.

**Fix.** Those costs lie packed in one list, at 16 bytes and their digits (`Amounts` in `steiner/src/format/decimal.rs`). The rest is let go as soon as it can be. The prediction is the same, so no file is refused that was taken before.

**Test.** `reading_a_file_takes_about_what_is_predicted`, in `steiner/tests/memory.rs`. The most is now 0.8 for a plain file, and 1.2 with groups.

**Cost.** None.
