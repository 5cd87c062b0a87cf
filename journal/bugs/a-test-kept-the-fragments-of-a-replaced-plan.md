# A test's certificate held the fragments of a plan that had been replaced

Class 5. Fixed.

**Seen.** On a busy machine `the_checker_follows_longer_searches` failed once, at seed 123. With the process paused at random for up to 9 s, that seed was rejected in 20 of 5,293 runs: "piece 0 has no target".

**Cause.** The test's. A run that is starved lasts long enough for a challenger to replace its plan. The archive then begins again, and a certificate takes only what follows `Archive::start`.
`solve` and the peers do so, but the test took all of it. The checker was right to reject that.

**Fix.** The test reads from there too, and so does the fuzzer that makes certificates in the same way. Its seeds and its demand are the same.

**Test.** That one, in `steiner/tests/proofs/main.rs`. Paused as before, 5,390 runs of 5,390 pass.

**Cost.** None.
