# An export with one flipped bit was restored as another problem

Class 1. Fixed.

**Seen.** Of 800 exports with one bit of `instance.zst` flipped, 99 were restored under the old name. One was proved at 5,283, and the submitted file's optimum is 9,000.

**Cause.** Files are packed without zstd's checksum, tar has none for contents, and `job.json` named no digest. Only the tree was verified, and it still fitted.

**Fix.** An export begins with `B3SUMS`, the digests of its three members (`api/src/export.rs`). The client and the peer both refuse one that does not match. Exports of earlier releases have none and must still be read. They are held against their own `answer.json`: the id, name, owner, rounding and every edge of the tree with its cost. `restore` warns that other damage to those would not show, since nothing in them could reveal it.

**Test.** `no_flipped_bit_and_no_cut_makes_another_export` in `api/src/export.rs`, and `an_export_with_another_file_is_refused_…` in `cli/tests/end_to_end/exporting.rs`.

**Cost.** 1 kB an export. Release 0.2 skips the new member. An export that is edited by hand needs new digests.

**Tried.** Switching on zstd's checksum would change the packed bytes, and so the id of a submission that is retried across releases. It would not cover `job.json` either.
