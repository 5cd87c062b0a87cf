# The protocol in layers

**Problem.** The protocol worked, and could not be read. Eight pairs of its modules imported each other. `Job` had 85 methods in nine
files, any of which could reach any field, and `Outbox` carried two modules' private news. Some 40 timers were written as fractions of
the beat where they were used, and no invariant was asserted. Then keepers, catching up, resuming and sick peers were added to it at once.

## Changing it without changing it

| Way to know that nothing changed | |
|---|---|
| The fault tests | They pass for any correct protocol, so a slower or chattier one too |
| **The simulator's fingerprint**, a digest of every message and its time | Exact, and takes seconds. It says nothing of what differs |
| **Transcripts of five races** (`crates/sim/transcripts/`) | A reader can follow them, and a change is a diff. They cover little |

The fingerprint of 600 seeds was the same across each of three steps: moving the files (d059963), gathering messages and constants in `base`
(43153cd), and splitting `Job` (76f5c27, on 3,000 seeds). Only [then](rescue.md) did behaviour change.

The fingerprint is not checked in. The seeds run the real solver, so a change to that moves it, which once gave a false alarm.
The transcripts search a synthetic tree, and leave out ids, beats and pings.

## What went where

A layer may use those below it, and [ARCHITECTURE.md](../ARCHITECTURE.md#the-protocols-layers) lists them. Three things fitted badly.

| | Options | Chosen |
|---|---|---|
| Messages | Each layer owns its own, behind a tag; or all are in `base` | `base`. A tag changes every message, and with that the fingerprint would have been useless. The price is that `Epoch` lives apart from `answers` |
| Claims | In `schedule`, which decides by them; or stored with the job | With the job, in `Hints`. They travel with the ledger, which is below `schedule`, and they end with its plan. Elsewhere every change of plan would have to be told upwards |
| The order of a peer's steps | Handlers call each other; or they record, and `advance` acts | As before, but in four explained stages. A rule that is checked after every event cannot be forgotten by one handler |

`Job` now joins `File`, `Plans`, `Kept`, `Disk`, `Acknowledgement` and `Hints`, none of which knows of it. What only gossip, the catalog or
a download needs of a job is kept by those, under the job's id. `Outbox` joins a `Clock`, a `Router` and its `Writes`.

## The test

Rust lets any module of a crate import any other. A crate for each layer would have had the compiler say no, at the price of seven
manifests and of making every shared name public. `layering.rs` reads the source instead. It also refuses an `impl` of a type from
another layer, which is how `Job` and `Outbox` had spread without one import showing it, and any named number outside `tuning.rs`.
It does not see a bare number in an expression.
