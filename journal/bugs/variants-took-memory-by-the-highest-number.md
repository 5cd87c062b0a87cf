# A variant took memory by the highest number of a vertex

Class 5. Fixed.

**Seen.** By the outside test of limits. With one edge and `Nodes 50000000`, `what-if` took 1.5 GB and `curve` 2.7 GB.

**Cause.** A draft's positions, and its tables by vertex, had an entry for each number.

**Fix.** Positions skip wide gaps (`model/positions.rs`), and the tables go by the vertices that are in use (`model/slots.rs`).

**Test.** `the_numbers_that_a_file_skips_take_no_memory_in_its_variants`.

**Cost.** Flags still take up to two bytes for each number, and reading passes each once.
