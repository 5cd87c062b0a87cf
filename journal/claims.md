# A claim is one code

**Problem.** Our first sketch, before any code, made a claim "a lease on a subtree, less what was given away". That needs a list
of gifts for each claim, and a rule for the moment when the victim has reported the gift and the thief has not yet
claimed it.

**Observation.** A worker gives away its shallowest open node. Everything that it has left is then under one code,
the parent of its next shallowest open node, and no gift is under that.

**Decision.** A claim is that one code, in a table where leases only renew and expire. Nothing is ever released.
The victim's old, wider lease runs out by itself, and covers the gift meanwhile. It cannot hide a dead thief's work
for longer than the thief's own lease would. A lost gift message needs no code at all.

Two consequences:

- A claim *under* another is normal. Double work is a foreign claim at or under one's own, and the holder of the
  wider subtree steps round the narrower. For equal codes, a generation that grows at each hand-over decides.
- Leases travel as time left, since clocks are never compared. A lease that goes round a cycle would gain the
  transit time at every hop and could live for ever, so each hop takes off 100 ms.

**Who rescues.** The design hashes over all peers. We use the gateways, in a fixed order that starts at the last
holder's site. They hear every claim within about a second, where a leaf's copy is up to five seconds old, so leases
can be 6 s and not 9. Any peer becomes a gateway when those before it are gone, so one survivor is still enough.

**Sooner.** Killing the peer that held a job's root idled a small fleet for 6 s, so an idle gateway [asks the holders](idle-fleets.md),
which takes 0.4 s. A shorter and a longer lease for special cases were [tried and removed](rescue.md).
