# Exchanges marked `WAHR` or `x` were no exchanges, and `1,200` was 1 where rows leave out their last cells

Class 1. Fixed.

**Seen.** A column `source` with `WAHR`, `1,00` or `x` was taken to say where the data is from, and an island lost its exchange. Under `from,to,cost,comment` the row `a,b,1,200` cost 1, if other rows had three cells. `1.200 €` was 1.2. A tariff for the `width` `2,5`, or for a name that a Shapefile had cut to ten letters, priced nothing.

**Cause.** Only English flags were known. A split number was noticed only where it left a cell with no heading.

**Fix.** Flags are read as spreadsheets write them in seven languages, and with decimals. A mark such as `x` is refused. So is a row that a split number may have made longer than the others, unless some row of that length is sure. `1.200 €` needs `--decimal-mark`. Tariffs match both forms.

**Test.** The last two tests of `crates/maps/tests/imports/readers.rs`, and `a_row_prices_what_it_names` in `tariffs.rs`.

**Cost.** A ragged sheet whose only full rows look like `a,b,300,200` must have its rows filled up with commas.
