# A peer waited for a file that its new feeder had already

Class 5. Fixed. Found by a test of the simulator, once other changes had moved its draws.

**Seen.** After a gateway's death, one peer got one file of a batch 2 s after all the others. It showed on 2 draws of 30.

**Cause.** A feeder offers a file once, when it gets it. A peer whose feeder changed later waited out its whole head start.

**Fix.** A peer offers the files of running jobs to those that it has just begun to feed.

**Cost.** One batch of summaries at each change of ranks.

**Test.** `neither_drafts_nor_a_gateways_death_fill_the_slow_links` in `crates/sim/src/tests/uploading.rs`, unchanged.
