# Terminals that are leaves: groups in disguise

**Problem.** In `streets` each site is joined to every corner within reach by an edge of 10^7, and streets cost thousands.
Round 1 took 92, 180 and 362 s on three files, and left two unproved. A trace showed the LP's bound standing still for
rounds on end. It had to learn, cut by cut, which corner each site hangs from, although all cost the same. Every cut also
held the arcs *out* of the sites, which no good tree uses. And three edges in four were such drops, which blinded the
tests that look at a vertex's degree.

**Decision.** Prove which terminals every optimum has as leaves (`format/disguise.rs`), once, as the file is read, and treat those as groups: the tree need
only reach one neighbour. Only a terminal whose edges are all dear is tried, but the test itself uses distances alone. Any two neighbours must be joined by a
path that is cheaper than the dearer of their edges. Where tolls are high, one search from any vertex settles all the terminals. Otherwise
one for each nearly always does.

All times are real single runs, on one thread of a loaded machine, where they swing by a half.

## What it buys

| File | Round 1 | Leaves and dominance | With zero-half cuts and all below |
|---|---|---|---|
| nb-reach150 | 92 s | 0.4 s | 0.3 s |
| li-reach150 | 180 s | 2.6 s | 2.2 s |
| cg1000-reach300 | 362 s | 18 s | 10 s |
| poa1000-reach300 | unproved | 71 s | 28 to 45 s |
| cg-reach200 | unproved | gap of 0.1% at 100 s | 70, 94 and 119 s with three seeds |

The last two have the optima 10,011,164,578 and 60,023,229,623, by Gridwise's word alone.
wrp3-66 went from 9.4 s to 5.0 s, and wrp3-83 from over 10 s to 6.0 s. `fibre` and `pace` moved by less than the noise.

**In the LP** no arc leaves a leaf, and its edges cost what they do beyond the cheapest. Arcs that then cost nothing stay
at 1, and no row limits their sum. So the choice of a corner is gone, and the floats are sized by the streets. The exact
bound needs no change, since it already takes the cheapest way into each vertex. The LP turned out to be nearly tight:
its gap on cg-reach200 is 0.06% of the streets' cost, in about ten separate half-integral places.

**Cuts** (`lp/carry.rs`). A served leaf cannot become a source, so each flow would come from the root. Instead one unit
of flow is carried from sink to sink, in the order of a walk round the LP's tree. A fifth of the sinks still took four
fifths of the work, where the walk turns back. So a corner that serves a leaf nearly alone becomes a source.

| Separation, first 16 rounds of poa1000 | Work | LP's value, less the best of these |
|---|---|---|
| The carried unit | 5,256 M | -1,000 |
| **A corner that sends 0.9 becomes a source** | **2,817 M** | **0** |
| The same from 0.6 | 2,332 M | -13,000 |
| From 0.9, with creep only on arcs of little reduced cost | 3,720 M | -29,000 |

Searching the widest arcs first changed nothing (10.2 s against 10.6 s for 20 rounds).

**Dominance** (`reduce/dominance.rs`) removes 42% to 73% of the edges, in under 0.1 s.

- A leaf with a cheapest edge to each neighbour of another is merged into it. The two costs are added on each edge, so
  a tree is restored as after any other join.
- A leaf needs no edge to a corner that can be reached only through other corners of its own. The rim of a group is enough.
- A non-terminal goes if another vertex can take over any two or more of its edges for no more. That is for covers by
  hubs: on one with 500 towns and 1,500 hubs in the plane, it gives a proof in 0.7 s, against a gap of 0.4% at 5 s.

**Trees.** Local search by key paths is weak here, since every corner that holds a site ends a key path. Its trees stay
0.5% to 1% above the LP. What works is to solve the LP's support exactly, with the vertices on which the LP and the best
tree agree taken for terminals. Most groups then vanish, and the rest falls into pieces. On cg-reach200 that reached
14,697,165 in 1.5 s, where the plain support gave 14,717,381. The search widens by one edge at a time while that gains.

**Dual ascent** took 4 to 14 s, since a leaf's cut never takes in another terminal. It now [knows groups and prizes](prizes.md#the-ascent-boundsites).

## Wrong guesses

- That a missing row for leaves of streets caused the gap. Nothing in the LP's solution violated it.
- That reduced costs would remove most of the graph once the gap was under one street's cost. They remove 5% of the edges: a city
  has near-equal ways round everything.
- That widening the support would find the last better tree. It lay far from the LP's solution, and only branching found it.

## Still slow

- On cg-reach200 the separate places multiply: some 25 nodes, each of which solves the whole city again. A run that
  keeps its search takes 68 to 97 s. But the first dive overrates the tree, and about half the runs give the search up for
  a fresh presolve that removes 6% at best. Those take 94 s to over 130 s. A root that must settle eight times more closely
  did not cure that (68, 73 and over 115 s).
- Where a drop costs less than the way across its group (30,000 against a reach of 25,000), sites are not leaves and may
  be bridges. Such a file of 1,000 sites had a gap of 0.3% at 25 s. Seven other variants took 3 to 11 s: no site with
  one corner, drops priced by length, 100 wide groups, 5,000 narrow ones.
- With `leaves` off, costs of 10^7 and 1 can still stall the LP one unit short, on 78 vertices.

The checker follows all of this ([the rules](../crates/proof/spec/certificate.md#leaves-and-dominance)). Under `--verify` the first three files
take 0.6, 3.9 and 10 s.
