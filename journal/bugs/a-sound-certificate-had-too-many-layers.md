# A sound certificate of 0.6 had too many layers

Class 5. Fixed. Found by the outside review of the checker's changes, before any release had it.

**Seen.** `check` called a certificate of 0.6 wrong, for five capacities on 300,000 vertices.

**Cause.** A node now pays in bytes for its copies of the graph. Release 0.6 wrote an overfull node in about 100.

**Fix.** The bytes of the nodes before it count too. To exempt earlier numbers would have let any forger pick one.

**Test.** That certificate, of 29 MB, passes again. It is too large for the repository, so only the forged one has a test there.

**Cost.** A certificate of 0.6 for such a map would still be refused if its very first nodes were deep and overfull. None has been seen.
