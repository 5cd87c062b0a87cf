# A plan that came through a pipe could no longer be a start

Class 5. Fixed.

**Seen.** `solve q.stp --start <(zcat plan.geojson.gz)` said that the file was no GeoJSON. It had worked until [plans were paired by hash](what-if-trusts-a-stale-start.md). `what-if` and `compare` failed so too.

**Cause.** Each question about the file, such as whether it holds answers, read it anew by its name. A pipe is empty the second time.

**Fix.** `layers::Opened` reads a file once, and every question is put to that.

**Test.** `a_plan_or_an_answer_may_come_through_a_pipe`, in `crates/cli/tests/end_to_end/writing.rs`.

**Cost.** None. A batch reads its `--start` once, and not once a file.
