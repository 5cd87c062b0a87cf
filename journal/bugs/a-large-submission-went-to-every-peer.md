# A large submission was sent to one peer after another

Class 5. Fixed.

**Seen.** By reading, after a million premises had taken 15 s to be acknowledged, and two million 38 s, where the link needed 5.

**Cause.** A peer refuses a request after 3 to 5.5 s. A country's file takes longer to reach a second site, so the client sent it all to its next peer, which parsed it too. The first peer had also dropped its parse, and made it again to plan the job.

**Fix.** The peer keeps such a client waiting for as long as a quorum answers, and holds the parsed file until its presolve has had time to start (`peer/http/submit.rs`).

**Test.** `scenarios/promises/large-job.toml` submits such a file over shaped links. Nothing there counts the parses.
