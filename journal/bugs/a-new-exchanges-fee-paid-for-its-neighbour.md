# A new exchange's old fee paid for its neighbour

Class 1. Fixed.

**Seen.** A customer of one quarter was an exchange in the next, and a new site at its place paid no fee. Found by the outside fuzzer of plans' figures.

**Cause.** No exchange was matched with the earlier plan's customers, so its neighbour took its twin by place.

**Fix.** An exchange is matched too, if a customer had its id.

**Test.** `a_customer_that_becomes_an_exchange_pays_for_no_neighbour` in `crates/maps/tests/imports/laws/quarters.rs`.

**Cost.** One pass over the earlier customers for each exchange.
