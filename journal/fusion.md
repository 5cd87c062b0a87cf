# The best of many trees

**Problem.** A dense area was slow to 0.1% and to 0.01%, and hardly any was proved. We had blamed the LP. But with the endgame and the searches switched off, its bound on an area of 15,490 premises was within 0.011% of the optimum
after 16 rounds, and within 0.004% after 45. The tree was what lagged: each rounding was 0.025 to 0.05% dear, and searches of the support and patches needed 24 s to find the last 0.01%.

A rounding is wrong in a few places of every hundred, and the next one in others. Yet a tree was taken whole or not at all.

**Decision.** Two trees are *fused* (`heuristic/fusion.rs`). Each vertex keeps its parent in the one, or takes that in the other. A vertex needs its parent, and no two may be each other's.
Those are implications, so the best of all the combinations is a maximum closure, which is one minimum cut. A longer loop is forbidden when it turns up, and the flow goes on from where it was.
It knows nothing of sites or streets, so every rounding, patch and search of the support is fused into the best tree. It takes a tenth of a rounding's time.

Along streets, rounding now draws many *samples* of only what is in dispute (`branch/cuts/rounding/samples.rs`). Each misjudges every street by a factor, and gets one local search.

Figures are single runs on one thread of a busy machine. The areas are from an invented million, with their borders' prices. Costs are in hundredths of a unit, and that area's optimum is 2,016 million.

| The tree above the optimum, in thousands | Round 7 to 9 | Round 10 to 12 | Round 14 to 17 |
|---|---|---|---|
| Roundings alone | | 660 | 450 |
| Patches from round 4 on, which take two rounds' time each | 1,120 | 260 | 115 |
| Patches from round 6, in windows of 150 streets, and of 50 | 565 and 760 | 390 and 290 | 230 and 170 |
| **Each rounding fused** | 460 | 340 | 220 |
| The same with no local search | | 380 | |
| Four noisy roundings of the whole graph in a round, which take three rounds' time | 66 | 6 | |
| **Samples of the dispute, in a quarter of a round's time** | 270 | | 83 |

## What mattered, and what did not

- **The cut, and not the parts.** We first meant to take or leave each connected part of the difference, as a partition crossover does. In a city the turned trunks join nearly all parts into one. That was not built.
- **Lines.** A whole district may be better laid otherwise, and no one sample have all of it right. So samples are also fused with each other, until three add nothing, and then a new line begins.
  With that, and with half-used streets counted as more or less used by turns, the last 40,000 came sooner in some runs. The runs differ too much to give a figure.
- **Patches of towns are gone,** and so is the search of a support of over 3,000 edges. 898ca383 has both.
- A wider dispute, a local search of the whole graph after the samples, twice the noise and twice the share were all within the noise.
- Four threads that each draw their own samples find nearly the same gains. The depth of one line counts, and not the number of lines.

## What is left

On the hardest areas a gain of 30,000 to 60,000 can still come after ten passes of the endgame, which until then prove nothing that lasts. Only a split shows the samples the other half of such a district.
