# `--site` closes a required exchange, or moves a paid connection

Class 1. Fixed.

**Seen.** By the outside test of maps. `e2=source` left a `required` exchange closed, at "9000 less, and that is proved". A built customer that was moved by 2.4 km paid no connection.

**Cause.** Any new terms cleared `required`, and a new place kept all that an earlier plan had paid for.

**Fix.** An exchange keeps its `required`. A site that an import would take for another at its new place leaves its connection, its opening and its load behind.

**Tests.** `what_a_variant_moves_away_leaves_its_connection_and_its_opening_behind` and `a_variant_costs_what_an_import_with_its_change_does`, in `maps`.
