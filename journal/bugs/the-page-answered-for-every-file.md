# The page's answer about one file held for another

Class 1. Fixed.

**Seen.** In the outside test of the page, a value was ticked for one file of duct and unticked for another. It was dropped from both: 4,527 for 29.

**Cause.** An answer named no file, and a no beats a yes.

**Fix.** An answer may begin with `FILE:` or `FILE:LAYER:`, just as its question has that, and the page's all do. At first any ending of a path would do, and reached a namesake in another folder.

**Cost.** None.

**Test.** `an_answer_may_name_its_file` in `crates/maps/tests/imports/splits.rs`, and `tests/test_questions.py`.
