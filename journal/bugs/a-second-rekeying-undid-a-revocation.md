# After two `--rekey`s, a revocation missed the files of the first

Class 3. Fixed. Found by the outside test of the fixes.

**Seen.** The files of one `--rekey` were handed out, and the command was run again. A user was revoked with the keys that the fleet still ran on. After the restart with those files, hers worked.

**Cause.** Only the newest keys [signed it too](new-keys-undo-a-revocation.md).

**Fix.** So do all that were set aside later, by the times in their folders' names.

Two slips before the restart now get advice. A revocation with the new keys failed, but said only to repeat it: it now names the old ones. `site add` with the old keys succeeded, and then no peer would start with the new files: it is now refused.

**Cost.** One more line for each `--rekey`, until the restart.

**Test.** `a_revocation_after_two_rekeyings_covers_the_files_of_either` and the next in the end-to-end `keys.rs`.
