# Any variant of a written file with protection deletes its parallel edges

Class 1. Fixed.

**Seen.** By the outside test of rules. A ban of an unused route took a hospital's second trench along, and was `optimal` at 110 for 230.

**Cause.** Every variant took edges with the same ends for one trench, as an import between towns does. In a written file they are two.

**Fix.** The legend records that the section was written by hand, and such a graph is left as it is.

**Tests.** `a_written_file_keeps_its_parallel_trenches_through_any_variants`, in `maps`.
