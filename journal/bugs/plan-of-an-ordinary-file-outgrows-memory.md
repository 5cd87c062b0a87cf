# Asking for a large plan took a peer past its memory

Class 4. Fixed.

**Seen.** The plan of a job with 150,000 terminals took a peer of 256M to 547 MiB. In `plan-outgrows-every-peer`, a file of 0.5 MB with one very long name took each peer past 1,500 MiB. Any reader can ask, and the page does so by itself.

**Cause.** The room that was taken was 12 times the file's size. A row took over a kilobyte, and has its own copy of each name. It was the eighth gap in such estimates.

**Fix.** No estimate guards the peer any more. Imports, variants, plans, comparisons and tables run in a child process (`peer/child/`), and so does the parsing of their requests and files.

- The thread that watches the peer's memory adds that of the children. When the sum is over the limit it kills a child of the user who holds most, before any worker is stopped or blamed.
- In case that thread is late, the kernel holds each child to what was left of `--memory` when it began.
- The child is killed when its client hangs up. It exits when its input closes, so it dies with the peer.
- It is started through `/proc/self/exe`, so it is the same build after an upgrade has replaced the file.

An import still counts what it expects to take, but only to refuse at once what cannot fit, such as a packed bomb. On a large peer that would otherwise fill all free memory first.

A row now keeps its fields in one string (`maps/read/gis/named.rs`). So the ordinary plan is not refused: that peer writes it, and holds 183 MiB with its child.

Three siblings went with it. One lock served all users' plans and four threads all imports, so one slow file held up everybody: each credential now has its own queues. The newest plan was kept
whatever its size: plans now keep a sixteenth of the limit. And a reply as large as the free memory could be read slowly for ever: it is now cut off when a job needs the room.

**Test.** `crates/cli/tests/end_to_end/requests.rs`, and `it_behaves_as_a_map` in `named.rs`.

**Cost.** Each such request starts a process, and parses the job's file for itself. A machine with no process to give answers 503. A plan whose client hangs up is not finished for the next.

**Tried.** On paper only: a fixed allowance for each child. One that is large enough for a big import would keep submissions out for as long as the smallest one runs.
