# Each watcher of the page made its peer probe the keepers

Class 5. Fixed.

**Seen.** `test_many_watchers_cost_the_fleet_no_more_than_one` failed in CI: 96 messages a second with 50 watchers, and 22 with one.

**Cause.** The overview took its `obstacle` from `/readyz`, which [now probes the keepers afresh](ready-while-keepers-are-gone.md) for each request.

**Fix.** The overview shows the peer's standing readiness, as the metrics do.

**Test.** That one, in `tests/test_page.py`. It is unchanged.

**Cost.** None.
