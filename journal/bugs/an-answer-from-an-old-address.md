# A keeper that nothing could reach kept its weight, since it answered at its old address

Class 2. Fixed.

**Seen.** In `unreachable`, at a2d687eb with seed 915005071, two peers of a site restarted with an `--advertise` at which nobody listened. Each was made a keeper at that address. One lost its weight after 36 s,
and the other had not after 31, when a second site died. The fleet refused until `recover` (P20, P21).

**Cause.** Each still listened at its old address. It answered pings to that one under its new name, and that passed for an answer to the pings that had gone to the new one.
In every run the old address was probed for the 7 s until it counted as dead. In this one the gateways were idle, and the times fit their roll calls, which probe the holder of an old claim until the roster forgets it, after 25 s.
A peer with a copied disk also sends pongs that nobody has asked for, and those counted too.

**Fix.** A ping says where it was sent. A pong that follows no ping to its sender's own address says so, and does not show that the sender can be reached (`answers/upkeep.rs`, `overlay/links.rs`).

**Test.** `a_keeper_is_not_followed_to_an_address_at_which_it_cannot_be_reached`, in `end_to_end/machine.rs`.

**Cost.** A field in each of the two messages, in protocol 10. While a peer of 0.2 is alive, neither is sent.
