# A file in pieces under zstd was taken for a small job

Class 5. Fixed. Found by the outside tests of callers and of upkeep.

**Seen.** A restored country was parsed by every gateway, had no windows of its map, and got 503 in place of 413 from a fleet that was too small.

**Cause.** An export holds its file under zstd, which was stored as it came, and weighed by its line feeds.

**Fix.** A file in pieces is unwrapped when it is accepted, and stored as `submit` sends it. A job that 0.6 restored stays as it is: restore it again.

**Cost.** An upload under zstd is unpacked once more.

**Test.** `pieces_that_are_restored_are_stored_as_they_were`, end to end.
