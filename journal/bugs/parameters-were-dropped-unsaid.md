# Parameters and flags were dropped unsaid

Class 5. Fixed.

**Seen.** `optical-reach=100` reported no site beyond the reach. `result --phases` showed none unless a file was asked for too. Found by the outside test of clients.

**Cause.** Four routes did not deny unknown fields, and those with no parameters never looked at the query. `result` fetched the instance only for a file.

**Fix.** Those four deny them, and one layer refuses a query on each route that needs a token and has no parameters in the OpenAPI document. A curve refuses a plan's parameters without a `format`. `result` shows phases, and a command that has nowhere to show them says so. That is no refusal, since a config file gives its flags to every command.

**Test.** `test_no_route_drops_a_parameter` and `test_phases_are_shown_or_said_to_be_idle` in `tests/test_callers.py`.

**Cost.** None.
