# Behind one address a certificate was spliced from several peers' proofs

Class 2. Fixed.

**Seen.** By the outside test of clients. Python, and on a slow line `result --certificate`, replaced a sound certificate with one that `check` refused. With two peers in turn, Python's download never ended.

**Cause.** Both took an address for a peer, and fetched the proof in parts. Each peer's proof has bytes of its own. Python's loop had no deadline.

**Fix.** A proof comes in one reply, which is written to a draft as it arrives. HTTP's framing shows one that broke off. Python asks for it on the connection that said `ready`, and gives up with its patience.

**Not done.** A hash in `ready`, for each part to name. It would add to the API, and no client resumed a download anyway.

**Test.** `test_a_certificate_comes_whole_through_one_address_for_all_peers`, in `tests/test_lines.py`.

**Cost.** None.
