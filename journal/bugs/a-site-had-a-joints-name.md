# A site had the name of a joint

Class 5. Fixed. Found by the outside test of the planner's files.

**Seen.** With the ids `#5` to `#8`, a cable's `from` or `to` stood for two places a kilometre apart, so by those columns the tree had loops.

**Cause.** A joint was called `#` and its vertex's number, whatever the sites were called.

**Fix.** If any site's id has that form, the joints' numbers begin with more zeros than any site's does.

**Cost.** A country's legend is unpacked once more, since each district must know of the others' ids.

**Test.** `no_joint_has_a_sites_id` in `crates/maps/tests/imports/gate.rs`.
