# Bugs

One page a bug: how it showed, its cause, its fix and its test.
