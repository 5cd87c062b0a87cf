# A variant's rounding grows finer each time

Class 5. Fixed.

**Seen.** Over HTTP, a chain of variants of a rounded job with prizes kept 2, 4, 6 and 8 decimals. Each answer says how many, and its bounds hold. Found by the outside test of clients.

**Cause.** `keep_prizes` stores its finer decimals as the job's `round`, which a variant inherits and refines again.

**Fix.** A job's settings also keep the decimals that were asked for, through an export too, and a variant inherits those. A job from 0.4 lacks them, so its variants are finer once.

**Test.** `test_a_variant_is_rounded_as_its_original` in `tests/test_callers.py`.
