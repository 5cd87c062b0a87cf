# One read that hung kept every peer unready

Class 4. Fixed. Found by the outside test of the fixes. No release had it.

**Seen.** One of six peers restarted, and its read of a running job's ledgers never ended. Its writes worked. After 109 s all six still failed `/readyz`, and none named a disk.

**Cause.** Its neighbours [wait for that search](ready-peers-overlook-a-longer-search.md), unless its disk reports trouble. Only writes were timed.

**Fix.** A read that has taken 60 s is trouble too, until it ends (`protocol/src/base/reads.rs`). That peer says so in its log and at `/readyz`, and the others go on without it.

**Cost.** They are unready for that minute. After it they do not speak for the search on that disk, as with any sick machine.

**Test.** `a_read_that_hangs_is_the_trouble_of_its_own_machine_until_it_ends` in `crates/sim/src/tests/returning.rs`.
