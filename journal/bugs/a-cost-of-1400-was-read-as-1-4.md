# A cost of 1.400 was read as 1.4, though its author's other sheet had decimal commas

Class 1. Fixed.

**Seen.** With towns at `"51,3"`, routes of `1.400`, `300` and `2.900` gave an optimum of 2.9 for 1,700. So did `€1.400`. A sheet of existing cable that was cut short in an id made another route free.

**Cause.** Between commas a point counts as the decimal mark, unless the coordinates have commas. But routes and tariffs have no coordinates, and some spreadsheets put commas between the cells in every country.
A euro sign was heeded only after the number. The sheet of existing cable skipped the checks that the others get.

**Fix.** The sites' coordinates speak for the routes and the tariffs too, and a euro sign counts on either side. The number is then refused, with the advice to give `--decimal-mark`. Existing cable gets the checks.
Its last row is taken to be cut short only if an id in it is the start of another town's: at first, any last row without its remark and its line ending was refused.

**Test.** `a_point_is_no_decimal_mark_just_for_the_commas_between_the_cells_of_someone_who_writes_otherwise` and `a_sheet_of_existing_cable_is_checked_as_the_others_are`, in `crates/maps/tests/imports/readers.rs`.

**Cost.** A column whose fractions all have three decimals needs `--decimal-mark point` in those two cases.
