# Behind one address, the page's download of a certificate failed

Class 5. Fixed.

**Seen.** By the outside test of the fixes for callers, with requests passed to two peers in turn. The download got 503, "this peer has not collected it".

**Cause.** The page took the peer that said `ready` for the one that it would reach next.

**Fix.** It asks again, ever more often, and has the certificate collected again in between, for ten rounds. The proof comes in one reply, so it is one peer's.

**Test.** `test_a_certificate_comes_though_each_request_reaches_another_peer` in `tests/test_page_lines.py`.

**Cost.** Each peer that such a collection reaches makes its own.
