# With a longest route, a large map kept its shortest routes for a plan

Class 5. Fixed. Found in the first run of an invented country.

**Seen.** 100,000 premises at 20 km were 27.5% open after 100 s. The bound was the plain solver's, and the plan was still the first.

**Cause.** A thread mended the plain solver's trees on the side, but it lived for only one of that solver's slices. On a large map a mending outlasted the slice, and its result was dropped.

**Fix.** That thread now lasts for as long as the plain solver's best tree breaks the rule. A large map on which the rule surely binds [does not run the plain solver](../districts.md).

**Test.** None, since it shows only by the clock.
