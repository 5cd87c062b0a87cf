# Leaves followed a mixture of divisions

Class 5. Fixed.

**Seen.** In the simulator, on sites of 20 peers, a user with one search had 0.83 of her due beside a user with four. Eight draws of that scene gave her 0.83 to 1.00. The test's own draw had been a good one, until a vote grew by a few bytes.

**Cause.** A relay tells its leaves each job's pull, and a leaf divides its threads by those. The claims of other sites' leaves often run out just before their renewals reach a relay. Fewer threads then seem to be at work, and each of the division's 32 rounds
raises every pull a little: by up to a factor of 55 in all. That is harmless if all pulls come from one beat. But a leaf is told of each job at another.

**Fix.** The weighted mean of the pulls' logarithms is kept at zero. The same eight draws give 0.99 to 1.02.

**Tried.** To count holders that the relay's roster takes for dead, and holders that it does not know. Neither changed a single figure, since the roster was whole.

**Test.** `users_searches_get_equal_parts_of_the_threads`, unchanged.
