# The simulator caught a missing checksum only by luck

Class 5. Fixed.

**Seen.** At 6f7adbb5 `rule_7_records_without_checksums` played its 2,000 seeds for 19 minutes, and none caught the flaw. At 67170f4f one of the first 1,000 did.

**Cause.** A seed had to tear a record, by a flipped bit and not a cut, in a place where the record still parses and says something that matters. Of the 888 bits of one record of ledgers, 621 do no harm.
The new kinds of damage made that rarer: `Rotten` took half of the draws of `Torn` among the random faults, and it spares the ledgers. And a run ends at its first broken promise, which for 136 of those bits is `ProgressKept`,
where the test asks for another. How often the flaw was caught before was not measured. At one in a thousand, about one change of the draws in seven fails the test.

**Fix.** A scene in place of seeds. A lone peer restarts in mid-search with one bit of its ledgers flipped, each bit in turn, until one of the same three promises breaks. With checksums, each of those runs must keep all promises.

**Test.** `rule_7_records_without_checksums`, now in `crates/sim/src/tests/checksums.rs`. 131 of the bits catch the flaw.

**Cost.** It takes two seconds. It no longer shows that the random faults would find this flaw.
