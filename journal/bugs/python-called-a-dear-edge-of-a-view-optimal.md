# On an undirected view of streets, Python called the dearer direction optimal

Class 1. Fixed.

**Seen.** By the outside test of clients. On `nx.to_undirected(streets)` the cost and the lower bound were 300, where the optimum is 10.

**Cause.** Such a view shows other data from each end of an edge. The file had one side, and the copy that became the tree the other.

**Fix.** Both sides of a view are read, as those of a directed graph are, and the tree gets the data of the side that was chosen (`instance.py`).

**Test.** `test_an_undirected_view_of_streets_has_the_optimum_of_those_streets`, in `tests/test_python_trees.py`.

**Cost.** Any frozen graph, such as a subgraph's view, is written to its file by the slower of the two ways.
