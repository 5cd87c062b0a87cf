# A workbook's hidden rows were read unsaid

Class 5. Fixed. Found by the outside test of the readers' fixes.

**Seen.** Sites that a filter hid were served, and a hidden old tariff set the price, with no word that they were hidden.

**Cause.** The library that reads the cells does not tell which rows are hidden.

**Fix.** `import` names them in a warning, and the guide says that they count. They are still read, as in a CSV that is saved from the workbook. To drop them would lose sites whenever a filter is left on, and to refuse them would refuse an ordinary file.

**Test.** `a_workbooks_hidden_rows_are_named` in `crates/maps/tests/imports/doubts.rs`.

**Cost.** One more pass over the sheet's XML.
