# A fleet never formed if the names in `--join` resolved only after the start

Class 4. Fixed.

**Seen.** Three machines with no default route listened on `0.0.0.0`, and their names resolved two seconds later. All three went by `127.0.0.1` for good.

**Cause.** A peer goes by the local address that leads to its contacts. With none, it guessed once, from the default route or else loopback.

**Fix.** It still guesses, so that a peer with dead contacts starts. But it goes on asking, and if a contact shows the guess to be wrong it starts again in the same process (`peer/address.rs`).

**Test.** `a_guess_gives_way_to_the_route_to_a_contact` in `address.rs`.

**Cost.** One restart, only where the address was wrong.
