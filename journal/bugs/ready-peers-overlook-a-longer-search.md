# The others pass `/readyz` before a returning machine has offered its longer search

Class 2. Fixed. Found by the outside test of the core.

**Seen.** A machine was cut off and searched on, while the rest cancelled the job. It restarted, and was wiped once it was listed as well and the others were ready. `resume` had 130 of its 1,450 nodes. So it was if the job had been resumed and forgotten meanwhile.

**Cause.** What the first comparison with a returning neighbour finds is due at once, and later news within 5 s. But a peer offers a stopped job's ledgers only once it has heard of the end and has read them, so they passed for later news.

**Fix.** Each answer to a comparison names the jobs whose searches its sender may hold and cannot offer yet: they are unread, lack their file, or wait for a forgotten job's heir (`spread/catch_up/withheld.rs`).
The asker adds those whose end the sender has yet to hear. A returning neighbour counts as new until each of these has been offered, and catalogs that look alike no longer spare the first comparison.
Only what every comparison since the return has found is waited for, so a busy fleet gets there too.

The first fix guessed from the neighbour's summaries, for 12.5 s. It missed a forgotten job, whose summary is the same with ledgers and without, and any slower read.

`/readyz` speaks only for neighbours that are well. For a machine that is cut off, down or sick, `may-wipe` asks the machine itself.

**Cost.** One more field in a message, and one comparison for each new link. The neighbours are unready for as long as those reads take, unless that disk reports trouble, [as it does after 60 s](one-hung-read-kept-every-peer-unready.md).

**Test.** The first four in `crates/sim/src/tests/returning.rs` fail if the sender names nothing. That of a running job takes six peers, since three are unready for want of keepers anyway.
