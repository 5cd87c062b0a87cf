# A peer that once had no threads to spare could never list a tree again

Class 4. Fixed. Found by the scenario `sick-peers`, before any release had it.

**Seen.** A peer could start no thread for 15 s, and was then cured. From then on it answered every read of a tree with 503, "the global thread pool has not been initialized".

**Cause.** Rayon starts its global pool at the first use, and tries only once. A peer first used it to read a large file, and later to list any tree's edges, which the scenario does while the peer is sick.

**Fix.** A peer starts that pool before it serves, with as many threads as it has workers, and exits if it cannot.

**Test.** `scenarios/sick-peers.toml`, which `no_promise_is_broken_in_any_scenario` plays.
