# A few peers founded a fleet by themselves, and its jobs died with two of them

Class 2. Fixed.

This page also serves `first-peers-found-alone`, `two-foundings-at-once`, `recover-at-an-empty-peer-does-nothing` and `first-keepers-are-the-backbone`.

**Seen.** Two wiped peers of nine were cut off, took themselves for a new fleet, and acknowledged a job. One died, and the other eight refused that job for good. New fleets did the same:
three of fifteen peers that started half a second early became the only keepers, and thirty founded themselves twice. Two deaths then needed an operator.
An empty peer of a fleet that had grown from one site acknowledged alone. A leaf made keepers of the other sites' gateways and relays, and `recover` at an empty peer said that all was well.

**Cause.** The first request for a ticket founded a fleet from whichever peers had been met, once none had arrived for a quarter of a second. A leaf looked only at the first eight of another site.

**Fix.** `answers/founders.rs` founds a fleet only when the founders can be taken for it.

- Every founder has met every entry of its own `--join`, and says so in its pong. So peers that each name a neighbour wait for the whole ring. To a peer of 0.2, one that waits says that it cannot store.
- They are most of the machines that this peer has ever met. That stops a minority of a fleet which has yet to get its first job.
- Nobody has arrived for a beat, which is how often a lone peer calls its seeds.

`--join` may still name the dead. They are passed over once every site has a peer, if there is only one or they are a minority. Otherwise the refusal names the entry, and `gridwise recover` is the operator's
word that the fleet is new. Candidates are drawn from the whole roster.

**What cannot be had.** Wiped peers that are cut off together with all their seeds see just what a new fleet sees, so they still found one, and pass `/readyz` if they span every site. So do wiped peers of every site
that have most of their seeds, and a lone one whose file has one site and whose list has only itself and one other. Such a fleet never answers for the old one's jobs, and the two become one when they meet with a quorum each. Name two peers of each site in `--join`.
With no cut, [the others find them first](wiped-seeds-found-before-they-are-called.md).

One peer of each site, with two of each in `--join`, is no better off: it looks just like three wiped peers of a fleet that has jobs and revocations. So it waits, names the entry, and takes an operator's word.

**Test.** `tests::founding` in the simulator. Its seeds now judge a blow in which a new founding appears like any other.

**Cost.** A job that is sent as the fleet starts waits up to a second longer, or two with a dead seed. The first two sites of three take no job while `--join` names the third, and nor does one peer of each site while it names two of each, unless an operator says so. A pong has a new field.

**Tried.** At first a peer that said it cannot store said so to an operator too, and `recover` could found nothing in a mixed fleet. Fresh seeds found that. A lone peer was also made to wait for ever, which broke a fleet of one with a dead name in its list. Waiting for all of `--join` without exception is simpler, but a new fleet with one dead name in its list works today, and must go on working.
