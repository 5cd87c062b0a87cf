# A test failed if its probe of `/readyz` met a peer that was starting itself again

Class 5. Fixed.

**Seen.** `a_fleet_grows_from_one_site_to_three_and_retires_the_first_with_all_its_jobs` failed once on three busy cores, with no reply to a probe.

**Cause.** Peers start themselves again when the sites change. The test took a probe that met that moment for an error.

**Fix.** No reply counts as not ready. The test still waits for a 200 from every peer, for as long as before.

**Test.** The same one.

**Cost.** None.
