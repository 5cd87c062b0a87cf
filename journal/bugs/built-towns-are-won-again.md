# Between towns, the next quarter wins a revenue or pays an opening again

Class 1. Fixed.

**Seen.** By the outside test of maps, and the law of plans that are given back. One new row at the top of a list with no ids cost an opening of 5,000 again. A mast on the way to a town was `revenue won` twice.

**Cause.** Who was served was worked out from the cables' `premises_beyond`, by the ids of their ends. A mast has no premises, and an id may be a row's number.

**Fix.** A plan's towns are read where it has them, and all are matched by place.

**Tests.** `towns_are_known_by_their_places_and_an_exchange_is_won_once`, in `maps`.
