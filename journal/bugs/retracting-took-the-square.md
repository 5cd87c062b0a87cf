# `check` took the square of the refuted children of a node

Class 4. Fixed.

**Seen.** By the outside test of certificates. On a file of one edge, a certificate of 4 MB needed minutes.

**Cause.** Each return searched all that the node had learned, and added its fact again.

**Fix.** A node keeps them in a set, and learns none twice.

**Test.** `many_refuted_children_of_one_node`.

**Cost.** None measured.
