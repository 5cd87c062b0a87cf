# Spend against coverage

Finding the cheapest way to 90% coverage took 43 solves by hand. The aim was the curve and the plans for 80, 90 and 95% in one command, in three times one solve's time
where there are cores to spare. **That time is not met on towns, and Leipzig took [3.6 times](runs/a-machine-for-each-job.md) before the client's part was cut.**

## The design

A quota or a budget is a side constraint that no reduction and no rule of the checker knows. A price for each premise is an ordinary instance with prizes. So each point is such a
variant, proved and checked as any job is, and lies on the convex hull of all plans. Between two points the larger plan is trimmed by a knapsack over its tree, and every solve
gives a line under all plans. An unproved solve still gives a valid line, lowered by its gap.

Bisection needs about ten solves one after another. Here the first round's prices are read off a tree of shortest paths, by the order in which its branches pay, and are solved at once.
`Curve` keeps nothing but its trials, so over HTTP the client holds the jobs' ids, and any peer can say what comes next.

## Where to try prices

For 80, 90 and 95%, with 5,000 to 6,000 sites and one exchange. The cost is the solves of each round. A second round is solved while a plan is over 0.2% from its bound, or 0.1% in the first row.

| Around each target | Lauf | Andorra | Aachen |
|---|---|---|---|
| The quick tree's prices for 2% fewer and more premises | 18 + 4 | 18 + 4, at 0.2% | |
| Five of those, 1.2% apart | 23 + 4 | 23 + 4 | |
| 0.93, 1.02, 1.12 and 1.23 times its price for the target (kept) | 20 | 21 | 18 + 4 |
| The worst of the three gaps then | 0.16% | 0.14% | 0.012% |

More guesses by premises did nothing: the quick tree's price moves in lumps, and is 10 to 20% too low. The multiples were fitted with Lauf, Andorra and Leipzig in view. Aachen was not, and needed a second round.

## The time

On one thread of a loaded machine, in a build with assertions. With a core for each solve, a round takes as long as its slowest.

| | All sites required | Slowest priced solve | Second round | Ratio |
|---|---|---|---|---|
| Lauf | 7.4 s | 36.5 s | | 4.9 |
| Andorra | 5.0 s | 16.1 s | | 3.2 |
| Aachen | 18.7 s | 45.1 s | 47.2 s | 4.9 |

The wrong guess was that a priced solve costs what one solve does. Where most sites only just pay it takes two to five times as long, so the solver's speed on prizes is what is left to gain.
Starting the second round from a neighbour's tree showed no gain. Leipzig, with 77,000 sites, ran only with 14 s for each of 20 solves: it took 12 s before the first and 33 s after the last,
in 2.4 GB, and its bounds were 4 to 21% apart. The knapsack's table has since been cut to a quarter, and the plans are written side by side.

## The client's part

Of Leipzig's 42 s on 42 machines, the slowest job took 23. Each of 20 variants was made from the whole file of 50 MB, packed, sent, and read whole again for its answer.

- **A variant has no map.** The solver reads no coordinates and no legend. It keeps the notes, the price and the original's hash.
- **The legend is read once.** A variant differs only in its terminals, and in free edges after the last, so the original's atlas draws its trees (`Atlas::priced`).
  Those edges depend on the price, which is why each variant is still made by `what-if`'s own code, and not by swapping its prizes.
- **A tree is trimmed once for each target,** and for all targets side by side. It was done once to see whether another round is needed, and again for the plan.

| For each variant of `leipzig-revenue` | Before | After |
|---|---|---|
| Text, MB | 49.5 | 12.7 |
| Sent, MB | 4.6 | 2.0 |
| Processor seconds to make it, and to read its answer | Not timed alone | About 0.15 and 0.3 |

After the last answer, three plans as GeoPackages take about 12 processor seconds, most of them on all threads. **None of this has been timed on separate machines.**

Not built: variants as differences, which need blocks that jobs share in the protocol, and drawing the likely plans while the last solves run, which might gain a second.
The highest prices still start first. Stopped after 24 s on one thread, all from 1,852 upwards had no bound yet, and the lower ones had.

## Against brute force

On 74 small maps every corner of the hull is found, and every bound holds. Of 370 coverages that can be met, 225 are proved optimal, 139 are optimal unproved, and 6 are not the best.
Also growing the plan below the target by shortest paths, and trimming that, left the same 6 (89b84671). It was removed. Closing those takes branching on sites.
