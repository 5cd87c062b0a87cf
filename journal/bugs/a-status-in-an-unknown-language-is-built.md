# A status in an unknown language, under an unknown heading, counts as built

Class 1. Cannot be fixed. Found by the outside test of the readers' fixes.

**Seen.** Cable with `valmis` and `kesken` under `vaihe` (phase) is all free. `import` prints that it took no column for a status, and those values. `--built vaihe=valmis` gives the right plan.

**Cause.** Neither the heading nor any value is a known word.

**What is mended.** To find no word of a status shows nothing in a language that the lists lack. So a file with letters that English lacks, and with no known heading, is refused
if a column sorts its cables by two to six words that no tariff asks for. That finds `käytössä`, `plánováno` and `計画`.
A `name` or a `description`, which a KML has in any language, no longer turns that off if such a word has those letters and no capital.
The word for a status is one to a language, where its values are many. So `tila`, `stav`, `stan`, `durum` and their like are known as headings, and a few kinds or codes under one are refused in any alphabet. [So is a single one, and those with capitals](a-status-with-a-capital-was-built.md).

**Why the rest cannot be.** Take the same lines with `kaupunki` and `valtio` (city and state) under `omistaja` (owner). That is cable with no status, which must be read.
The two files have one shape, one alphabet and one language, so no rule of structure tells them apart, nor one that detects the language. Only a Finnish dictionary does, and none helps with the codes `1` and `2`.
To compare the plans does not help either: without one owner's cable the plan differs too. So both are read, or both are refused.

**Tried.** Refusing every such column, in any file with no status, was built. It finds `vaihe`, and refuses the ordinary duct with two owners of `a_duct_pays_this_quarters_rent_by_any_of_its_attributes`.

**Cost.** A file in such a language with [a column of unknown kinds](two-plain-words-need-a-flag.md) needs `--column status=none`.

**Test.** In `crates/maps/tests/imports/doubts.rs`: `kinds_of_cable_in_an_unknown_language_are_asked_about`, `a_status_under_its_heading_in_another_language_is_asked_about`, `a_name_does_not_show_that_a_files_language_is_known`, and the expected failure `a_status_in_any_language_is_not_free`.
