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

Calls of methods, since that takes types. Two files that each add methods to one type may call each other unseen.

## What is left

A folder that still has a circle is named in its crate's test, by `assert_circles_only_in`, which fails once it is mended.
In `peer/network` the circle is real: sending dials, a new connection receives, and admitting a message may send one.
Moving `Network`'s fields to another file would pass the test and change nothing, so that was not done.

`protocol`, `steiner` and `proof` keep their layers, but 77, 77 and 46 of their imports lie on circles. `maps` has 164.
None of the four has this test yet. Nor have `search`, whose `problem.rs` holds both the plain values and the traits that
need everything else, and `local`, whose `Options` belong below `run.rs`.
