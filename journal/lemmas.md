# Searches that block each other are merged without loss

To follow.
