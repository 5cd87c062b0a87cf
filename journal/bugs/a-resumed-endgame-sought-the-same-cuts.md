# A resumed endgame sought the same cuts again

Class 5. Fixed.

A saved LP lacked its random state. So each life of a paused endgame began with the same draws, and a leaf that got one round in each life ran the same zero-half eliminations every time.
Its values were also rounded only when they were saved, so no resumed run could be compared with a calm one.

`an_endgame_that_dies_at_every_pause_closes_as_many_roots_with_little_more_work` passed or failed by luck: changes that only reordered sums gave 1.9, 2.8 and 3.1 times the calm work, where it allows 1.5.

The seed is now saved, and a leaf's values are rounded after every round. The test is unchanged. An endgame that dies at all of its 169 pauses now does 1.0001 times the calm one's work.
