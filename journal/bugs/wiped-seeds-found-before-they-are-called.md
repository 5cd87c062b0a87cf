# Wiped seeds vouched for an empty list, though nothing was cut

Class 2. Fixed.

**Seen.** Nine peers joined by a1, b1 and c1. Those three were wiped, and started together some seconds later. About once in ten, a1 answered with an empty list a second after its start, and took jobs for a fleet of three.

**Cause.** All of `--join` was there and empty, so they took themselves for a new fleet after one beat of calm. The old fleet was calling them all the time. But QUIC sends an unanswered handshake
at 0, 0.2, 0.6, 1.5 and 3.2 s, and we begin again at 4 s. The callers had all begun at the same death, so their longest gaps fell together.

**Fix.** No peer founds a fleet within two beats of its own boot, which is longer than that gap (`answers/founders.rs`). This rests on time, as it must: [seeds that nobody can reach](rival-founding-strands-a-job.md) look just like a new fleet.

**Test.** `wiped_seeds_wait_to_be_called_before_they_vouch_for_an_empty_list` in the simulator.

**Cost.** A job that is sent in a new fleet's first second waits up to a second longer. By then the peers may be ready, and a test of the metrics had counted on their not being so: a ready peer now declares `not_ready` too, with no series.

**Tried.** On paper. Two beats after the last arrival would often outlast the 3 s of a request. Beginning a handshake again sooner would starve those of a large fleet that is short of CPU.

The first version of this fix no longer let `Roster::remember` note the time of the boot, which its unit test caught in the full suite. A peer was not affected.
