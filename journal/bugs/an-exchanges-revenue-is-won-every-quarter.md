# An exchange's own revenue is won in every quarter

Class 1. Fixed.

**Seen.** By the outside test of maps. One plan's margin was 8,480 in its bill and 58,480 in `compare`, and a quarter that built nothing won 50,000.

**Cause.** The business case skipped exchanges, but the row `revenue won` and the curve did not.

**Fix.** The business case counts it too, and an exchange that an earlier plan had open is `was_served`.
To count it nowhere was tried first. Then `--site ID=source` loses that site's revenue, and its margin cannot be compared.

**Tests.** `towns_are_known_by_their_places_and_an_exchange_is_won_once`, in `maps`.
