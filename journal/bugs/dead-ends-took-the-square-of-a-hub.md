# One dual took `check` the square of a hub's edges

Class 4. Fixed.

**Seen.** By the outside test of certificates. A certificate of 145 bytes for a star of 400,000 edges needed 100 s.

**Cause.** Each dead end that closed had the hub's arcs counted again.

**Fix.** A hub that has lost many arcs keeps their count, and is looked at only when one way in or out is left. The same arcs close.

**Test.** `many_dead_ends_at_one_hub`.

**Cost.** None measured.

**Not chosen.** A queue that holds each vertex once still passes the hub for each length that its spokes have.
