# A plan's cables alone may pay fees again

Class 1. Open. Found by the laws, in 1 of about 2,000 villages with duct in their fields.

**Seen.** Given only the layer of cables, the next quarter costs 826.58. Given the whole plan it costs 549.08. The first should have been the same, or refused.

**Cause.** Not found. The difference is five fees of 55.50, so `doubt` in `import/customers.rs` probably misses sites that are served where the plan has no cable.

**Fix.** None has been tried. Give the whole plan.

**Test.** `GRIDWISE_TEST_SEEDS=1000061499..1000061500 cargo test -p gridwise-maps --test imports cables_alone_cost` fails. It has no expected failure yet.

**Cost.** None.
