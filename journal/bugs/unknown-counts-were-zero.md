# `compare` said that no site was served

Class 1. Fixed.

**Seen.** Answers whose instances were elsewhere were shown to serve 0 sites. Found by the outside test of clients.

**Cause.** The counts could not be blank.

**Fix.** They are blank with no instance, no tree or no sites, and the command names the instance that it lacks.

**Test.** `what_is_not_known_is_blank` in `crates/maps/tests/imports/laws/figures.rs`.

**Cost.** None.
