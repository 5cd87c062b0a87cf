# With protection, an exchange's drop may be drawn from its middle

Class 5. Open. Found by an outside test of the fixes.

**Seen.** It is priced from the wall of the building, as 33.2 m, and measured as 38.7. The bill gets a row with no rate, and `what-if` refuses to force that line.

**Cause.** It was not traced.

**Fix.** None has been built.

**Test.** `an_exchanges_drop_is_drawn_as_it_is_priced` in `maps` is expected to fail.

**Cost.** None.
