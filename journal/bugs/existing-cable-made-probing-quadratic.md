# With long existing cable, probing took minutes on one thread, and then gave up

Class 4. Fixed.

**Seen.** A million premises with revenues and backhaul had a gap of 2.7% after 200 s.

**Cause.** Cable that costs nothing becomes one vertex, with a clause for every site beside it. Each new clause and each edit there read them all, for 80 s. Windows grow by steps, so the one that met that vertex took most of the map.
Where that was not among the first few, those seemed to gain too little.

**Fix.** A clause is sought at its member with the fewest. Such a vertex is probed first, and as a terminal has no clauses. It is in no window, and each window beside it has a frozen copy. A large map full of sites is probed whatever the first windows show.

**Test.** `a_giant_draws_no_map_into_one_window_and_each_beside_it_has_a_copy`, and `the_work_for_each_village_along_existing_cable_does_not_grow_with_their_number`. The tests against brute force have such vertices too. The search for a clause counts no work, so no test holds its time.

**Cost.** No edge between two frozen terminals is cut.
