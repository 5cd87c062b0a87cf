# A solver's memory comes from mimalloc

**Problem.** `leipzig-drops` took 10.4 s on 32 threads, and 17 to 21 s of processor time were the kernel's. Each thread has a heap of the GNU allocator, which hands a freed array back at once, and faults the next one in page by page.

**Decision.** A process with 8 GiB or more takes its blocks of under 64 MiB from mimalloc (`peer/allocator.rs`). `solve` does so from the start, and a peer from its first large step, so that an idle one [stays small](membership.md).

Single runs of `leipzig-drops`, with 16 threads on four busy cores:

| mimalloc has | Processor seconds | The kernel's | Page faults | Peak MB |
|---|---|---|---|---|
| Nothing | 34.4 | 1.75 | 416,000 | 1,780 |
| Blocks under 2 MiB, as for maps | 28.1 | 1.30 | 302,000 | 1,830 |
| **Under 64 MiB** | 28.7 | 0.73 | 30,000 | 1,200 |
| All | 27.0 | 0.76 | 21,000 | 1,210 |

The faults were those of the arrays in between. Threads share mimalloc's arenas, so one reuses what another has freed, and the peak falls too. Larger blocks stay with the system, so that a country's peak does not wait for a purge.

[An earlier trial](a-million-premises.md#what-lost) had found only 3% on four threads. Few threads have few heaps, and little to lose.
