# With a longest route and a few large exchanges, runs of 40 s added nothing

Class 2. Fixed. Found by the outside test of extremes.

**Seen.** 240,000 premises from three exchanges, on two threads. Each run of 45 s ended with the first plan and a bound of 0. With one exchange each stood at 27%.

**Cause.** A district was one task of 30 to 75 s, and a turn of the root's annealing one step of 65 to 90 s. Both grow with an exchange's premises.

**Fix.** A district's task lasts a slice of time. Its output has a statement and a plan, which are shown, and the rest of the work, which the next task takes. A tally takes several statements for one loan. Annealing goes in steps of 3 million moves for each thread, and the root's draft holds the turn and the counts that end the root.

**What is left.** A round of the LP [still grows with the largest tree](one-long-step-begins-again.md). So does its rounding to a plan, but a root whose last life ended in that takes a quick one.

**Test.** rules: `a_long_district_hands_in_its_work_step_by_step_and_successors_go_on_from_there`. peer: `contract`.

**Cost.** Plans of `rules` have format 2. A district that outlasts its slice builds its network again, and sends its LP. With helpers a slice is 30 s, which ordinary districts do not reach.
