# Lengths in an instance, and the sites that are too far

The solver for a longest route needs a whole length for each edge and a limit for each site. A planner gives one number, and
expects the plan's `route_metres` to keep it. This page is about the way from one to the other. [The solver](longest-route.md) has its own.

## The rule comes last

Import, `what-if` and `curve` all end in a draft. The rule is put on that draft in one place (`maps/limits`), and a variant first lifts it.
So a new exchange, a ban or a longer limit judges every site anew, and a site that `--too-far leave` dropped can come back.

The other way was to make the limit one of the import's rules for drops, which a variant replays. That holds only along roads, and not after a
forced or banned route, which edits the graph. It was not built.

A price for each premise is the one change that does not lift the rule. A price makes every site optional, and an optional site that is too far is not served.
The curve's points would then choose among other plans than its end does, and its bound rests on their being the same.

## Millimetres, rounded up

| Unit | Most that 1,000 edges add to a route | Longest limit in 32 bits |
|---|---|---|
| Metres | 1 km | Any |
| Centimetres | 10 m | 42,900 km |
| **Millimetres** | 1 m | 4,290 km |

Lengths are rounded up, so a plan that keeps the file's limit keeps the real one. The limit is rounded down to a centimetre, since plans show centimetres.
The draft and the plan measure an edge with one function, so a drop begins at the same wall in both.
For Lauf's 6,000 points the section adds 8% to the file (3.26 to 3.53 MB), and the import takes 0.49 s in place of 0.40 (single runs, on a loaded machine).

## Three ways in which a plan could have broken the limit

All three were found by reading, before the first run.

- **A plan is not drawn from the answer's edges alone.** It takes the paid cable, and finds its own routes over free edges, so that no figure rests on the solver's choice.
  It preferred built cable and built drops to short routes. Under a limit the file's lengths now come first. The answer's edges are among those that it may use, so no route gets longer.
- **`curve` shows a quick tree** if its solves were stopped before one met the target. That tree came from the plain solver. It is now mended by the rule's own.
- **Cable that passes through a town serves it.** An optional town that is too far would then block the way to a town that `--too-far serve` lets in.
  Its edges go to a junction at the same spot, and it keeps its revenue on a vertex with none.

## Choices where the rule is silent

- A `required` site that is too far fails the import under `--too-far leave`. To serve it over the limit would be a choice that nobody made.
- The ends of a forced route that are no sites have no limit.
- `--no-verify` is raised to verifying, since the search closes no node without the checker.

## Measured

Single runs on a loaded machine. On Prince Edward Island, with an exchange for 3,000 premises and a limit of 20 km, 2,044 sites are too far.
The import takes 4.3 s in place of 3.2, and the file grows from 31.2 to 33.2 MB. Packed, Lauf grows from 330 to 437 kB, since lengths are
packed as plain text. They could be predicted from the places, as costs are. That needs a new packed format, and was not done.

## Not done

With a reach, a site that is served from another site's drop is measured to the end of that drop, and not to where the drop enters its circle.
That is never too short. To be exact the drop would have to be cut there, as roads are.
