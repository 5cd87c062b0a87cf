# Certificates: differences, and no more bits than a bound needs

**Problem.** In round 1 cc3-10p's certificate took 2.1 GB, and hc7u's 291 MB. The aim was a tenth. Better bounds and first trees had
brought them to 420 MB and 33 MB. We then counted the bytes by field:

| File | Nearly all of it is | Bits for each |
|---|---|---|
| cc3-10p | 196 million potentials of the flow bound, in 4,063 tables | 16.9 |
| lease-400 | 17 million multipliers of the cover bound, each with its row | 30.5 |
| hc7u | [Padding](small-certificates.md): 16 bytes for each pass over a cover of 200 rows | |

**Decision.**

- Each potential or multiplier is written as a difference from the last of its kind, in an adaptive Golomb code (`proof/src/series.rs`).
  Any numbers give a valid bound, so no verdict rests on that code.
- A table that closes its node usually has bound to spare. For a certificate the solver drops up to seven bits, for as long as it still closes.
- Multipliers have 12 bits, and had 15.
- A pass over a cover costs 4 bytes.

One thread, one run each, and every certificate checked:

| MB | Round 1 | Before | Now | Seconds to check |
|---|---|---|---|---|
| cc3-10p | 2,100 | 420 (three threads, 5,214 nodes) | **188** (4,523 nodes) | 7 |
| hc7u | 291 | 32.7 | **17.8** | 5 |
| i320-311 | 23 | 17.1 | 9.6 | 0.3 |
| lease-400 | | 66.7 | 35.6 | 1.9 |

So the format gives a factor of two. The other five or eight are the solver's, and a file whose search has not shrunk gains only the two.

## What lost

Guesses for a potential, as the bits that an ideal code would need, over 40 tables:

| Guess | cc3-10p | i320-311 |
|---|---|---|
| None | 15.5 | 12.6 |
| The row above | 14.8 | 13.7 |
| **The last table** | 11.6 | 11.6 |
| That, and the change in the column before | 10.9 | 12.6 |
| That, and the change in the most similar row | 9.0 | 11.8 |

The last needs a search over all pairs of rows, and gains on only one of the two.

- **Still fewer bits for multipliers.** lease-400 takes 42, 36, 31 and 26 MB with 15, 12, 10 and 8, in as many nodes. We stopped at 12, since this
  also changes searches that keep no proof, and prices far below the typical one would vanish.
- **Fewer bits for every table** (11 of the penalty, for 13) saved 4 to 13%, and cost i640-211 a fifth more nodes.

**Not done.** The parent bound's prices take 3 KB a node on i320-341. Most are zero or unchanged, which suits Zstandard better than this code.
