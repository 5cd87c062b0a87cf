# A formula that no spreadsheet had worked out was read as 0

Class 1. Fixed.

**Seen.** A route of `=50*100`, in a workbook from pandas, was laid for nothing.

**Cause.** Such a formula was known only by an empty value. XlsxWriter stores a 0, and marks the workbook to be worked out on loading.

**Fix.** In a workbook with such a mark, a formula's stored 0 is no value. It is refused in every column that is read, also as an id, a class or a `source`, where any text would have passed.

**Test.** `a_formulas_placeholder_is_no_value` in `crates/maps/tests/imports/readers.rs`.

**Cost.** A formula that really is 0 is refused in such a workbook, until a spreadsheet has saved it.
