# A status in an unknown language, under an unknown heading, counts as built

Class 1. Cannot be fixed. Found by the outside test of the readers' fixes.

**Seen.** Cable with `valmis` and `kesken` under `tila` is all free. `import` prints that it took no column for a status, and those values. `--built tila=valmis` gives the right plan.

**Cause.** Neither the heading nor any value is a known word.

**What is mended.** To find no word of a status shows nothing in a language that the lists lack. So a file with letters that English lacks, and with no known heading, is refused
if a column sorts its cables by two to six words that no tariff asks for. That finds `käytössä`, `plánováno` and `計画`. No word was added to a list.

**Why the rest cannot be.** But for its words, the file above is the same as one with `city` and `telco` under `owner`, or with federal states under `state`. Those are cable with no status, which must be read.
A rule that knows none of the words treats them alike, and every dictionary lacks some.

**Tried.** Refusing every such column, in any file with no status, was built. It finds `tila`, and refuses the ordinary duct with two owners of `a_duct_pays_this_quarters_rent_by_any_of_its_attributes`.

**Cost.** A file in such a language with a column of materials or owners needs `--column status=none`.

**Test.** In `crates/maps/tests/imports/doubts.rs`: `kinds_of_cable_in_an_unknown_language_are_asked_about`, and the expected failure `a_status_in_any_language_is_not_free`.
