# The tests of planted flaws rested on a few lucky seeds

Class 5. Fixed.

**Seen.** A change to the protocol would make `rule_2_deepening_…`, `rule_9_changing_keepers_…` or `each_of_these_fails_on_its_flaw` fail, with "the flaw goes unnoticed", and the next change would make it pass.

**Cause.** Each flaw had to be caught within 2,000 seeds, and any change draws those anew. We counted how often a seed catches each of the 25.

| Flaw | Of random seeds | In its scene |
|---|---|---|
| Changing keepers without a quorum | 2 in 2,000 | 76% |
| Codes within a gap, stored as exact | 3 in 2,000 | 25% |
| A gap that counts as a proof | 5 in 2,000 | 25% |
| Deepening that finishes its leaf | 5 in 2,000 | 8% |
| Codes as bare bits | 6 in 1,284 | 27% |
| Voting straight after a boot | 6 in 504 | 95% |
| The other 19 | 6 in 1,067 or more | |

Two on average are none after one change in seven. And `SettledAtBoot` showed only if the peer that went down happened to have stored the answer as settled.

**Fix.** Those six have scenes that provoke them, with the same checks and promises, and each run must pass without the flaw (`sim/src/tests/flaws.rs`). The scene of `SettledAtBoot` reads the answer at that peer first.

**Test.** Those, on other draws.

**Cost.** The tests no longer show that random faults find those six. They take less time.

**Tried.** The table problem for gaps and deepening. Its bounds are nearly always 0, so neither ever prunes.
