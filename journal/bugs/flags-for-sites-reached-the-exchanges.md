# Flags for the sites were held against each file of sites and exchanges

Class 1. Fixed.

**Seen.** In the outside test of formats `--serve use!=utility` left out an exchange, for 1,930 in place of 240. `--column premises=flats` refused the file of exchanges, and one empty tile failed an import (class 5).

**Cause.** Each file was read as if it were the only one, and its rows became exchanges only after they had been sifted.

**Fix.** The reader is told that all are exchanges, and warns of one that would have been left out. A named heading counts in each file that has it, and is refused if none has. A tile may be empty if it has its headings. A first version took a file of no bytes for one.

**Cost.** A layer that lacks a named heading is read through once more.

**Test.** `crates/maps/tests/imports/splits.rs`.
