# A peer never got ready, over an infeasible job whose file was lost

Class 4. Fixed.

**Seen.** One fresh seed of the simulator in some 55,000 broke `recovery`: "it lacks part of job …", for ever. A job had been proved infeasible, and then all three disks were wiped or rolled back. Its record was left on some, and its file on none.

**Cause.** A gateway takes `infeasible` only once it has checked that against the file. It owed its neighbours' verdict all the same, and asked for it at every beat. A verdict with a tree was already excused where no file is left to verify it.

**Fix.** So is this one (`lacks` in `spread/catalog.rs`). It is owed again as soon as either peer has the file.

**Test.** `nor_is_the_word_that_it_is_infeasible`, in that file.

**Cost.** None.
