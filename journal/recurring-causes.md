# The causes that recur

[bugs/](bugs/README.md) has some 800 pages. Most are one of a dozen mistakes, made again in another place. This page names them, with the change that closed each family where one did.
The grouping is by a model's reading of the pages' titles and of the open ones' texts, so it has no counts.

| The mistake | Examples | What works |
|---|---|---|
| **Guessing what a word means.** Each list of words made the next bug, and the lists doubled in one release | [A status](bugs/unbuilt-cable-was-free.md), [a tariff's `NA`](bugs/na-in-a-tariff-has-two-readings.md), [a mark for an exchange](bugs/a-mark-passed-for-an-origin.md) | Know published schemas by their headings, and ask about all else |
| **Dropping input in silence.** A reader skipped what it did not expect | [Features](bugs/features-dropped-unsaid.md), [a short row](bugs/csv-short-row-loses-a-site.md), [parameters](bugs/parameters-were-dropped-unsaid.md) | [One ledger](reading-files.md) of all that is read, in which whatever nothing took is reported |
| **Taking "could not read" for "absent"** | [Disks](bugs/unreadable-disks-are-taken-for-empty.md), [a job's file](bugs/passing-read-error-loses-the-file.md), [`may-wipe`](bugs/may-wipe-overlooked-files-that-could-not-be-read.md) | Three states in the type: there, absent and unknown |
| **Speaking for the fleet from one copy** | [A name](bugs/name-resolved-at-a-cut-off-peer.md), [`infeasible`](bugs/infeasible-rested-on-one-peer.md), [a revoked user](bugs/revoked-user-changes-a-job.md) | Rule 15: [a quorum is heard first](asking-a-quorum.md) |
| **Counting what was once stored as stored** | [A listed job](bugs/listed-with-its-file-on-no-disk.md), [rot](bugs/silent-rot-counts-as-a-copy.md) | Rule 8: [what a disk holds now](holding-now.md) |
| **Guessing a disk's history** from the times of its files. Each guess had a counterexample | [Restores](bugs/some-restores-went-unnoticed.md), [backups by links](bugs/a-backup-by-links-passes-for-a-restore.md) | [Witnesses](witnesses.md) closed most. The rest needs the operator to say what she did |
| **Deleting the old before the new is safe** | [A plan's file](bugs/failed-write-destroys-the-old-plan.md), [a saved run](bugs/what-if-deleted-the-originals-run.md), [a successor's progress](bugs/forgetting-costs-the-successor.md) | One way to write a file (`durable`), and rule 11 |
| **A loop that never looks at the stop** | [Listing](bugs/listing-ignores-the-stop.md), [pruning](bugs/pruning-ignores-the-stop.md), [groups](bugs/groups-delay-the-stop.md) | [Sample the gaps between polls](stopping.md), on odd shapes |
| **A square where the map is lopsided:** a hub, a long road, one huge outline | [Dead ends](bugs/dead-ends-took-the-square-of-a-hub.md), [existing cable](bugs/existing-cable-made-probing-quadratic.md), [decoding](bugs/quadratic-decoding.md) | Tests that grow [odd shapes](odd-shapes.md) tenfold |
| **Memory that nobody counted** | [An import](bugs/import-outgrows-memory.md), [many threads](bugs/many-threads-start-past-the-memory.md), [stopped jobs](bugs/stopped-jobs-outgrow-memory.md) | A child process for what cannot be foreseen, and [a measured budget](memory.md) for the rest |
| **Calling a difference proved** between two different problems | [An edited plan](bugs/edited-plan-compares-as-proved.md), [a forbidden road](bugs/what-if-forbidding-a-road-saves-money.md) | Pair by hash, and test [laws of the figures](laws-of-figures.md) on random maps |
| **One rule written three times,** in the command, Python and the page | [Frozen peers](bugs/the-page-waited-for-a-frozen-peer.md), [again in Python](bugs/python-waited-for-a-frozen-collector.md), [refusals](bugs/python-took-a-refusal-for-an-outage.md) | Put the rule in the peer or the program, and keep clients thin |
| **A test that could not fail,** or passed by its seed | [Faults that hit nobody](bugs/lab-fault-hits-nobody.md), [lucky seeds](bugs/rare-flaws-rested-on-lucky-seeds.md), [unplayed scenarios](bugs/scenarios-pass-unplayed.md) | Plant the flaw, and see the test catch it |

Two things stand out. The core, which is a pure state machine under a simulator with a separate checker, gave few wrong answers. They came from the edges, where the program guesses.
And a fix that adds a case often made the next bug, where one that deleted a guess seldom did.
