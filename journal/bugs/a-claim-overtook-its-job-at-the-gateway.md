# A job that was placed in another site could wait two seconds for its file

Class 5. Fixed.

**Seen.** In the simulator, once a pong had grown by a byte. The test below failed on two sets of draws of eight: one job of 40 began after 3.1 s, and not 1.1 s.

**Cause.** A leaf that takes a presolve from abroad sends its gateway the job and then the claim, so that this file is fetched first. The claim can overtake the job. A peer asks for such a claim again only if it is in a hurry, and this one did not say so.

**Fix.** It does (`tell_all` in `spread/gossip.rs`).

**Test.** `a_quarter_that_comes_file_by_file_fills_its_own_site_first_and_doubles_up_nowhere`, unchanged.

**Cost.** The gateway passes that claim on at once.
