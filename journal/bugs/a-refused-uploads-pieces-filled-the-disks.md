# The pieces of a refused upload kept the disks full

Class 2. Fixed. Found by the outside test of upkeep.

**Seen.** A large job's file did not fit, and was refused. Its pieces stayed on the other disks, no list showed the job, and every later job was refused.

**Cause.** A peer stored pieces until its disk was full, and tried again for ever. And a peer that had the whole file offered it for ever, so the job was never dropped as a broken upload.

**Fix.** A peer measures its free room before the first piece, and after any failed write. Without room for the rest and for the joined file it keeps no piece. If the job is acknowledged, that counts as a full disk: at first it did not, and an outside test found that such peers stayed keepers.
A file that reaches no second site, and that nobody has wanted for two minutes, is put to a quorum. If that knows of no such job, and still does not five minutes later, the file goes (`answers/leftovers.rs`).

**Cost.** A disk that fills during a transfer loses its pieces, and fetches them again.

**Test.** `pieces_stay_on_no_disk_that_lacks_room_for_their_file` and `leftovers` in the simulator.
