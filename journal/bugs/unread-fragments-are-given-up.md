# One failed read cost a saved run its certificate so far

Class 2. Fixed.

**Seen.** If the partial certificate could not be opened or read, `solve --resume` called it lost, deleted it, and searched all of that again.

**Cause.** Every error counted as absence. And the new file's folder was not synced, so a power cut could take it from a save that vouched for it.

**Fix.** Only a file that is missing, or has the wrong hash, is given up. Any other error ends the command, and names the file. The folder is synced (`cli/src/saves/fragments.rs`).

**Test.** `fragments_that_cannot_be_read_for_the_moment_are_not_given_up`, end to end.

**Cost.** A file that stays unreadable must be deleted by hand. One more sync for each certified run.
