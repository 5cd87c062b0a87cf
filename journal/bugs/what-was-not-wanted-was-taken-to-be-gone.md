# What an answer left out was taken to be gone

Class 1. Fixed.

**Seen.** An outside test of imports left a block of flats out with `--serve`. Drops ran through it, and a variant served it with no premises. A forbidden motorway that `--dig` also left out was no barrier: 570 for 60,507.

**Cause.** One list held what a status or a schema says is not there, and what the user does not want.

**Fix.** `Sieve::denies` tells them apart. A site that is only unwanted keeps its walls and premises. A road stays forbidden if it was left out for its class, or for what its tariff forbids it by.

**Cost.** A ruin that only an answer leaves out is in the way of drops, as one with `serve` 0 is.

**Test.** `crates/maps/tests/imports/answers.rs`.
