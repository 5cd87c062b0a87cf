# Less code for old programs, and a shorter manual

**The problem.** A review of 0.5 found that the debt was special cases, and not copied code. 550fb3df has all that went.

| Was | Is | Why not otherwise |
|---|---|---|
| A retry across an upgrade found its job by replaying how each release rounded prizes and gaps and packed files | A ticket names its release, and another's gets 400 | A job's id covers what its release made of the file. To accept the ticket makes a twin, and every release would add to the replay |
| Python had its own Ed25519, BLAKE3 and reader of DER | `cryptography` and `blake3` | Calling the program would cost a process for each connection's certificate. The libraries take 85 ms to load, so that waits until a machine is revoked |
| An enum of problems, matched in three files | A table, `peer/src/loader/registry.rs` | A rule's crate cannot implement the host's trait, since it lies below the host. So it implements `Ruled`, and one adapter serves all rules |

What reads stored data stays: tolls, old records, old exports.

**The manual.** The page on the protocol went from 8,200 words to 4,600, with the model of disks' faults added. Its glossary repeated its text, and its finest rules of scheduling are left to the code, which gives their reasons. 898ca383 has the longer page.
The pages on the simulator, the lab and the promises' tests lost 1,500 words of repeats.
The same reading found next to nothing said twice in the pages for operators, the API or the certificate. The last is a specification, of 11,000 words with its two companions, and each sentence is a rule of the checker or its proof.
