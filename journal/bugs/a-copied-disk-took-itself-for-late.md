# A copied directory believed that it had missed a machine's revocation

Class 5. Fixed.

**Seen.** By the outside test of the [witnesses](../witnesses.md), before their release. A machine was revoked while the fleet had no job. Later two directories were moved with `cp -a`. Both peers said that they had missed the revocation, started again, and deleted their own plans and ledgers. Other peers held copies, so no node was lost.

**Cause.** The revocations of a copy are not the file that the peer wrote, so all their lines counted as news. Only a `seen` line excuses one, and a peer that had no job then, or came later, has none.

**Fix.** They count as news only if a line is broken. What was missed is written first, so a file of whole lines cannot have lost that and kept the revocation. The disk still counts as a copy.

**Test.** `a_copy_is_late_only_if_its_original_was_or_damage_may_hide_that`, in `peer/access/revocations/tests.rs`.

**Cost.** None.
