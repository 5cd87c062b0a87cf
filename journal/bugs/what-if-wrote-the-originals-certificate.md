# `what-if` wrote the original's certificate over the variant's

Class 2. Fixed.

**Seen.** A variant that was stopped said `no certificate`, and the proof that had been there was gone. Found by the outside test of clients.

**Cause.** The original was solved with all of the variant's flags.

**Fix.** It is solved with no certificate.

**Test.** `the_certificate_of_a_variant_is_never_the_originals` in `crates/cli/tests/end_to_end/what_if.rs`.

**Cost.** None.
