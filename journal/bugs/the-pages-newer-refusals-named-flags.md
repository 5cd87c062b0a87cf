# Some of the form's complaints named flags

Class 5. Fixed. Found by the outside test of clients and connectors.

**Seen.** For towns whose `X` may be the northing, the page said to give `--column x=y --column y=x`. It also named `FILE:FOLDER`.

**Cause.** These refusals were newer than the page's list of phrases.

**Fix.** They name the form's fields.

**Test.** `test_a_doubt_of_the_axes_names_the_forms_own_fields` in `tests/test_page_forms.py`.

**Cost.** None.
