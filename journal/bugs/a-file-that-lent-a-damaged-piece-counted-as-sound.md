# A file that had lent a damaged piece still counted as sound

Class 5. Fixed. Found by the outside test of large jobs, as a lead.

**Seen.** Read, and then played in the simulator. A variant's join found a piece of another job's file damaged, and fetched it. That file counted for votes until the scrub came by.

**Cause.** Only the borrower was told.

**Fix.** The lender's file is read back at once, and fetched again.

**Cost.** None.

**Test.** `a_file_that_lends_a_damaged_piece_is_mended_at_once` in the simulator.
