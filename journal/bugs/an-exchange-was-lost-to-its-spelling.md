# An exchange was lost to a program's spelling of yes

Class 1. Fixed. Found by the outside test of clients.

**Seen.** numpy's `1.000e+00`, Access's `-1`, or a Swedish or Polish spreadsheet's true under `source` gave a plan with no exchange, and only a note.

**Cause.** A column with no known yes or no is taken to say where the data is from.

**Fix.** numpy's numbers and more spreadsheets' words are read. Any other way to write 1 or -1 is refused. [An unknown word](an-unknown-mark-loses-an-exchange.md) still passes.

**Test.** `an_exchange_is_not_lost_to_its_spelling` in `crates/maps/tests/imports/spellings.rs`.

**Cost.** None.
