# The audit log hid which job was deleted, and left out malformed requests

Class 5. Fixed.

**Seen.** With a percent-encoded id a DELETE got 200, and a search of the log for the id found nothing. Requests that got 400 or 431 for their headers left no line (`audit-log-omits-malformed-requests`).

**Cause.** The id, and the name of a removed machine, were cut from the raw path. The error of a request that the HTTP library refused by itself was dropped.

**Fix.** The log parses the path as the handler does. The library's error is logged as a stranger's refusal, within the same limits.

**Test.** `end_to_end/access.rs`: `a_change_is_logged_before_it_is_made_under_its_plain_id_and_so_is_a_malformed_request`.

**Cost.** None.
