# After the upgrade, a stored job's edges did not add up to its cost, or could not be read

Class 1. Fixed.

**Seen.** 0.2 took a file with `#toll` lines and a line end after `EOF`. This release then showed it `optimal` at 5, with edges of 1005, and refused its export as damaged. A job whose file named Gridwise as its creator and had no `EOF` gave 400.

**Cause.** Two fixes made the reader stricter ([tolls](toll-comment-changes-cost.md), [a cut file](file-cut-at-a-section-is-solved.md)), and peers read stored files with the same reader as new ones.

**Fix.** A job's settings say whether tolls were taken off when it was accepted, and its file is read so, also from an export. The missing `EOF` is refused only in a new file (`Loaded::parse_accepted`).

**Test.** `a_job_of_the_last_release_keeps_its_costs_though_its_file_would_now_be_read_otherwise`, end to end.

**Cost.** A peer parses a newly submitted file with tolls twice. `check` reads the file alone, so it refuses such an old job's answer, rightly: the file's own costs are the higher ones.
Such a file is another problem now, so [a retry across the upgrade looks for its old job](a-retry-across-the-upgrade-makes-a-twin.md).
