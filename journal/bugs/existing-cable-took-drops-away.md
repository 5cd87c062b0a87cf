# One more existing cable took a site's drops away, and so raised the optimum

Class 1. Fixed.

**Seen.** On sparse random maps, 22 of 737 new cables made the plan dearer, by up to four times.

**Cause.** There were five.
1. A site had drops to only as many cables as roads, and to none 100 m beyond the nearest cable.
2. Roads were counted on each connected part, and a cable made two parts one.
3. A cable brought a scrap of road into use. That was then the site's nearest, or within its reach, so it lost its drop to the street. With no exchange, another part could become the chosen one.
4. A cable that ended on a bent road cut it in two, and both halves counted among the nearest three.
5. With `--transit`, no cable passed through a site once existing cable was within its reach.

**Fix.** A site gets all that it would have with no cable, and then what the cable adds (`find` in `roads/access.rs`). Roads are counted on the parts that roads alone make. Every cable within the limit gets a drop,
unless free cable leads there from a drop that costs no more. A site that has drops lets cable through.

**Test.** The first four in `crates/maps/tests/imports/more.rs`. On the same kind of random maps 3 of 1,956 cables still raise the optimum, [by the stated limits](a-nearer-line-takes-a-drop-away.md).

**Cost.** With existing cable the drops are sought twice: up to 0.3 s more on three real towns. They got 0.4% more edges with no reach, and 7% and 18% with one. `andorra-full` falls by 0.2%, to 4,478,421.
A town's whole plan as existing cable that has a price gave three times the edges, and took 4 s to solve in place of 1.
A site may now have more than `--drops` drops to cables. A road that a cable cuts in two no longer gets a second drop, so an optimum can also rise to what the rule says.

**Tried.** Counting a cable as one line through its junctions with roads, as is now done for roads. A long bent cable then lost drops, and 1 of 250 maps got dearer.
