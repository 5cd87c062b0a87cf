# A formula's stored 0 was believed if the workbook said nothing of calculation

Class 1. Fixed.

**Seen.** A program wrote revenues as formulas, with a 0 for each and no `calcPr`. Every site was worth nothing, and the plan served none.

**Cause.** A 0 was doubted only if `calcPr` said that the formulas were still to be worked out.

**Fix.** With no `calcPr`, a 0 is believed only if another formula of the sheet has a result. Otherwise the import fails, and names the cell.

**Test.** `a_workbook_that_has_no_word_of_calculation_is_believed_only_if_some_formula_has_a_result` in `crates/maps/tests/imports/readers.rs`.

**Cost.** Such a sheet is read twice. One whose formulas all truly come to 0 must be saved by a spreadsheet first.
