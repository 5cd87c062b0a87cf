# An output to `/dev/stdout` emptied the file behind it

Class 2. Fixed. Found by the outside test of the fixes to outputs.

**Seen.** `solve --bill /dev/stdout >> all.csv` lost what that file held, with exit code 0.

**Cause.** Linux opens the file behind a descriptor anew, and it was opened to be truncated.

**Fix.** Standard output is written through its own descriptor, and any other stream is opened to append.

**Test.** `an_output_to_a_descriptor_keeps_what_its_file_holds` in `crates/cli/tests/end_to_end/writing.rs`.

**Cost.** None.
