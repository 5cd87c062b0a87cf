# Nobody called a seed that had just gone, so it founded a rival when it came back wiped

Class 2. Fixed.

**Seen.** Five peers of one site joined by the first. That one was wiped, and started 4 to 5 s later. In about half of the tries it showed an empty list 2 s after its start. In the simulator the same
happened after 3 s in a site of 24, and at once if the seed had been stopped cleanly.

**Cause.** [The wait before a founding](wiped-seeds-found-before-they-are-called.md) counts on the old fleet calling its seeds all the time. It called them only once they counted as dead, after 7 s.
Neighbours and keepers give up on a peer much sooner, and at once if it says that it leaves. The first fix was tried on seeds that were keepers with no spare, and those are probed for 12 s.

**Fix.** A site's first gateway calls a seed of that site once it has been quiet for 2.5 s. A peer that hears a seed leave calls it from then on (`overlay/discovery.rs`).

**Test.** `a_wiped_seed_is_called_however_long_it_was_down` in `sim/src/tests/founding.rs`.

**Cost.** A few small messages to each seed that goes.

**Tried.** On paper, to do without the wait. Wiped seeds have the same disks, flags and keys as new ones, so only a call can tell them apart, and no time is long enough to be sure that none will come.
An operator's word for each new fleet would do, but a fleet must start without one.
