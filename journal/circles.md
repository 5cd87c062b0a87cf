# Circles of imports

## The problem

The test of [layers](layers.md) knows only the modules beside `lib.rs`. A review by hand found three circles in
`peer`, two of them inside `http/`, where that test cannot look.

## Options

| Option | Outcome |
|---|---|
| A list of layers for each folder | Not built. `http/` alone would list over 40 files, and each new file would need a place |
| Search the text, as the old test does | Not built. It cuts a line at the `//` of a URL, and cannot follow `super::Name` through a `mod.rs` |
| Read tokens, follow each name to the file that defines it, and look for circles | Chosen: `layering::assert_no_circles`. It needs no list |

A folder counts as one file among its neighbours. What a `mod.rs` defines counts as a file too, and what it only
passes on with `pub use` does not. Tests are left out.

## What it found

Far more than the review: in `peer/http`, one circle of 30 files and folders. Eleven of the 18 crates that had no list of layers had a
circle. There were three causes.

| Cause | Example | Mended by |
|---|---|---|
| A `mod.rs` defines what its files share, and also calls them | `State` beside the router; `Findings` beside the list of checks | Moving the shared part down |
| A file holds a part of the shared state, and code that needs the whole | `Rounds`, `News`, `Watch` | Parting the data from what runs it |
| A small tool lies where it was first needed | `be_nice` in `workers.rs`, `read_at_start` in `store/` | A file of its own |

The first version counted a bare `#[test]` function and a `mod` line as uses, and so showed imports that are none.

## What it cannot see

It missed macros at first, and with them a circle in `history/check`. They now count as definitions.

Calls of methods, since that takes types. Two files that each add methods to one type may call each other unseen.

## The large crates

`protocol`, `steiner` and `proof` kept their layers, and yet 77, 97 and 54 of their imports lay on circles. Some fifty moves of one type or function ended nearly all of them.
The count had made the work look larger than it was: one alias, `Time`, beside the host's events tied up most of `protocol/base`.

Five circles were real, and needed a change of design.

| Circle | Now |
|---|---|
| A search makes cursors, and each cursor tells the search which bound leads | Both hold a `LedPart` |
| The scheduler starts methods, and these start whole solvers, which have schedulers | Its caller hands it the way to make one |
| An argument has regions, whose cases have arguments | A region lists its cases, and the argument checks them |
| An epoch asked the outbox for the number of sites, and the outbox sends epochs | It takes the settings |
| In `peer/network`, sending dials, a new connection receives, and admitting a message may send one | A link and the admission have their own state, and are handed a closure to dial or to nudge. Moving `Network`'s fields to another file would have passed the test and changed nothing |

## `maps`

It had 164, and nearly all its folders lay on one circle. Most were a `mod.rs` that held what its files share. The rest ran through the legend, which holds a site and a recipe,
while readers and tariffs took small things from it: a line's role, a finding, and the marks of a plan's own features. Those moved down to the stage that first needs them.
`roads/` had priced lines, joined them, numbered the graph and run the import. It is now `price/`, `roads/`, `model/` and `import/`.
