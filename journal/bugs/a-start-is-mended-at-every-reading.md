# A start that lacked its rings made a well fleet refuse for minutes

Class 5. Fixed. Found by the outside test of clients' records.

**Seen.** 22,500 houses with a tree for a start took 34 s to submit, and then no read was answered for 36 s. With a longest route, 300,000 premises took 23 s.

**Cause.** A start is mended as its file is read, at each peer, and nothing can stop that. The heuristic of rings [took the square of the map](a-rule-shows-nothing-for-minutes.md), and that of routes up to a hundred searches of it.

**Fix.** The first now grows about as the map does. The second gets fewer rounds on a map of over 400,000 links, and the sites that are still late take their shortest routes.

**Not tried.** To mend a start once and store it with the job, which would change what a job's file is.

**Test.** `a_protected_city_gets_a_plan_at_once_and_then_a_fair_one` in peer's `contract` shows that the bounded heuristic gives a valid, fair plan. No test times it.

**Cost.** A large start that breaks a longest route in many places is mended more dearly.
