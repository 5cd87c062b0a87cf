# A plan's cables alone may pay fees again

Class 1. Fixed. Found by the laws, in 1 of about 2,000 villages with duct in their fields.

**Seen.** Given only the layer of cables, the next quarter costs 826.58. Given the whole plan it costs 549.08. The first should have been the same, or refused.

**Cause.** An older plan was given too. It had no cable, so it read as a layer of sites. Its one customer was served at `#12`, which was also an end of the newer cables, within 200 m. So `are_of_one_plan` in `import/customers.rs` paired the two, and `doubt` never ran. The first guess, that `doubt` missed sites, was wrong.

**Fix.** A site with a route of 0 m is served where its plan starts. A layer that serves only such sites vouches for no cables. If a fee is then in doubt, the import is refused and asks for that plan's sites. The first fix only refused a pair where a cable led to such a site, and fresh seeds found both plans starting at the same one. A layer that has lost `route_metres` is paired as before.

**Test.** `a_plans_cables_alone_cost_what_all_of_it_does_or_are_refused` has the seeds 1000061499 and 70390.

**Cost.** None.
