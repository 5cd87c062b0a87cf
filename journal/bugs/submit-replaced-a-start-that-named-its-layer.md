# `submit` replaced a start that named its layer

Class 5. Fixed. Found by the outside test of callers.

**Seen.** `submit --start plan.gpkg:cables --gpkg plan.gpkg --wait` replaced the start.

**Cause.** The outputs were held against the flag's text, and not against the file in it.

**Fix.** They are held against the file.

**Test.** `a_start_that_names_its_layer_is_an_input_too`, in `crates/cli/tests/end_to_end/writing.rs`.

**Cost.** None.
