# The others pass `/readyz` before a returning machine has offered its longer search

Class 2. Open. Found by the outside test of the core.

**Seen.** A machine was cut off and searched on, while the rest cancelled the job. It restarted, and was wiped once it was listed as well and the others were ready. `resume` had 130 of its 1,450 nodes. So it was if the job had been resumed and forgotten meanwhile.

**Cause.** What the first comparison with a returning neighbour finds is due at once, and later news within 5 s. But a peer offers a stopped job's ledgers only once it has heard of the end and has read them, so they passed for later news.

**Fixed so far.** For 12.5 s after a neighbour's return, a comparison does not count while that offers no ledgers of a job that has stopped here, or has yet to hear that an unproved job is forgotten.

**Cost.** Its neighbours are unready for a beat or two more, and for 12.5 s at most, if there is such a job.

**What stays.** A machine that has heard that the job is forgotten, and has yet to read its ledgers, lists just what the others list. Its beat would have to say that it holds more, and that was not built. Nor can the others' `/readyz` speak for a machine that is still cut off or down, or that takes over 12.5 s to read. `may-wipe` asks the machine itself.

**Test.** `crates/sim/src/tests/returning.rs`: `the_others_are_not_ready_until_they_have_its_search_of_a_stopped_job`, and as an expected failure `nor_until_the_successor_has_that_of_a_forgotten_one`.
