# The checker rejected a sound dual ascent, and nobody knew why

Class 5. Fixed.

**Seen.** Four rejections had been seen once each, and never traced. Their graphs were not kept. Fuzzing with low tolls, with assertions on so that each rejection fails, gave ten in 78,000 runs, under four messages: "closed with a bound of", "the bound is short of", "edge is not ruled out" and "the argument shows". Two had default flags.

**Cause.** All ten had one cause. An ascent from a root that hangs raises the root's cut first and lowers it by steps. It must not make an arc out of a site dearer again, since a component would shrink, which a layer of potentials cannot say. `Hanging` looked only at the sites next to the root. When a group stands in for the hub it has none, so a relay elsewhere was missed. The dual was valid, and its witness was not.

**Fix.** It looks at the arcs out of every site (`steiner/src/bound/sites/hanging.rs`). With [the false cut](false-cut-gives-a-wrong-optimum.md) that makes two causes of rejections that need a plain file with tolls. Whether they explain all of the first four cannot be shown without their graphs.

**Test.** `the_checker_follows_an_ascent_from_a_group_beside_a_relay` in `steiner/tests/leaves.rs`.

**Cost.** None that could be measured.

**Tried.** The messages pointed at the search, reduced costs and arguments. What found it was printing the arcs that the checker left negative: all led out of one relay.

After the fix, the same fuzzing found nothing on fresh seeds.
