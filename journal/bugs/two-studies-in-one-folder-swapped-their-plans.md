# Two studies in one folder gave each other's optimum as proved

Class 1. Fixed.

**Seen.** By the outside test of clients. A variant was `optimal` at 30, where its optimum is 110.

**Cause.** A study read its files back from `folder` by name, and the other had overwritten them.

**Fix.** A study works on copies of its own, and only writes to `folder`. A file of the same name there is still replaced, as when a script is run again.

**Test.** `test_two_studies_in_one_folder_keep_their_own_plans`, in `tests/test_python_trees.py`.

**Cost.** With a `folder`, each file is written twice.
