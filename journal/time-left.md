# An honest range for the time left

The share done is the weight of the finished subtrees, counting each as half its parent. It is far from linear in
time. i320-341, without the flow bound, was "99% done" at half time; i640-211 was at 0.3%.

Timelines were recorded on three real peers of a loaded machine, and each rule was scored at every sample from 1% done on.
A figure is the share of samples whose range held the true time left, averaged over runs.

- **Set A:** the 12 runs of SteinLib's branching instances, with and without the flow bound, that ended within 40 s
  and gave three samples or more.
- **Set B:** 10 runs that ended within 120 s: six generated maps with hard cores, three synthetic trees and hc7p.

| Rule | A | B |
|---|---|---|
| The pace so far, halved and doubled | 24% | 31% |
| The slowest and fastest of three paces (all the run, its last half, its last quarter), widened threefold | 37% | 84% |
| and the upper end at least twice the run's age | 85% | 85% |
| and the lower end at most the run's age (chosen) | 86% | 93% |

The second row was our first guess. On A it failed through long tails: in 56% of the samples the end came later than the
upper end. The third row was fixed before B was looked at. The fourth was picked after, so its 93% flatters it.

Honesty costs width: the upper end is typically 4 to 7 times the true time left. Where the share has not moved
for a quarter of the run, no upper end is given, and under 1% done there is no range at all.

Only runs that ended could be scored, which favours the short ones. Eleven more were stopped at their limit; in 2% of
their samples the upper end had already been overrun. Nothing here lasted hours, so the rule is untested at that scale.
