# A clock that had been ahead pinned a machine to its old address

Class 5. Fixed.

**Seen.** One peer's clock was a year ahead for 3 s. Another machine then moved and died, and was listed at its old address, as just seen. A removal at a peer whose clock was years behind came undone.

**Cause.** The sighting with the greatest wall time won, and a removal expired 90 days after its remover's date.

**Fix.** A sighting from the future loses to any other. Old removals go only once the list is half full.

**Test.** `a_wrong_clock_neither_pins_a_sighting_nor_undoes_a_removal`, in `crates/peer/src/machines.rs`.

**Cost.** Up to 5,000 removals stay in the list.
