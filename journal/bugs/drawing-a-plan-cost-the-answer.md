# A solve that was short of memory lost its answer while it drew the plan

Class 4. Fixed.

**Seen.** By the outside test of the fixes to growth. Under `ulimit -d`, a plain `solve` of a town, or one with `--geojson`, said that it had stopped early. It then aborted with no answer, or stood still, in 7 of 11 runs. `curve` stood still too, where 0.4 ends at once.

**Cause.** [The first fix](solve-aborted-with-its-tree.md) kept room for the answer, but the bill and the plan's files come before that and take more. It also held every other thread that was refused, even one that the command was waiting for.

**Fix.** Only solvers are held: the threads that draw, and a curve's own, share the reserve. The answer is written out in memory before the plan is drawn. If that finds no room, the command prints the answer, says that the plan is missing, and ends. `curve` and `estimate` say that the memory ran out, where they aborted.

**Test.** `a_solve_with_no_room_to_draw_its_plan_still_answers`, `a_curve_that_outgrows_its_memory_is_not_aborted` and `an_estimate_that_outgrows_its_memory_says_so`.

**Cost.** An answer in JSON that comes with a plan is encoded twice.
