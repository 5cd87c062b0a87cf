# Equipment and a business case

## The problem

A plan had trenches and no cabinets, splitters or sizes of cable, so it could not go to a contractor. Its bill had revenue and spend, and no margin, payback or subsidy, so it could not go into a bid.

## The design

The tree is fixed first, and is then equipped exactly (`maps/src/plan/equipment/`). At invented prices equipment is 3% of the outlay on Leipzig's real roads.
A prototype bounded what choosing both together could gain at 1.8% on Lauf and 1.6% on Aachen. So the label is *cheapest for this tree*.

Each premise has a fibre to a cabinet on its way, and each splitter a feeder fibre from there. The program goes from the leaves up. A subtree's state is the number of fibres that it still needs from above.

| Choice | Why |
|---|---|
| Only the states that cost less than all with fewer fibres are kept | The prototype filled a table of 289 by 289 at each joint, in 2 to 3 s for a town in Python. Fewer fibres are never worse further up |
| The state with no cabinet is always kept | It alone needs no feeder. So the feeder can have a price a metre, whatever it holds, with no second dimension |
| States share their choices, as lists in one arena | No table is kept for the way back |
| Cabinets stand only at the ends of cables | Along a cable the cost is linear in the place |
| The best splitters are worked out at each joint | Each needs a fibre to the exchange, so the mix depends on the distance |
| It is a function of one tree, and the bill adds up its rows | A country is drawn district by district, and gets the same bytes as the whole |

A test holds it against every way to share seven premises among six joints, and every way to fill the cabinets there, for 400 random catalogues. It was run once with 1,500.

## What lost

These were reasoned through, and not built.

- **A feeder at a price for each fibre alone,** as in the prototype. One fibre to a cabinet 5 km out would cost 100, where any real cable costs over 2,000.
- **Feeders in the catalogue's sizes.** The state would be a pair, and a step in price far upstream makes little of it safe to prune. To size them after placing the cabinets would make the label false.
- **Keeping a block of flats on one cabinet.** That is bin packing. Any sites that have come as far cost the same, so whole ones are taken first, and one that is split lists both cabinets.
- **Leaving equipment out of the phases' budgets.** Every phase would overspend. A cabinet is paid for with the cable that leads to it.
- **Scaling revenues by the take-up in the instance.** The flags would then need a new solve. They only read a plan, and its note says that it was chosen at the full revenues.

## What it takes

`gridwise plan --bill` with `examples/equipment.csv` and without, alternately, on two cores of a machine whose load was 50 to 110, with the profile `quick`:

| Map | Without | With | The equipment's part |
|---|---|---|---|
| Leipzig, 77,381 premises and 26 exchanges. Seconds | 1.5, 1.3, 1.5 | 1.8, 2.0, 2.1 | About 0.5 s, for 425 cabinets |
| A million invented premises, 462 exchanges. Processor seconds | 42, 38 | 47, 53 | 5 to 14, and under 100 MB |

A later build took 36 and 48 processor seconds for the million, so ten would add about 120 over all threads. Ten million were not run. One tree takes one thread, so a country with one exchange would not gain from more.

In that plan of Leipzig, 613 private ways are dug, with 63 km. The busiest has 2,605 premises beyond it.
