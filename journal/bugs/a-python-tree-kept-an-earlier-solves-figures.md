# A tree from Python kept the figures of the solve that its graph came from

Class 1. Fixed.

**Seen.** By the outside test of clients. A first phase was solved within a plan's tree. It cost 5, and said that 60 was spent. The same test found Python saying that a cancelled job "gave no tree", though the fleet held one.

**Cause.** The tree copies its graph's attributes, and a solve set only those that it had.

**Fix.** An earlier solve's figures are taken out first. The error for a cancelled job says that its tree is unproved, and how to go on from it.

**Not done.** To return a cancelled job's tree, as the test's script asks. A caller who set no limit would then get an unproved plan with no error.

**Test.** The last two of `tests/test_python_trees.py`.

**Cost.** None.
