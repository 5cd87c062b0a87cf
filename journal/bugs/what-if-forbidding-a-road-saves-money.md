# Forbidding a road "cost less, and that is proved"

Class 1. Fixed.

**Seen.** With `track=never` a farm worth 9,000 was cut off, and the variant cost 2,910 less. The truth is 6,090 more. If the farm had to be served, there was a plan all the same.

**Cause.** Such a change runs the import again, and an import leaves a site that is out of reach out of the problem, with its revenue.

**Fix.** A site that was in the problem, or that the change names, *stays*: with no edges if need be. That showed a second fault. With no exchange, an import puts the one tree on the part of the streets that has most sites, but once a change has split them, the best plan or the only one may be on another. Those parts are kept too (`islands::beyond`). A variant may also have nothing to serve, or an exchange out of reach.

**Test.** The chains of random changes in `crates/maps/tests/imports/chains.rs`, against brute force.

**Cost.** A reach and its removal no longer cancel if the reach took a site in.
