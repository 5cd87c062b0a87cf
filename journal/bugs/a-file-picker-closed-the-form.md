# A file picker closed the form for a new job

Class 5. Fixed.

**Seen.** Cancelling a picker, or choosing a corrected file again, closed the form and lost all of it. Found by an outside test of the page.

**Cause.** The input's `cancel` event bubbles to the dialog, which took it for Escape.

**Fix.** The dialog heeds only its own.

**Test.** `test_the_form_outlasts_a_cancelled_picker_and_reads_a_corrected_file` in `tests/test_page_forms.py`.

**Cost.** None.
