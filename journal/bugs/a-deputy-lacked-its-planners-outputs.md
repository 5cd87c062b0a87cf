# A deputy lacked its planner's outputs, and ran a city beside the country

Class 5. Fixed.

**Seen.** On 888 cores the planner of ten million premises lost power. About 2,400 tasks began again, the round had not ended 85 s later, and a peer ran short of memory. That breaks promise 5.

**Cause.** A deputy was sent each output once, and kept few that came before it had posted their tasks. Both it and the planner also ran the last missing task themselves, with any number of threads.

**Fix.** A deputy [asks for what it lacks](../feeding-a-fleet.md#the-planners-death), and neither runs a long task while helpers will.

**Tests.** sim: `a_deputy_that_comes_late_has_every_output_when_its_planner_dies` and `a_planner_leaves_long_tasks_to_its_helpers_unless_none_can_take_them`.
